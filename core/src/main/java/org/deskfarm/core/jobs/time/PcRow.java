package org.deskfarm.core.jobs.time;

import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SlotUse;

/** What the leader has heard from one PC about one phase. Times count from the job's submit. */
final class PcRow {
  static final int USES = SlotUse.USE_ABSENT_VALUE + 1;

  final String peer;
  private final PcTime first;
  private long beganAt;
  private PcTime latest;
  private long boot;
  private long session;

  /** When its latest account began, by the PC's own clock and the quickest of its messages. */
  private long origin;

  /** The sums of its earlier processes, which the one that runs now knows nothing of. */
  private PcTime before = PcTime.getDefaultInstance();

  PcRow(String peer, Report report, PcTime account, long now) {
    this.peer = peer;
    boot = report.getBoot();
    session = report.getSession();
    first = account;
    latest = account;
    origin = now - account.getBeganAgo();
    beganAt = origin;
  }

  void update(Report report, PcTime account, long now) {
    // Between two sessions the PC may have slept, and its clock with it.
    boolean unbroken = report.getBoot() == boot && report.getSession() == session;
    origin = Math.min(unbroken ? origin : Long.MAX_VALUE, now - account.getBeganAgo());
    beganAt = Math.min(beganAt, origin);
    session = report.getSession();
    if (report.getBoot() != boot) {
      boot = report.getBoot();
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
    return beganAt;
  }

  /** The end of the span that it has accounted for. */
  long endedAt() {
    return origin + latest.getBeganAgo() - latest.getEndedAgo();
  }

  /** Of use only if {@link PcTime#hasFinishedAgo}. */
  long finishedAt() {
    return origin + latest.getBeganAgo() - latest.getFinishedAgo();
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

  static long slotMillis(PcTime account, int use) {
    return use < account.getSlotMillisCount() ? Math.max(0, account.getSlotMillis(use)) : 0;
  }
}
