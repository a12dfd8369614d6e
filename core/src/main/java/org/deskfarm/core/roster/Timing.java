package org.deskfarm.core.roster;

import java.util.random.RandomGenerator;

/** The heartbeat of a session, which both of its ends keep to. */
public final class Timing {
  /** The longest gap between a peer's reports while it has attempts, and while it has none. */
  public static final long BUSY_BEAT_MILLIS = 250;

  public static final long IDLE_BEAT_MILLIS = 1_000;

  /** How late a beat may be before the other end counts as gone. */
  public static final long PATIENCE_MILLIS = 1_500;

  /** With this many peers, what they all do at once has to be spread out. */
  public static final int CROWD = 100;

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
   * A crowd calls on a new leader over this long, since each TLS handshake costs it a millisecond.
   */
  public static long arrivalMillis(int peers) {
    return peers >= CROWD ? peers : 0;
  }

  /**
   * How many times longer a peer may be silent in a crowd. Some of so many are always pausing, and
   * each false alarm breaks its connections to everyone.
   */
  public static int leniency(int peers) {
    return peers >= CROWD ? 4 : 1;
  }

  /** When one peer makes its call. */
  public static long turnMillis(int peers, RandomGenerator random) {
    return peers >= CROWD ? random.nextLong(arrivalMillis(peers)) : 0;
  }
}
