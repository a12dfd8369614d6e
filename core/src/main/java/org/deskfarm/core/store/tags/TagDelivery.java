package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.state.Eras;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.SealedTag;
import org.jspecify.annotations.Nullable;

/**
 * Gets each tag of one walk synced on so many peers. Those are its object's holders, but any other
 * peer stands in for one that is away, suspected or late. So it needs no particular peer, and one
 * that has answered counts though it leaves. One of them must be a holder, since only its own tag
 * keeps a copy from seats that were put back to a backup.
 */
final class TagDelivery {
  private static final int CHUNKS_PER_STEP = 2_000;

  /** Several syncs of a busy hard disk. It doubles each time, in case all disks are slow. */
  private static final long FIRST_PATIENCE_MILLIS = 250;

  /** The leader itself takes so long over the messages. */
  private static final int TAGS_PER_MILLI = 50;

  private static final class Awaited {
    final SealedTag tag;

    /** All that were sent it, and have not failed. */
    final List<Member> asked = new ArrayList<>(COPIES);

    /** Those of them whose answers are still counted on. */
    final List<Member> expected = new ArrayList<>(COPIES);

    final List<PeerRecord> synced = new ArrayList<>(COPIES);
    int timesLate;
    long lateAt;

    Awaited(SealedTag tag) {
      this.tag = tag;
    }

    int counted() {
      return synced.size() + expected.size();
    }

    int bytes() {
      return tag.getContent().getCiphertext().size();
    }
  }

  private final Loop loop;
  private final TagHolders holders;
  private final TagCourier courier;
  private final TagParcels parcels;
  private final TagWalk walk;
  private final LongPredicate wanted;
  private final int copies;
  private final Long2ObjectMap<Awaited> awaited = new Long2ObjectLinkedOpenHashMap<>();

  /** Of one pass. The fewer they are, the less likely one of them is to be late. */
  private final List<Member> standIns = new ArrayList<>();

  /** Those whose parcels are still being filled. */
  private final List<Awaited> unsent = new ArrayList<>();

  /** It fills the window and then lets half drain, so that a message has many tags and not one. */
  private boolean filling;

  private boolean noStandIn;
  private boolean reviewDue;
  private long awaitedBytes;
  private long progressAt;

  TagDelivery(
      Eras eras,
      Recorder recorder,
      TagHolders holders,
      TagCourier courier,
      TagWalk walk,
      LongPredicate wanted,
      int copies) {
    this.holders = holders;
    this.courier = courier;
    this.walk = walk;
    this.wanted = wanted;
    this.copies = copies;
    loop = recorder.loop();
    parcels = new TagParcels(eras, recorder.log(), courier, this::answered);
    progressAt = loop.now();
  }

  boolean done() {
    return walk.done() && awaited.isEmpty();
  }

  boolean hasEachOnAPeer() {
    return walk.done() && awaited.values().stream().noneMatch(tag -> tag.synced.isEmpty());
  }

  long progressAt() {
    return progressAt;
  }

  boolean hasObjectless(long id) {
    return walk.objectless().contains(id);
  }

  /** Has the next {@link #advance} look for answers that are late. */
  void tick() {
    reviewDue = true;
  }

  /** Returns whether there is more to do at once. */
  boolean advance() {
    standIns.clear();
    noStandIn = false;
    if (reviewDue) {
      reviewDue = false;
      for (Awaited tag : List.copyOf(awaited.values())) {
        if (!endIfDone(tag)) {
          review(tag);
        }
      }
    }
    filling |= hasRoomWithin(TagParcels.WINDOW_BYTES / 2);
    if (filling) {
      walk.step(CHUNKS_PER_STEP, this::begin);
      progressAt = loop.now();
      filling = hasRoomWithin(TagParcels.WINDOW_BYTES);
    }
    if (!filling) {
      send();
    }
    return filling;
  }

  private boolean hasRoomWithin(long bytes) {
    return !walk.done() && awaitedBytes * COPIES < bytes;
  }

  private void send() {
    long sentAt = loop.now() + unsent.size() / TAGS_PER_MILLI;
    for (Awaited tag : unsent) {
      tag.lateAt = sentAt + (long) Math.scalb((double) FIRST_PATIENCE_MILLIS, tag.timesLate);
    }
    unsent.clear();
    parcels.send();
  }

  private void begin(TagWalk.Made made) {
    if (wanted.test(made.object())) {
      var tag = new Awaited(parcels.seal(made));
      awaited.put(made.object(), tag);
      awaitedBytes += tag.bytes();
      review(tag);
    }
  }

  private void review(Awaited tag) {
    if (!tag.expected.isEmpty() && loop.now() >= tag.lateAt) {
      tag.expected.clear();
      tag.timesLate++;
    }
    if (tag.synced.size() >= copies) {
      askHolders(tag);
      holders.promoteOneOf(tag.synced, tag.tag.getObject(), courier::serves);
    }
    if (tag.counted() >= copies) {
      return;
    }
    tag.lateAt = Long.MAX_VALUE;
    unsent.add(tag);
    askHolders(tag);
    // Where one peer has been late, another may well be.
    int enough = copies + Math.min(tag.timesLate, 1);
    while (tag.counted() < enough && !noStandIn) {
      Member standIn = standInFor(tag);
      if (standIn == null) {
        noStandIn = tag.counted() < copies;
        return;
      }
      ask(standIn, tag);
    }
  }

  private void askHolders(Awaited tag) {
    for (Member holder : holders.present(tag.tag.getObject())) {
      if (courier.serves(holder)
          && tag.asked.stream().noneMatch(one -> one.peer.equals(holder.peer))) {
        ask(holder, tag);
      }
    }
  }

  private @Nullable Member standInFor(Awaited tag) {
    for (Member known : standIns) {
      String machine = known.peer.info.getMachine();
      if (tag.asked.stream().noneMatch(one -> one.peer.info.getMachine().equals(machine))) {
        return known;
      }
    }
    Member chosen = holders.standIn(tag.asked, courier::isWorthWaitingFor);
    if (chosen != null && standIns.size() <= COPIES && !standIns.contains(chosen)) {
      standIns.add(chosen);
    }
    return chosen;
  }

  private void ask(Member peer, Awaited tag) {
    parcels.add(peer, tag.tag);
    tag.asked.add(peer);
    if (courier.isWorthWaitingFor(peer)) {
      tag.expected.add(peer);
    }
  }

  private void answered(Member peer, LongList objects, boolean synced) {
    reviewDue |= !synced;
    for (long object : objects) {
      Awaited tag = awaited.get(object);
      if (tag == null) {
        continue;
      }
      tag.expected.remove(peer);
      if (!synced) {
        tag.asked.remove(peer);
      } else {
        tag.synced.add(peer.peer);
        endIfDone(tag);
      }
    }
  }

  private boolean endIfDone(Awaited tag) {
    long object = tag.tag.getObject();
    boolean done = tag.synced.size() >= copies && !holders.lackAHolder(tag.synced, object);
    if (done) {
      awaited.remove(object);
      awaitedBytes -= tag.bytes();
      progressAt = loop.now();
    }
    return done;
  }
}
