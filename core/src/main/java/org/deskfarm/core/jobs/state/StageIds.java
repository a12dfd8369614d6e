package org.deskfarm.core.jobs.state;

/**
 * The numbers under which a query's stages run as jobs, and its files are frozen. They are
 * negative, so they use up none of those that people see, and each names its query. A query's
 * tables take its first serials. Each stage then takes two: for its job, and for its output.
 */
public final class StageIds {
  private static final int SERIAL_BITS = 16;
  static final int PER_STAGE = 2;

  private StageIds() {}

  public static long of(long query, int serial) {
    return -(query << SERIAL_BITS | serial);
  }

  public static boolean isStage(long job) {
    return job < 0;
  }

  /** The job that people know: a stage's query, and otherwise the job itself. */
  public static long shown(long job) {
    return isStage(job) ? -job >> SERIAL_BITS : job;
  }

  public static long outputOf(long stage) {
    return stage - 1;
  }

  /** Whether so many stages can be numbered from this serial on. */
  public static boolean haveRoom(int serial, int stages) {
    return serial + (long) PER_STAGE * stages < 1 << SERIAL_BITS;
  }
}
