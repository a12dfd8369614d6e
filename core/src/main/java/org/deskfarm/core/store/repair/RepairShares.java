package org.deskfarm.core.store.repair;

import java.util.List;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.placement.Zones;
import org.deskfarm.core.transfer.RenewalQueue;
import org.deskfarm.format.topology.LinkGauge;

/**
 * How much of each link repair may use, in one {@link Budget} for last copies and one for the rest.
 */
final class RepairShares {
  /** Last copies have a share of each link to themselves, so nothing else can hold them up. */
  private static final double URGENT_SHARE = 0.3;

  private static final double SHUFFLING_SHARE = 0.2;
  static final double IDLE_SHARE = 0.5;

  /** Of what the trunk carries, if that is less than is stated. */
  private static final double MOST_OF_TRUNK = 0.9;

  final Budget routine;
  boolean shuffling;

  private final Budget urgent;
  private final Zones zones;
  private final RepairQueue queue;
  private final RedundancyMonitor monitor;

  RepairShares(Zones zones, RepairQueue queue, RedundancyMonitor monitor) {
    this.monitor = monitor;
    this.zones = zones;
    this.queue = queue;

    urgent = new Budget(zones);
    routine = new Budget(zones);
  }

  void linksCarry(LinkGauge gauge) {
    urgent.gauge = gauge;
    routine.gauge = gauge;
  }

  void ticksEvery(long millis) {
    urgent.sharedLookaheadMillis = millis;
    routine.sharedLookaheadMillis = millis;
  }

  void tickedAfter(long millis) {
    long gap = (long) (millis * monitor.severityOfChurn());
    urgent.nextTickIn(gap);
    routine.nextTickIn(gap);
  }

  Budget of(boolean isUrgent) {
    return isUrgent ? urgent : routine;
  }

  boolean takesUrgentShare(Need need, List<Budget.Flow> reads, long now) {
    return need.urgent() || (mayBorrowUrgentShare(need, reads) && !routine.allows(reads, now));
  }

  /** Returns the milliseconds that the task must take. */
  double book(RepairTask task, Need need, boolean isUrgent, long now) {
    double share =
        !isUrgent ? routineShare() : need.urgent() ? URGENT_SHARE : borrowedShare(task.target);
    return of(isUrgent).book(task.flows(), task.deliveries.isEmpty(), share, now);
  }

  /** A depot's renewals keep to the routine share of its port, if each takes this long. */
  double renewalMillis(Member depot, long bytes) {
    return routine.millisThroughPort(depot, bytes) * RenewalQueue.TURNS / routineShare();
  }

  boolean linkIsFree(Member member, long now) {
    return routine.canEnter(member, now) || urgent.canEnter(member, now);
  }

  double routineShare() {
    // The faster peers leave, the more is renewal the job's own work.
    return shuffling
        ? SHUFFLING_SHARE + (IDLE_SHARE - SHUFFLING_SHARE) * monitor.severityOfChurn()
        : IDLE_SHARE;
  }

  /** While that share is idle, and one order at a time, for protection that has to cross zones. */
  private boolean mayBorrowUrgentShare(Need need, List<Budget.Flow> reads) {
    return !shuffling
        && need.protection()
        && reads.stream().anyMatch(read -> !zones.same(read.from(), read.to()))
        && queue.lines().stream().noneMatch(line -> line.need.urgent() && line.size() > 0);
  }

  /** With the idle share, it makes up both shares of the trunk's stated speed. */
  private double borrowedShare(Member target) {
    double both = (IDLE_SHARE + URGENT_SHARE) * urgent.statedOverBooked(target);
    return Math.min(both, MOST_OF_TRUNK) - IDLE_SHARE;
  }
}
