package org.deskfarm.engine.stream;

/** A script may leave its input unread if that has no more than so many lines. */
record Tolerance(long lines) {
  static final Tolerance NONE = new Tolerance(0);
  static final Tolerance ANY = new Tolerance(Long.MAX_VALUE);

  /** Hadoop starts no map without input, so a generator is given a line to ignore. */
  static final Tolerance ONE_LINE = new Tolerance(1);

  boolean covers(long linesWritten) {
    return linesWritten <= lines;
  }
}
