package org.deskfarm.core.quorum.member;

import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.CopyHead;

/**
 * An epoch that a recovery began on this peer, and that no other PC has joined and no client has
 * changed. It holds nothing that its origin lacked, while the old seats may have gone on in
 * ignorance of it. So it runs, and is spoken of, only just after the administrator's order, or if
 * somebody has shown that they know of it since this process last started or slept.
 */
final class LoneEpoch {
  /** The command asks twice a second, and {@link #mayRun} is asked more often still. */
  private static final long LAPSE_MILLIS = 5_000;

  private record Moment(long uptime, long date) {}

  private final Loop loop;
  private final long epoch;
  private final CopyHead origin;
  private Moment ordered = new Moment(Long.MIN_VALUE / 2, 0);
  private Moment awake;
  private boolean witnessed;

  LoneEpoch(Loop loop, long epoch, CopyHead origin) {
    this.loop = loop;
    this.epoch = epoch;
    this.origin = origin;
    awake = new Moment(loop.now(), loop.wallClock());
  }

  long epoch() {
    return epoch;
  }

  /** The log or copy that it was made from. */
  CopyHead origin() {
    return origin;
  }

  void ordered() {
    ordered = new Moment(loop.now(), loop.wallClock());
  }

  /** Another process goes by this epoch. */
  void heard(long theirs) {
    witnessed |= theirs == epoch;
  }

  /** Another peer says that it leads this epoch. */
  void ledElsewhere(long theirs) {
    witnessed &= theirs >= epoch || isRecent(ordered);
  }

  boolean mayRun() {
    witnessed &= isRecent(awake);
    awake = new Moment(loop.now(), loop.wallClock());
    return witnessed || isRecent(ordered);
  }

  /** Only the wall clock runs on while a PC is suspended. */
  private boolean isRecent(Moment moment) {
    return Math.max(loop.now() - moment.uptime(), loop.wallClock() - moment.date()) <= LAPSE_MILLIS;
  }
}
