package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.state.Eras;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;

/** Seals tags as of one place in the log, and gathers them into a batch for each peer. */
final class TagParcels {
  /** Hears once of each batch. */
  interface Receipts {
    void answered(Member peer, LongList objects, boolean synced);
  }

  /** A sender waits while so much is on its way. */
  static final long WINDOW_BYTES = 8_000_000;

  private static final int BATCH_BYTES = 500_000;

  /** No piece of a copy has this number, so a tag can't be passed off as one. */
  private static final int LABEL_NUMBER = -1;

  private static final class Parcel {
    final List<SealedTag> tags = new ArrayList<>();
    int bytes;
  }

  private final Eras eras;
  private final Replica.Log log;
  private final TagCourier courier;
  private final Receipts receipts;
  private final TagBatch.Builder head = TagBatch.newBuilder();
  private final Map<Member, Parcel> unsent = new LinkedHashMap<>();
  private long awaitedBytes;

  TagParcels(Eras eras, Replica.Log log, TagCourier courier, Receipts receipts) {
    this.eras = eras;
    this.log = log;
    this.courier = courier;
    this.receipts = receipts;
    var position = log.position().toBuilder().clearChange();
    head.setLabel(CopyLabel.newBuilder().setNumber(LABEL_NUMBER).setPosition(position));
  }

  /** Its content still has the key, which a batch has only once. */
  SealedTag seal(TagWalk.Made made) {
    return SealedTag.newBuilder()
        .setObject(made.object())
        .setDigest(made.digest())
        .setEra(eras.after(made.birth()))
        .setContent(log.seal(head.getLabel(), made.tag()).getContent())
        .build();
  }

  void add(Member to, SealedTag tag) {
    if (!tag.getContent().getKey().equals(head.getKey())) {
      send();
      head.setKey(tag.getContent().getKey());
    }
    Parcel parcel = unsent.computeIfAbsent(to, _ -> new Parcel());
    parcel.tags.add(tag.toBuilder().setContent(tag.getContent().toBuilder().clearKey()).build());
    parcel.bytes += parcel.tags.getLast().getSerializedSize();
    if (parcel.bytes > BATCH_BYTES) {
      unsent.remove(to);
      send(to, parcel);
    }
  }

  void send() {
    unsent.forEach(this::send);
    unsent.clear();
  }

  private void send(Member to, Parcel parcel) {
    var objects = LongArrayList.toList(parcel.tags.stream().mapToLong(SealedTag::getObject));
    int bytes = parcel.bytes;
    awaitedBytes += bytes;
    courier.send(
        to,
        head.clone().addAllTags(parcel.tags).build(),
        synced -> {
          awaitedBytes -= bytes;
          receipts.answered(to, objects, synced);
        });
  }

  long awaitedBytes() {
    return awaitedBytes;
  }
}
