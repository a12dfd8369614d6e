package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

/**
 * About one in so many rows of each task, at uneven steps: even ones could fall in with the rows'
 * own pattern.
 *
 * @param perTask how many of them stand for one task's worth of the whole
 */
record RowSample(Relation rows, long perTask) {
  private static final int WANTED_PER_TASK = 100;

  /** Of a relation with a ceiling, which so many tasks are to share. */
  static RowSample of(Relation whole, int tasks) {
    long share = Math.max(1, requireNonNull(whole.ceiling()).rows() / tasks);
    long step = Math.max(1, share / WANTED_PER_TASK);
    return new RowSample(
        whole.choose("", " QUALIFY hash(row_number() OVER () - 1) % " + step + " = 0"),
        share / step);
  }
}
