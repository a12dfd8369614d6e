package org.deskfarm.peer.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.deskfarm.format.ObjectIds;
import org.jspecify.annotations.Nullable;

/**
 * The sealed chunks of large shipped files that this PC has fetched, for its later jobs and its
 * neighbours. The catalogue doesn't list them, so any may go at any time, and readers verify them.
 */
public final class ShippedCopies {
  private static final long MOST_BYTES = 5_000_000_000L;

  /** As long as the store keeps code that no job uses. */
  private static final Duration KEPT = Duration.ofDays(7);

  private record Kept(File file, long usedAt) {}

  private final Path folder;
  private final LongSupplier room;

  /** {@code room} is the most that the owner's settings leave for these just now. */
  ShippedCopies(Path folder, LongSupplier room) {
    this.folder = folder;
    this.room = room;
  }

  public @Nullable Path find(long object) {
    Path file = fileOf(object);
    return file.toFile().setLastModified(System.currentTimeMillis()) ? file : null;
  }

  /** The file must be whole, and on this disk. It stays where it is. */
  public void keep(long object, Path file) throws IOException {
    Files.createDirectories(folder);
    try {
      Files.createLink(fileOf(object), file);
    } catch (FileAlreadyExistsException fetchedTwice) {
      // For another job.
    }
  }

  public void drop(long object) {
    var _ = fileOf(object).toFile().delete();
  }

  /** Drops those that are too old or too many, the least recently used first. */
  void tidy() {
    File[] files = folder.toFile().listFiles();
    List<Kept> newestFirst =
        Arrays.stream(files == null ? new File[0] : files)
            .map(file -> new Kept(file, file.lastModified()))
            .sorted(Comparator.comparingLong(Kept::usedAt).reversed())
            .toList();
    long left = Math.min(MOST_BYTES, room.getAsLong());
    for (Kept each : newestFirst) {
      left -= each.file.length();
      if (left < 0 || each.usedAt < System.currentTimeMillis() - KEPT.toMillis()) {
        var _ = each.file.delete();
      }
    }
  }

  private Path fileOf(long object) {
    return folder.resolve(ObjectIds.name(object));
  }
}
