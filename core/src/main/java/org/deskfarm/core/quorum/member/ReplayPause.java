package org.deskfarm.core.quorum.member;

import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.SeatDisk;

/**
 * Keeps a log dormant for a while if the last processes all ended in one of its entries. That entry
 * may end every process, and the pause lets an administrator leave it out. But a kill or a power
 * cut looks just the same, so the entry is always tried again.
 */
final class ReplayPause {
  private static final int SUSPICIOUS_STOPS = 2;
  private static final long FIRST_MILLIS = 15_000;
  private static final int MOST_DOUBLINGS = 5;

  private final Loop loop;
  private long entry;
  private long endsAt;

  ReplayPause(Loop loop) {
    this.loop = loop;
  }

  void begin(SeatDisk.Stops stops) {
    if (stops.times() >= SUSPICIOUS_STOPS) {
      entry = stops.entry();
      endsAt =
          loop.now() + (FIRST_MILLIS << Math.min(stops.times() - SUSPICIOUS_STOPS, MOST_DOUBLINGS));
    }
  }

  /** The entry has been applied after all, or the log is gone. */
  void end() {
    entry = 0;
  }

  /** The entry under suspicion, which outlasts the pause. 0 is none. */
  long entry() {
    return entry;
  }

  boolean lasts() {
    return entry != 0 && loop.now() < endsAt;
  }

  String reason() {
    return "it was stopped twice while it replayed entry %d of its log. It tries again in %d s, or when it is restarted"
        .formatted(entry, Math.ceilDiv(endsAt - loop.now(), 1_000));
  }
}
