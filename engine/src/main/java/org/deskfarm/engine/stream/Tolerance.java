package org.deskfarm.engine.stream;

/** A script may leave its input unread if that has no more than so many lines, or bytes. */
record Tolerance(long lines, long bytes) {
  static final Tolerance NONE = new Tolerance(0, 0);
  static final Tolerance ANY = new Tolerance(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Hadoop starts no map without input, so a generator is given a line to ignore. */
  static final Tolerance ONE_LINE = new Tolerance(1, 0);

  /** Hadoop notices only when the pipe fills, and reducers of short lists rely on that. */
  static final Tolerance ONE_PIPE = new Tolerance(0, LineWriter.BUFFER_BYTES);

  boolean covers(long linesWritten, long bytesWritten) {
    return linesWritten <= lines || bytesWritten <= bytes;
  }
}
