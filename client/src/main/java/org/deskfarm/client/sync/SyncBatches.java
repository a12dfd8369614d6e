package org.deskfarm.client.sync;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Gathers a sync's steps into commits. */
final class SyncBatches {
  /**
   * The first commit comes soon. Later ones are larger, since each idles the link and has parity of
   * its own.
   */
  private static final long FIRST_BYTES = 64_000_000;

  private static final long MOST_BYTES = 4_000_000_000L;
  private static final int GROWTH = 4;
  private static final int MOST_FILES = 5_000;

  /**
   * An incremental job keeps the runs of about so many commits apart, and these days are the ones
   * that get corrected.
   */
  private static final int LONE_DAYS = 10;

  private SyncBatches() {}

  /** Steps that only remove come last, so that a file that was renamed is never missing. */
  static List<List<SyncStep>> of(Collection<SyncStep> steps) {
    List<SyncStep> sending =
        steps.stream().filter(step -> !step.due.isEmpty() && !step.isHeldBack()).toList();
    List<List<SyncStep>> batches = new ArrayList<>();
    List<SyncStep> batch = new ArrayList<>();
    long limit = FIRST_BYTES;
    long bytes = 0;
    int files = 0;
    int left = sending.size();
    for (SyncStep step : sending) {
      boolean lone = left-- <= LONE_DAYS && step.isDay();
      if (!batch.isEmpty()
          && (lone || bytes + step.dueBytes() > limit || files + step.due.size() > MOST_FILES)) {
        batches.add(batch);
        batch = new ArrayList<>();
        limit = Math.min(MOST_BYTES, GROWTH * limit);
        bytes = 0;
        files = 0;
      }
      batch.add(step);
      bytes += step.dueBytes();
      files += step.due.size();
    }
    steps.stream()
        .filter(step -> step.due.isEmpty() && !step.removed.isEmpty())
        .forEach(batch::add);
    if (!batch.isEmpty()) {
      batches.add(batch);
    }
    return batches;
  }
}
