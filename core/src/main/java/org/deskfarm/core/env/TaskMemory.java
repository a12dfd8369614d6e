package org.deskfarm.core.env;

import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Program;

/** What tasks take of a PC's memory allowance. The leader and the PC count alike. */
public final class TaskMemory {
  private static final long MEGABYTE = 1_000_000;

  /** More than any PC has, and little enough to add up. */
  private static final long MOST_BYTES = 1L << 50;

  private TaskMemory() {}

  /** A script may hold its cap besides what the worker holds for it. */
  public static long need(Program program) {
    return Math.clamp(program.getMemoryBytes(), 0, MOST_BYTES) * (program.hasStreaming() ? 2 : 1);
  }

  /** A peer that names none has no limit. */
  public static long allowance(PeerInfo peer) {
    return peer.hasTaskMemoryBytes() ? peer.getTaskMemoryBytes() : Long.MAX_VALUE;
  }

  public static long megabytes(long need) {
    return Math.ceilDiv(need, MEGABYTE);
  }

  public static String objection(long need, long allowance) {
    return "The task may need %d MB, and this PC allows tasks %d MB. --memory lowers the need."
        .formatted(megabytes(need), allowance / MEGABYTE);
  }
}
