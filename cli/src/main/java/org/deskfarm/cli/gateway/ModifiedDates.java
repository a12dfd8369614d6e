package org.deskfarm.cli.gateway;

import java.time.Instant;
import java.util.Locale;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Entry;

/** The dates of files that a {@link View} gives, by which readers decide to keep their copies. */
final class ModifiedDates {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private ModifiedDates() {}

  /** When the file got its path, in whole seconds, as HTTP has it. */
  static Instant modified(Entry file) {
    return second(file.hasNaming() ? file.getNaming().getMillis() : file.getCreatedMillis());
  }

  /** False if a reader with a copy of this date could have anything else that had the path. */
  static boolean unchangedSince(Entry file, Instant copy) {
    Instant modified = modified(file);
    Instant predecessor = second(file.getNaming().getPredecessorMillis());
    return copy.equals(modified)
        ? !copy.equals(predecessor)
        : copy.isAfter(modified) && copy.isAfter(predecessor);
  }

  /** For rclone, which compares to the nanosecond. The fraction stands for the content. */
  static String exactTime(Entry file) {
    long fraction = Math.floorMod(ObjectIds.hash(file.getStart()), NANOS_PER_SECOND);
    return String.format(Locale.ROOT, "%d.%09d", modified(file).getEpochSecond(), fraction);
  }

  private static Instant second(long millis) {
    return Instant.ofEpochSecond(millis / 1000);
  }
}
