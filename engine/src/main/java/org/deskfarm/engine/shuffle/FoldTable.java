package org.deskfarm.engine.shuffle;

/** Folds a sink's new records into earlier ones with their keys, for as long as that pays. */
final class FoldTable {
  /** Folding pauses if, by the time the sink is full, it would save under one record in so many. */
  private static final int LEAST_GAIN_DIVISOR = 8;

  /** The gain is judged once the sink is this far from full. */
  private static final int TRIAL_DIVISOR = 16;

  /** Fewer records than this say nothing of the gain. */
  private static final int SHORTEST_TRIAL = 4096;

  /** A pause lasts for this many times the records that were tried. */
  private static final int PAUSE_FACTOR = 64;

  /** So few are in the cache anyway. */
  private static final int CACHED_ROWS = 16_384;

  private final Rows rows;
  private final RecordSink.Fold fold;
  private final KeyTable keys;
  private final SectionSums sums;
  private final int[] keptAs = new int[RecordSink.MAX_WAITING];
  private final long mostTextBytes;
  private long folds;
  private long pausedFor;

  FoldTable(Rows rows, RecordSink.Fold fold, SectionSums sums, long mostTextBytes) {
    this.mostTextBytes = mostTextBytes;
    this.rows = rows;
    this.fold = fold;
    this.sums = sums;
    keys = new KeyTable(rows);
  }

  boolean isPaused() {
    return pausedFor > 0;
  }

  /**
   * Takes the waiting records, which follow the rows. It keeps those that are neither dropped nor
   * folded, and leaves no gaps. {@code keyHashes} and {@code textStarts} count from the first.
   */
  void take(int count, long[] keyHashes, int[] textStarts, long[] hashes, long[] sections) {
    int first = rows.size;
    int textBeforeFolds = rows.textSize;
    if (rows.size > CACHED_ROWS) {
      keys.prefetch(keyHashes, count);
    }
    for (int i = 0; i < count; i++) {
      int row = first + i;
      int section = (int) sections[row];
      keptAs[i] = KeyTable.ABSENT;
      if (!sums.isDropped(section)) {
        // A fold may set a text of any length, so none is made once the memory is full.
        int total = rows.textSize > mostTextBytes ? KeyTable.ABSENT : keys.find(row, keyHashes[i]);
        // If the total was damaged, the sums stay wrong.
        long unfolded = hashes[row];
        int folded = 0;
        if (total == KeyTable.ABSENT) {
          total = rows.size++;
          keptAs[i] = total;
          rows.copy(row, total);
          sections[total] = section;
          keys.add(total, keyHashes[i]);
        } else {
          unfolded += RowHash.extend(keyHashes[i], rows, total, rows.keyFields);
          fold.fold(total, row);
          folded++;
        }
        // A run of one key needs one search, and one more hash.
        while (i + 1 < count
            && keyHashes[i + 1] == keyHashes[i]
            && rows.textSize <= mostTextBytes
            && rows.same(total, rows, first + i + 1, rows.keyFields)) {
          keptAs[++i] = KeyTable.ABSENT;
          unfolded += hashes[first + i];
          fold.fold(total, first + i);
          folded++;
        }
        if (folded > 0) {
          sums.fold(section, RowHash.extend(keyHashes[i], rows, total, rows.keyFields) - unfolded);
          folds += folded;
        }
      }
    }
    // Text that a fold has set lies after the waiting records', which must then stay too.
    if (rows.textSize == textBeforeFolds && rows.textFields.length > 0) {
      dropFoldedText(count, textStarts);
    }
  }

  /** Counts records that were kept as they came, during a pause. */
  void pass(int count) {
    pausedFor -= count;
  }

  /**
   * Starts a pause if folding gains little. Among keys that seldom repeat, the share that folds
   * grows in step with the table, so a sink that is partly full tells what a full one would save.
   */
  void judge(double fullness) {
    if (fullness * TRIAL_DIVISOR >= 1
        && rows.size >= SHORTEST_TRIAL
        && folds * LEAST_GAIN_DIVISOR < rows.size * Math.min(1, fullness)) {
      pausedFor = PAUSE_FACTOR * (long) rows.size;
    }
  }

  void clear() {
    keys.clear();
    folds = 0;
  }

  private void dropFoldedText(int count, int[] textStarts) {
    rows.textSize = textStarts[0];
    for (int i = 0; i < count; i++) {
      if (keptAs[i] != KeyTable.ABSENT) {
        rows.pullText(keptAs[i], textStarts[i], textStarts[i + 1]);
      }
    }
  }
}
