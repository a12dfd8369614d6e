package org.deskfarm.lab.sim.trial;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagEvent;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;

/** A peer's tags, after {@code TagStore}. An order that a crash overtakes is lost. */
record ModelTags(Loop loop, ObjectDisk disk, Consumer<StoreEvent> events, LongConsumer synced) {
  private static final long SYNC_MILLIS = 2;

  void execute(TagOrder order) {
    loop.after(SYNC_MILLIS, () -> obey(order));
  }

  private void obey(TagOrder order) {
    var event = TagEvent.newBuilder();
    switch (order.getKindCase()) {
      case KEEP -> {
        TagBatch batch = order.getKeep();
        event.setFailed(disk.failsTags);
        for (SealedTag tag : batch.getTagsList()) {
          if (!disk.failsTags) {
            disk.tags.put(tag.getObject(), batch.toBuilder().clearTags().addTags(tag).build());
            synced.accept(tag.getObject());
          }
          event.setKept(event.getKept() + tag.getDigest());
        }
      }
      case DROP -> {
        order.getDrop().getObjectsList().forEach(disk.tags::remove);
        return;
      }
      case LIST -> {
        TagList.Builder list = event.getListBuilder();
        disk.tags.forEach((id, tag) -> list.addObjects(id).addDigests(tag.getTags(0).getDigest()));
      }
      case READ -> {
        var objects = order.getRead().getObjectsList();
        event
            .getPageBuilder()
            .addAllObjects(objects)
            .addAllBatches(objects.stream().map(disk.tags::get).filter(Objects::nonNull).toList());
        if (disk.failsTags) {
          event.getPageBuilder().clearBatches().setUnsure(true);
        }
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("an order of no kind");
    }
    events.accept(StoreEvent.newBuilder().setTags(event).build());
  }
}
