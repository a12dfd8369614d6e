package org.deskfarm.core.node;

import org.deskfarm.format.wire.TaskUsage;

/** What a real PC measures of itself, for its {@link SlotMeter}. Each time only rises. */
public interface Sensors {
  /** A model's: its tasks only compute, and its transfers only send. */
  Sensors NONE = new Sensors() {};

  /** Hears what one job's maps, or its reduces, have used. */
  interface UsageListener {
    void used(long job, boolean reduces, TaskUsage usage);
  }

  /** For how long at least one thread has been waiting for the disk to sync. */
  default long diskMicros() {
    return 0;
  }

  /** How long threads have waited for the leader's answers, summed. */
  default long leaderMicros() {
    return 0;
  }

  /** The CPU time of the peer itself, without its workers. Nearly all of it goes to transfers. */
  default long peerCpuMicros() {
    return 0;
  }

  /** Tells all that the workers have reported since the last call. */
  default void drainUsage(UsageListener listener) {}
}
