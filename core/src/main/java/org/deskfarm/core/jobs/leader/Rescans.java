package org.deskfarm.core.jobs.leader;

import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.wire.Refusal.Reason;

/**
 * Counts what a query lists more than once. Every seat makes the list within one record, which
 * nothing can stop, so it must be known to be short before it is made.
 */
final class Rescans {
  private static final long MOST_FILES = 4_000_000;
  private static final long MOST_CHUNKS = 20_000_000;

  private long files;
  private long chunks;

  /** These may be listed once for nothing. */
  void allow(FileList once) {
    files -= once.count();
    chunks -= once.chunks();
  }

  void add(FileList scanned) {
    files += scanned.count();
    chunks += scanned.chunks();
    if (files > MOST_FILES || chunks > MOST_CHUNKS) {
      throw new Refused(
          Reason.TOO_LARGE,
          "the query scans the same files too often: further scans may add %d files or %d chunks. Read the table once, with GROUP BY, FILTER or a join in place of UNION ALL"
              .formatted(MOST_FILES, MOST_CHUNKS));
    }
  }
}
