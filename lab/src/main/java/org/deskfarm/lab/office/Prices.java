package org.deskfarm.lab.office;

/**
 * What the product's work costs, in CPU seconds of a standard core: one on which a GB of the warm
 * risk job takes 9. journal/office-model.md says where each comes from.
 */
public final class Prices {
  /** The share of a job's CPU time that comes before its reduces: the maps and the shuffle. */
  static final double BEFORE_REDUCES = 2.0 / 3;

  /** The share of the cores that a job keeps busy, since its waves start and end unevenly. */
  static final double BUSY = 0.88;

  /** A piece is one key range of one map's output. It is sealed, fetched, written and opened. */
  public static final double PIECE = 95e-6;

  public static final double RANGE = 0.03;

  /** Both ends of a TLS handshake. */
  public static final double CONNECTION = 0.014;

  /** Both ends of a copy or a read. A job's own price includes its shuffle and its output. */
  static final double BYTE_MOVED = 6e-9;

  /** Starting a peer, with what the kernel does for it. */
  public static final double PEER = 4;

  /** Starting a worker, and its made-up first job. */
  public static final double WORKER = 3;

  /** What a peer and its worker lose to cold code in all, and the input over which that fades. */
  private static final double WARMING = 3.2;

  private static final double WARMING_BYTES = 350e6;

  /**
   * A folded base's bytes, and what reducing it costs, over those of the shuffle that it stands
   * for.
   */
  public static final double FOLDED_BYTES = 0.33;

  public static final double FOLDED_REDUCE = 0.4;

  /** The same for a busy key, which has a fifth of the records left and writes only one line. */
  public static final double FOLDED_REDUCE_OF_KEY = 0.2;

  /** Folding a shuffle into a base, over reducing it. */
  public static final double FOLD = 1.35;

  private Prices() {}

  /** What a PC loses to cold code over its first so many bytes of input. */
  public static double warming(double bytes) {
    return WARMING * -Math.expm1(-bytes / WARMING_BYTES);
  }
}
