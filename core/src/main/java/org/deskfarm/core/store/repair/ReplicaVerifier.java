package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.StoreOrder;

/**
 * Has holders read their copies through. Rot goes unseen until then, so nothing that could give an
 * object's bytes is given up on the strength of other copies that have not just passed here. Copies
 * that pass their checksums but differ from each other have not passed.
 */
public final class ReplicaVerifier {
  private static final long PATIENCE_MILLIS = 30_000;

  /** A fifth of a slow disk. */
  private static final long VERIFIED_BYTES_PER_MILLI = 20_000;

  /** The catalogue doesn't know the size of an object that has no name. */
  private static final long UNNAMED_BYTES = 4_000_000;

  private static final long BOOKED_AHEAD_MILLIS = 1_000;

  /** A trim is seven messages and a record, and thousands of disks could swamp the leader. */
  private static final int MOST_AT_ONCE = 400;

  /** A large job needs the leader and the disks. */
  private static final int MOST_WHILE_SHUFFLING = 16;

  private record Reading(
      long id, List<Member> awaited, LongSet digests, long deadline, Consumer<Boolean> verdict) {}

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final LongConsumer differing;

  /** Each object's, oldest first, which is the order in which a holder answers. */
  private final Long2ObjectMap<List<Reading>> readings = new Long2ObjectLinkedOpenHashMap<>();

  boolean shuffling;

  /** {@code differing} hears of each object whose copies are found not to be alike. */
  ReplicaVerifier(Loop loop, ObjectTable table, Members members, LongConsumer differing) {
    this.differing = differing;
    this.loop = loop;
    this.table = table;
    this.members = members;
  }

  /** Up to this many of the holders that are present, those first that will answer soonest. */
  List<Member> among(List<PeerRecord> holders, int most) {
    long now = loop.now();
    return members.reconciled(holders).stream()
        .sorted(
            Comparator.comparing((Member each) -> each.doubtful(now))
                .thenComparingLong(each -> each.verifyingUntil))
        .limit(most)
        .toList();
  }

  /** Whether the leader and these disks have time for a reading that can wait. */
  boolean haveTime(List<Member> readers) {
    return readings.size() < (shuffling ? MOST_WHILE_SHUFFLING : MOST_AT_ONCE)
        && readers.stream()
            .allMatch(reader -> reader.verifyingUntil <= loop.now() + BOOKED_AHEAD_MILLIS);
  }

  /** {@code verdict} hears once whether there were readers, and each found its copy sound. */
  void read(long id, List<Member> readers, Consumer<Boolean> verdict) {
    if (readers.isEmpty()) {
      verdict.accept(false);
      return;
    }
    long size = table.contains(id) ? table.size(id) : UNNAMED_BYTES;
    long readBy = loop.now();
    for (Member reader : readers) {
      reader.verifyingUntil =
          Math.max(loop.now(), reader.verifyingUntil) + size / VERIFIED_BYTES_PER_MILLI;
      readBy = Math.max(readBy, reader.verifyingUntil);
      reader.session.order(StoreOrder.newBuilder().setVerify(id).build());
    }
    readings
        .computeIfAbsent(id, _ -> new ArrayList<>())
        .add(
            new Reading(
                id,
                new ArrayList<>(readers),
                new LongArraySet(),
                readBy + PATIENCE_MILLIS,
                verdict));
  }

  /** {@code digest} is 0 if the reader's release gives none. */
  public void answered(Member reader, long id, boolean sound, long digest) {
    for (Reading reading : readings.getOrDefault(id, List.of())) {
      if (reading.awaited.remove(reader)) {
        if (digest != 0) {
          reading.digests.add(digest);
        }
        if (reading.digests.size() > 1) {
          differing.accept(id);
          end(reading, false);
        } else if (!sound || reading.awaited.isEmpty()) {
          end(reading, sound);
        }
        return;
      }
    }
  }

  /** Fails the readings that are overdue, or that wait for a peer that has left. */
  void giveUpOnHopeless() {
    long now = loop.now();
    readings.values().stream()
        .flatMap(List::stream)
        .filter(
            each -> each.deadline < now || !each.awaited.stream().allMatch(one -> one.reconciled))
        .toList()
        .forEach(reading -> end(reading, false));
  }

  private void end(Reading reading, boolean sound) {
    List<Reading> ofObject = readings.get(reading.id);
    ofObject.remove(reading);
    if (ofObject.isEmpty()) {
      readings.remove(reading.id);
    }
    reading.verdict.accept(sound);
  }
}
