package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;

/** How many copies and how much parity data gets. The odds behind it are in journal/parity.md. */
public final class RedundancyPolicy {
  /** The most that the disks hold, over one copy of the data. The policy may lower it. */
  public static final int DISK_LIMIT = 6;

  /** The part of that limit that is kept for last copies, whose rescue may pass it. */
  private static final double LAST_COPY_ROOM = 0.15;

  /** The part of that limit that a layout leaves for rescued copies. */
  private static final double RESCUE_ROOM = 0.25;

  /** With 30% of its PCs away, a floor then lacks 9% of the chunks, and with one copy 30%. */
  public static final int COPIES_PER_FLOOR = 2;

  /** For a chunk that has no parity. */
  static final int LONE_COPIES = 5;

  static final int CODE_COPIES = 6;

  /** With fewer, extra copies serve as well as parity would. */
  public static final int FEWEST_PEERS_FOR_PARITY = 7;

  private static final int NARROW = 8;
  static final int MIDDLING = 12;
  private static final int WIDE = 32;

  /** From this width on, one parity object for each chunk averages out bad luck well enough. */
  private static final int NEARLY_WIDE = 24;

  private RedundancyPolicy() {}

  /** What the disks may hold with one more copy of this size that could be done without. */
  public static long usualLimit(double limit, long dataBytes, long size) {
    long lastCopies = (long) (LAST_COPY_ROOM * dataBytes / Math.max(1, size));
    return (long) (limit * dataBytes) - lastCopies * size;
  }

  /** Whether a cluster has a peer for each block of the widest group. */
  public static boolean office(int peers) {
    return peers >= 2 * WIDE;
  }

  /** The most chunks in a group. */
  public static int width(int peers) {
    if (office(peers)) {
      return WIDE;
    }
    return peers >= 2 * MIDDLING ? MIDDLING : Math.min(NARROW, peers * 2 / 3);
  }

  /** Two on each of two floors, unless parity of this many copies' worth leaves no room. */
  public static int copiesBeside(double parity) {
    return 2 * COPIES_PER_FLOOR + parity <= DISK_LIMIT - RESCUE_ROOM
        ? 2 * COPIES_PER_FLOOR
        : COPIES;
  }

  /** How many of its planned copies a group keeps under a limit that the policy has lowered. */
  static int copiesWithin(double limit, ParityGroup group) {
    double room = limit - RESCUE_ROOM - (double) group.parityCount() / group.width();
    return limit < DISK_LIMIT ? Math.min(group.copies, (int) room) : group.copies;
  }

  /** The copies that {@link #parityCount} leaves room for. */
  public static int plannedCopies(int width) {
    return width >= NEARLY_WIDE ? COPIES : COPIES + 1;
  }

  /** Parity is as long as the longest chunk, so a group of uneven chunks gets fewer blocks. */
  public static int parityCount(double limit, int width, long totalBytes, long paritySize) {
    int wanted = width >= NEARLY_WIDE ? width : width * 3 / 2;
    double room = DISK_LIMIT - plannedCopies(width) - RESCUE_ROOM;
    wanted = Math.min(wanted, (int) (width * (limit - COPIES - RESCUE_ROOM)));
    return Math.clamp((long) (room * totalBytes / paritySize), 1, wanted);
  }
}
