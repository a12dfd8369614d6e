package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/**
 * For each section, the sum of the hashes of the records that were emitted since the last run was
 * written. A piece must add up to it, so a record that changes or moves in between is noticed.
 */
final class SectionSums {
  private final long[] emitted;
  private final long[] changedByFolds;
  private long dropped;

  SectionSums(int sections) {
    emitted = new long[sections + 1];
    changedByFolds = new long[sections];
  }

  void add(long[] hashes, long[] sections, int from, int to) {
    int kept = 0;
    for (int row = from; row < to; row++) {
      int section = (int) sections[row];
      emitted[section] += hashes[row];
      kept += (section - changedByFolds.length) >>> 31;
    }
    dropped += to - from - kept;
  }

  void fold(int section, long change) {
    changedByFolds[section] += change;
  }

  boolean isDropped(int section) {
    return section == changedByFolds.length;
  }

  /** How many records were in no band, since the task began. */
  long dropped() {
    return dropped;
  }

  /** The records' order and folds don't change it. */
  long asEmitted(int section) {
    return emitted[section];
  }

  long asFolded(int section) {
    return emitted[section] + changedByFolds[section];
  }

  void clear() {
    Arrays.fill(emitted, 0);
    Arrays.fill(changedByFolds, 0);
  }
}
