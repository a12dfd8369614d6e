package org.deskfarm.core.store;

import static org.deskfarm.format.Replication.COPIES;

/** How many copies and how much parity data gets. The odds behind it are in journal/parity.md. */
final class Layout {
  /** The most that the disks hold, over one copy of the data. */
  static final int DISK_LIMIT = 6;

  /** For a chunk that has no parity. */
  static final int LONE_COPIES = 5;

  static final int CODE_COPIES = 6;

  /** With fewer, extra copies serve as well as parity would. */
  static final int FEWEST_PEERS_FOR_PARITY = 7;

  private static final int NARROW = 8;
  static final int MIDDLING = 12;
  private static final int WIDE = 32;

  /** From this width on, parity averages out bad luck well enough to do without a fourth copy. */
  private static final int NEARLY_WIDE = 24;

  private Layout() {}

  /** Whether a cluster is so large that disk and traffic cost it more than a short wait does. */
  static boolean office(int peers) {
    return peers >= 2 * WIDE;
  }

  /** The most chunks in a group. */
  static int width(int peers) {
    if (office(peers)) {
      return WIDE;
    }
    return peers >= 2 * MIDDLING ? MIDDLING : Math.min(NARROW, peers * 2 / 3);
  }

  static int copies(int width) {
    return width >= NEARLY_WIDE ? COPIES : COPIES + 1;
  }

  /** Parity is as long as the longest chunk, so a group of uneven chunks gets fewer blocks. */
  static int parityCount(int width, long totalBytes, long paritySize) {
    int wanted = width >= NEARLY_WIDE ? width : width * 3 / 2;
    double room = DISK_LIMIT - copies(width) - 0.25;
    return Math.clamp((long) (room * totalBytes / paritySize), 1, wanted);
  }
}
