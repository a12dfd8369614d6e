package org.deskfarm.lab.pc;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagEvent;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;
import org.jspecify.annotations.Nullable;

/** The tags on a modelled disk, by object, after {@code TagStore}. */
public final class ModelTags {
  private final Long2LongOpenHashMap digests = new Long2LongOpenHashMap(0);

  /** The batch in which each came, unless only its digest is modelled. */
  private final Long2ObjectMap<TagBatch> batches = new Long2ObjectOpenHashMap<>(0);

  private long digest;

  public boolean containsKey(long object) {
    return digests.containsKey(object);
  }

  public LongStream objects() {
    return digests.keySet().longStream();
  }

  /** In a batch of its own. */
  public @Nullable TagBatch get(long object) {
    TagBatch batch = batches.get(object);
    return batch == null ? null : batch.toBuilder().clearTags().addTags(in(batch, object)).build();
  }

  public void put(long object, TagBatch batch) {
    put(in(batch, object), batch);
  }

  /** For a tag that will never be read. Ten million whole ones would not fit in memory. */
  public void putDigest(long object, long tagDigest) {
    digest += tagDigest - digests.put(object, tagDigest);
  }

  public void putAll(ModelTags others) {
    others.digests.forEach(this::putDigest);
    batches.putAll(others.batches);
  }

  public void remove(long object) {
    digest -= digests.remove(object);
    batches.remove(object);
  }

  public void clear() {
    new LongArrayList(digests.keySet()).forEach(this::remove);
  }

  void expect(int count) {
    digests.ensureCapacity(count);
  }

  long digest() {
    return digest;
  }

  /** Returns the answer, if the order has one. A disk that {@code fails} reads and writes none. */
  Optional<TagEvent> obey(TagOrder order, boolean fails) {
    var event = TagEvent.newBuilder();
    switch (order.getKindCase()) {
      case KEEP -> {
        List<SealedTag> tags = order.getKeep().getTagsList();
        event.setFailed(fails).setKept(tags.stream().mapToLong(SealedTag::getDigest).sum());
        if (!fails) {
          tags.forEach(tag -> put(tag, order.getKeep()));
        }
      }
      case DROP -> {
        order.getDrop().getObjectsList().forEach(this::remove);
        return Optional.empty();
      }
      case LIST -> {
        TagList.Builder list = event.getListBuilder();
        digests.keySet().forEach(id -> list.addObjects(id).addDigests(digests.get(id)));
      }
      case READ -> {
        var page = event.getPageBuilder().setUnsure(fails);
        page.addAllObjects(order.getRead().getObjectsList());
        if (!fails) {
          page.addAllBatches(
              page.getObjectsList().stream().map(this::get).filter(Objects::nonNull).toList());
        }
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("an order of no kind");
    }
    return Optional.of(event.build());
  }

  private void put(SealedTag tag, TagBatch batch) {
    putDigest(tag.getObject(), tag.getDigest());
    batches.put(tag.getObject(), batch);
  }

  private static SealedTag in(TagBatch batch, long object) {
    return batch.getTagsList().stream().filter(tag -> tag.getObject() == object).toList().getLast();
  }
}
