package org.deskfarm.core.jobs.time;

import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.SlotUse;

/** What the leader has heard from one PC about one phase. Times count from the job's submit. */
final class PcRow {
  static final int USES = SlotUse.USE_ABSENT_VALUE + 1;

  final String peer;
  private final PcTime first;
  private final long firstHeardAt;
  private PcTime latest;
  private long heardAt;
  private long boot;

  /** The sums of its earlier processes, which the one that runs now knows nothing of. */
  private PcTime before = PcTime.getDefaultInstance();

  PcRow(String peer, long boot, PcTime account, long now) {
    this.peer = peer;
    this.boot = boot;
    first = account;
    firstHeardAt = now;
    latest = account;
    heardAt = now;
  }

  void update(long fromBoot, PcTime account, long now) {
    if (fromBoot != boot) {
      boot = fromBoot;
      var sums =
          PcTime.newBuilder()
              .setTasks(tasks())
              .setRecords(records())
              .setTaskMillis(taskMillis())
              .setFaults(faults() + 1);
      for (int use = 0; use < USES; use++) {
        sums.addSlotMillis(slotMillis(use));
      }
      before = sums.build();
    }
    latest = account;
    heardAt = now;
  }

  PcTime first() {
    return first;
  }

  PcTime latest() {
    return latest;
  }

  int slots() {
    return Math.max(1, latest.getSlots());
  }

  long beganAt() {
    return firstHeardAt - first.getBeganAgo();
  }

  /** The end of the span that it has accounted for. */
  long endedAt() {
    return heardAt - latest.getEndedAgo();
  }

  /** Of use only if {@link PcTime#hasFinishedAgo}. */
  long finishedAt() {
    return heardAt - latest.getFinishedAgo();
  }

  long slotMillis(int use) {
    return slotMillis(before, use) + slotMillis(latest, use);
  }

  int tasks() {
    return before.getTasks() + latest.getTasks();
  }

  long records() {
    return before.getRecords() + latest.getRecords();
  }

  long taskMillis() {
    return before.getTaskMillis() + latest.getTaskMillis();
  }

  int faults() {
    return before.getFaults() + latest.getFaults();
  }

  private static long slotMillis(PcTime account, int use) {
    return use < account.getSlotMillisCount() ? Math.max(0, account.getSlotMillis(use)) : 0;
  }
}
