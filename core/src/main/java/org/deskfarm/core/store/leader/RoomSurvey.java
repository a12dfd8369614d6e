package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Headroom;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Estimates how many packed bytes the store can hold. Absent PCs count by the room that was logged
 * for them, so it is the same by day.
 */
final class RoomSurvey {
  /** Too few present disks can be written to, so they are no guide, and nobody can add a byte. */
  static final long UNKNOWN = -1;

  /** What the disks hold of protected data, over one copy of it. */
  private static final int PROTECTED_COPIES = 5;

  private static final long SURVEY_MILLIS = 1_000;
  static final long MEMORY_MILLIS = 600_000;

  private record Peak(long room, long at) {}

  private final Loop loop;
  private final Catalogue catalogue;
  private final Members members;

  /** The estimates that no later one has reached, oldest first. */
  private final Deque<Peak> peaks = new ArrayDeque<>();

  private long room;
  private long dueAt = Long.MIN_VALUE;

  RoomSurvey(Loop loop, Catalogue catalogue, Members members) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.members = members;
    // A shortage may have begun just before this leader did.
    peaks.add(new Peak(total(peer -> peer.roomBytes), loop.now()));
  }

  long now() {
    if (members.reconciledCount() < COPIES) {
      return UNKNOWN;
    }
    long time = loop.now();
    if (time >= dueAt) {
      dueAt = time + SURVEY_MILLIS;
      room = estimate();
      peaks.removeIf(peak -> peak.room <= room || time - peak.at > MEMORY_MILLIS);
      peaks.add(new Peak(room, time));
    }
    return room;
  }

  /** Scratch files, an owner's files and a hung disk all take room for a while only. */
  long mostOfLate() {
    return now() == UNKNOWN ? UNKNOWN : peaks.getFirst().room;
  }

  private long estimate() {
    List<Member> present =
        members.everyReconciled().stream().filter(member -> member.peer.takesCopies()).toList();
    if (present.stream().filter(member -> member.freeBytes() > 0).count() < COPIES) {
      return UNKNOWN;
    }
    long mean = (long) present.stream().mapToLong(Headroom::usableBytes).average().orElseThrow();
    return total(
        peer -> {
          Member member = members.reconciled(peer);
          return member != null
              ? Headroom.usableBytes(member)
              : peer.roomBytes > 0 ? peer.roomBytes : mean;
        });
  }

  private long total(ToLongFunction<PeerRecord> roomOf) {
    var disks =
        catalogue.peers.all().stream()
            .filter(PeerRecord::takesCopies)
            .mapToLong(roomOf)
            .summaryStatistics();
    double copies =
        Math.min(Math.clamp(disks.getCount(), 1, PROTECTED_COPIES), catalogue.holdings.diskLimit());
    return (long) (disks.getSum() / copies);
  }
}
