package org.deskfarm.core.env;

import java.util.random.RandomGenerator;

/** The heartbeat of a session, which both of its ends keep to. */
public final class Timing {
  /** The longest gap between a peer's reports while it has attempts, and while it has none. */
  public static final long BUSY_BEAT_MILLIS = 250;

  public static final long IDLE_BEAT_MILLIS = 1_000;

  /** How late a beat may be before the other end counts as gone. */
  public static final long PATIENCE_MILLIS = 1_500;

  /** Most absences that end soon are over by then, so nothing waits longer in hope. */
  public static final long NAP_MILLIS = 120_000;

  /** A task that counts against {@code --at-once} runs no longer than this without a leader. */
  public static final long LICENCE_MILLIS = 20_000;

  private Timing() {}

  /** A leader hears about 1,000 beats a second at most, until they are as slow as idle ones. */
  public static long busyBeatMillis(int peers) {
    return Math.clamp(
        peers / BUSY_BEAT_MILLIS * BUSY_BEAT_MILLIS, BUSY_BEAT_MILLIS, IDLE_BEAT_MILLIS);
  }

  /** Idle beats are most of a calm leader's work, so from 2,000 peers on they are rarer. */
  public static long idleBeatMillis(int peers) {
    return Math.clamp(peers / 2, IDLE_BEAT_MILLIS, 2 * IDLE_BEAT_MILLIS);
  }

  /**
   * A leader with nothing to tell a peer need beat no more often than this. Thousands take far
   * longer to call on the next one than to miss it, so they lose little.
   */
  public static long leaderBeatMillis(int peers) {
    return Math.min(peers / 2, 5 * IDLE_BEAT_MILLIS);
  }

  /**
   * Peers that must connect to a new leader do so over this long, since each TLS handshake costs it
   * a millisecond.
   */
  public static long arrivalMillis(int peers) {
    return peers;
  }

  /**
   * How many times longer a peer may be silent, from 1 at 25 peers to 4 at 100. The more there are,
   * the longer the worst of their pauses is, and the more connections a false alarm breaks.
   */
  public static double leniency(int peers) {
    return Math.clamp(peers / 25.0, 1, 4);
  }

  /** When one peer makes its call. */
  public static long turnMillis(int peers, RandomGenerator random) {
    return random.nextLong(1 + arrivalMillis(peers));
  }
}
