package org.deskfarm.core.roster;

/** The heartbeat of a session, which both of its ends keep to. */
public final class Timing {
  /** The longest gap between a peer's reports while it has attempts, and while it has none. */
  public static final long BUSY_BEAT_MILLIS = 250;

  public static final long IDLE_BEAT_MILLIS = 1_000;

  /** How late a beat may be before the other end counts as gone. */
  public static final long PATIENCE_MILLIS = 1_500;

  private Timing() {}
}
