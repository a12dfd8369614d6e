package org.deskfarm.core.jobs.cluster;

/**
 * Tells a trunk that has become much slower from a queue that others make, when there is a queue
 * though far less is delivered than before. Senders are held to half for a few windows. If that
 * ends the queue twice running, it was theirs.
 */
final class SlowdownTrial {
  private static final int FIRST_WAIT_WINDOWS = 12;
  private static final int LONGEST_WAIT_WINDOWS = 300;
  private static final int TRIAL_WINDOWS = 5;

  /** One might be chance. */
  private static final int CURES_NEEDED = 2;

  private int waitWindows = FIRST_WAIT_WINDOWS;
  private int queuedWindows;
  private int trialWindowsLeft;
  private int cures;
  private double rate;

  /** What a floor may send in a second, as far as a trial goes. */
  double limit() {
    return trialWindowsLeft > 0 ? rate / 2 : Double.POSITIVE_INFINITY;
  }

  /** What was delivered before the last trial. */
  double rate() {
    return rate;
  }

  /** Takes each window. True once the trunk has proved to carry only {@link #rate}. */
  boolean proves(boolean queued, boolean heldBack, double delivered) {
    if (trialWindowsLeft > 0) {
      return judge(queued, heldBack);
    }
    // A calm window doesn't start the count afresh, since a flooded link loses reports.
    queuedWindows = Math.max(0, queuedWindows + (queued ? 1 : -1));
    if (queuedWindows == 0) {
      cures = 0;
      waitWindows = FIRST_WAIT_WINDOWS;
    } else if (queuedWindows >= waitWindows) {
      rate = delivered;
      trialWindowsLeft = TRIAL_WINDOWS;
    }
    return false;
  }

  private boolean judge(boolean queued, boolean heldBack) {
    if (!queued && heldBack) {
      trialWindowsLeft = 0;
      waitWindows = FIRST_WAIT_WINDOWS;
      boolean proved = ++cures == CURES_NEEDED;
      queuedWindows = proved ? 0 : FIRST_WAIT_WINDOWS / 2;
      cures = proved ? 0 : cures;
      return proved;
    }
    if (--trialWindowsLeft == 0) {
      cures = 0;
      queuedWindows = 0;
      waitWindows = Math.min(2 * waitWindows, LONGEST_WAIT_WINDOWS);
    }
    return false;
  }
}
