package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.LoadedFile;

/** What a table has loaded and its source now lacks. A due file may repeat the rows of these. */
final class Forerunners {
  private final String top;
  private final boolean keepsBoth;
  private final FileDigests digests;

  private final Map<Long, List<LoadedFile>> byDigest = new HashMap<>();
  private final Set<Long> sizes = new HashSet<>();
  private final Map<Integer, LoadedFile> byDay = new HashMap<>();

  /** Those in folders, by their last names. */
  private final Map<String, List<LoadedFile>> nested = new HashMap<>();

  /** The digests that several loaded files have, as a standing order's would. */
  private final Set<Long> recurring = new HashSet<>();

  Forerunners(
      Collection<LoadedFile> loaded,
      Collection<LoadedFile> lacked,
      String top,
      SyncOptions options,
      FileDigests digests)
      throws IOException {
    this.top = top;
    this.digests = digests;
    keepsBoth = options.missing() == SyncOptions.Missing.KEEP_BOTH;
    Set<Long> seen = new HashSet<>();
    loaded.stream()
        .map(LoadedFile::getDigest)
        .filter(each -> !seen.add(each))
        .forEach(recurring::add);
    for (LoadedFile file : lacked) {
      if (file.getSize() > 0) {
        // Only by another name can a table that was made anew have it with other options.
        if (!keepsBoth || file.getNumber() != 0 || LoadPlan.isReadAlike(file, options)) {
          byDigest.computeIfAbsent(file.getDigest(), _ -> new ArrayList<>()).add(file);
        }
        sizes.add(file.getSize());
        byDay.putIfAbsent(Days.of(file.getName()), file);
        if (file.getName().contains("/")) {
          nested.computeIfAbsent(Paths.name(file.getName()), _ -> new ArrayList<>()).add(file);
        }
      }
    }
  }

  void requireNoneInItsDay(SourceFile.Rereadable file, boolean isNew) throws IOException {
    int day = Days.of(file.name());
    for (LoadedFile old : twinsOf(file)) {
      if (Days.of(old.getName()) == day) {
        throw renamed(file, old, "");
      }
    }
    String name = Spellings.composed(file.name());
    for (LoadedFile old : nested.getOrDefault(Paths.name(name), List.of())) {
      if (isNew
          && old.getName().endsWith("/" + name)
          && (!keepsBoth || Spellings.composed(top + name).endsWith("/" + old.getName()))) {
        throw new IOException(
            "%s may repeat the rows of %s, which was loaded from a folder further up. Sync that folder; or, if this is another source, add --keep-both"
                .formatted(file.origin(), old.getName()));
      }
    }
    LoadedFile old = byDay.get(day);
    if (old == null && day == Days.UNDATED) {
      // A day's folder is being synced alone.
      old = byDay.get(Days.of(top));
    }
    if (old != null && !keepsBoth) {
      throw new IOException(
          "%s is new or changed, and may repeat the rows of %s, which was loaded and which the source now lacks. If it takes that file's place, give it that name and add --reload; if both count, add --keep-both"
              .formatted(file.origin(), old.getName()));
    }
  }

  /** For a file that has rows, since days without any may well have equal bytes. */
  void requireNoTwin(SourceFile.Rereadable file) throws IOException {
    for (LoadedFile old : twinsOf(file)) {
      if (file.writtenNanos() != 0
          && (file.writtenNanos() == old.getModified()
              || Digests.of(file.version()) == old.getStamp())) {
        throw renamed(file, old, "; if both count, touch it and add --keep-both");
      } else if (!keepsBoth && !recurring.contains(old.getDigest())) {
        throw renamed(file, old, "; if both count, add --keep-both");
      }
    }
  }

  private List<LoadedFile> twinsOf(SourceFile.Rereadable file) throws IOException {
    return sizes.contains(file.size())
        ? byDigest.getOrDefault(digests.of(file), List.of())
        : List.of();
  }

  private static IOException renamed(SourceFile.Rereadable file, LoadedFile old, String orElse) {
    return new IOException(
        "%s has just the bytes of %s, which was loaded and which the source now lacks. If it was renamed, give it that name again%s"
            .formatted(file.origin(), old.getName(), orElse));
  }
}
