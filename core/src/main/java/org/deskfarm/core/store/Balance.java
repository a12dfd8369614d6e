package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.core.store.Layout.COPIES_PER_FLOOR;

import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.jspecify.annotations.Nullable;

/**
 * Says which peers should have less: those that miss the jobs, those with crowded disks, and those
 * that were given much of one group's parity while few others were present.
 */
final class Balance {
  /** A disk is crowded if it is half again as full as the mean, by a margin within these. */
  private static final double LEAST_CROWDING = 0.01;

  private static final double CROWDING = 0.15;

  private static final long SURVEY_MILLIS = Duration.ofMinutes(2).toMillis();

  /** The part that a crowded disk gives up is drawn afresh this often. */
  private static final long DRAW_MILLIS = Duration.ofDays(1).toMillis();

  private final ObjectTable table;
  private final Peers peers;
  private final Members members;
  private final BitSet shunned = new BitSet();
  private final BitSet crowded = new BitSet();
  private final Map<String, Integer> welcomingByFloor = new TreeMap<>();
  private double meanFill = 1;
  private long surveyAt = Long.MIN_VALUE;
  private long draw;
  private int unwelcoming;

  Balance(Catalogue catalogue, Members members) {
    table = catalogue.objects;
    peers = catalogue.peers;
    this.members = members;
  }

  void tick(long now) {
    List<Member> present = members.everyReconciled();
    if (now >= surveyAt) {
      survey(now, present);
    } else {
      updateMeanFill(present);
    }
    welcomingByFloor.clear();
    for (Member member : present) {
      if (welcomes(member) && member.peer.stays() && !member.failing()) {
        welcomingByFloor.merge(member.floor(), 1, Integer::sum);
      }
    }
  }

  /**
   * A floor that has less than its share of these copies while another has more, if it has a peer
   * where one could stay. One that has a copy comes first, since nothing need cross to it.
   */
  @Nullable String shortFloor(long id, List<Peer> holders) {
    // Two on each floor serve the maps. An output is seldom mapped, and one keeps it in reach.
    if (table.kind(id) == Kind.OUTPUT
        || holders.stream().noneMatch(peer -> on(peer.floor(), holders) > COPIES_PER_FLOOR)) {
      return null;
    }
    long floorsWithAShare =
        holders.stream()
            .map(Peer::floor)
            .distinct()
            .filter(floor -> on(floor, holders) >= COPIES_PER_FLOOR)
            .count();
    if (floorsWithAShare > 1) {
      // A trim evens these out, with no copy sent to a third floor.
      return null;
    }
    return welcomingByFloor.entrySet().stream()
        .filter(floor -> on(floor.getKey(), holders) < Math.min(COPIES_PER_FLOOR, floor.getValue()))
        .map(Map.Entry::getKey)
        .max(Comparator.comparingInt(floor -> on(floor, holders)))
        .orElse(null);
  }

  private static int on(String floor, List<Peer> holders) {
    int count = 0;
    for (Peer holder : holders) {
      count += holder.floor().equals(floor) ? 1 : 0;
    }
    return count;
  }

  private void survey(long now, List<Member> present) {
    surveyAt = now + SURVEY_MILLIS;
    draw = now / DRAW_MILLIS;
    shunned.clear();
    peers
        .all()
        .forEach(
            peer -> shunned.set(peer.number, !peer.lost && AvailabilityHistory.usuallyAway(peer)));
    int staying = peers.members() - shunned.cardinality();
    if (staying < Math.max(shunned.cardinality(), Layout.DISK_LIMIT)) {
      // The store would pile up on a few PCs, and lose more in spread than it gained.
      shunned.clear();
    }
    updateMeanFill(present);
    unwelcoming = (int) present.stream().filter(member -> !welcomes(member)).count();
    crowded.clear();
    present.forEach(member -> crowded.set(member.peer.number, fill(member) > meanFill + margin()));
  }

  private void updateMeanFill(List<Member> present) {
    double used = 0;
    double room = 0;
    for (Member member : present) {
      if (!shunned(member.peer)) {
        used += (double) member.session.disk().getUsedBytes();
        room += room(member.session.disk());
      }
    }
    meanFill = room == 0 ? 1 : used / room;
  }

  /** Whether new copies should go elsewhere, if they can. */
  boolean avoided(Member member) {
    return shunned(member.peer) || fill(member) > meanFill + CROWDING;
  }

  /** Whether a copy that is moved here could stay. */
  boolean welcomes(Member member) {
    return !shunned(member.peer) && fill(member) <= meanFill + margin() / 2;
  }

  /** Whether this object is parity, and the peer has its share of that group's without it. */
  boolean hasItsShare(long id, Peer peer) {
    return shareFilledBefore(id, Long.MAX_VALUE, peer);
  }

  /** The holders but for those whose copy should move. */
  List<Peer> staying(long id, List<Peer> holders) {
    for (Peer holder : holders) {
      if (misplaced(id, holder)) {
        return holders.stream().filter(peer -> !misplaced(id, peer)).toList();
      }
    }
    return holders;
  }

  /** A crowded disk gives up a random part of what it has: enough to bring it to the mean. */
  boolean misplaced(long id, Peer holder) {
    if (shareFilledBefore(id, id, holder)) {
      return true;
    }
    Member member = crowded.get(holder.number) ? members.reconciled(holder) : null;
    double fill = member == null ? 0 : fill(member);
    if (fill <= meanFill + margin()) {
      return shunned(holder);
    }
    double dice = (ObjectIds.hash(ObjectIds.hash(id + draw) + holder.number) >>> 32) / 0x1p32;
    // Parity on a peer that stays by day is what keeps its group in reach then.
    boolean leaves = table.kind(id) != Kind.PARITY || !AvailabilityHistory.staysByDay(holder);
    return shunned(holder) || (leaves && dice * fill > meanFill);
  }

  /**
   * Whether the parity objects with ids below {@code end} make up the peer's share of the group's.
   */
  private boolean shareFilledBefore(long id, long end, Peer peer) {
    if (table.kind(id) != Kind.PARITY) {
      return false;
    }
    Group group = requireNonNull(table.group(id));
    int takers = Math.max(1, members.reconciledCount() - unwelcoming);
    int share = Math.ceilDiv(group.parityCount(), takers);
    for (int block = group.width(); block < group.blocks() && group.id(block) < end; block++) {
      share -= table.heldBy(group.id(block), peer) ? 1 : 0;
    }
    return share <= 0;
  }

  private double margin() {
    return Math.clamp(meanFill / 2, LEAST_CROWDING, CROWDING);
  }

  private boolean shunned(Peer peer) {
    return shunned.get(peer.number);
  }

  private static double fill(Member member) {
    DiskState disk = member.session.disk();
    return disk.getUsedBytes() / Math.max(1, room(disk));
  }

  private static double room(DiskState disk) {
    return (double) disk.getUsedBytes() + disk.getFreeBytes();
  }
}
