package org.deskfarm.client.sync;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.LoadedFile;
import org.jspecify.annotations.Nullable;

/** How a source differs from what a table has loaded, day by day. */
final class LoadPlan {
  /** Files that are loaded together, and what is to be done with each. */
  static final class Step {
    /** New, or to be loaded again. */
    final List<SourceFile.Rereadable> due = new ArrayList<>();

    /** They have only been touched. */
    final List<SourceFile.Rereadable> touched = new ArrayList<>();

    final List<IOException> faults = new ArrayList<>();
  }

  final NavigableMap<String, Step> steps = new TreeMap<>();
  long unchanged;

  private final String table;
  private final Map<String, LoadedFile> loaded;
  private final SyncOptions options;
  private final boolean reloads;
  private final Map<String, Long> digests = new HashMap<>();

  /** What was loaded, and the source no longer has: by size, and by day. */
  private final Map<Long, List<LoadedFile>> lackedBySize = new HashMap<>();

  private final Map<Integer, LoadedFile> lackedByDay = new HashMap<>();

  LoadPlan(
      String table,
      Map<String, LoadedFile> loaded,
      SourceListing listing,
      SyncOptions options,
      boolean reloads) {
    this.table = table;
    this.loaded = loaded;
    this.options = options;
    this.reloads = reloads;
    Map<String, LoadedFile> lacked = new TreeMap<>(loaded);
    listing.files.forEach(file -> lacked.remove(Spellings.composed(file.name())));
    listing.faults.keySet().forEach(name -> lacked.remove(Spellings.composed(name)));
    for (LoadedFile file : lacked.values()) {
      lackedBySize.computeIfAbsent(file.getSize(), _ -> new ArrayList<>()).add(file);
      lackedByDay.putIfAbsent(Days.of(file.getName()), file);
    }
    for (SourceFile.Rereadable file : listing.files) {
      if (SyncPlan.isData(file.name()) && options.part().has(keyOf(file.name()))) {
        Step step = steps.computeIfAbsent(keyOf(file.name()), _ -> new Step());
        try {
          add(file, step);
        } catch (IOException fault) {
          step.faults.add(fault);
        }
      }
    }
  }

  String keyOf(String name) {
    return options.together().keyOf(Paths.ROOT, name);
  }

  @Nullable LoadedFile earlier(String name) {
    return loaded.get(Spellings.composed(name));
  }

  /** What the table is to note of it. It may have to be read for that. */
  LoadedFile entry(SourceFile.Rereadable file) throws IOException {
    return LoadedFile.newBuilder()
        .setName(Spellings.composed(file.name()))
        .setStamp(Digests.of(file.version()))
        .setDigest(digest(file))
        .setSize(file.size())
        .build();
  }

  private void add(SourceFile.Rereadable file, Step step) throws IOException {
    LoadedFile earlier = earlier(file.name());
    if (earlier == null) {
      requireNoForerunner(file);
      step.due.add(file);
      return;
    }
    boolean stamped = earlier.getStamp() == Digests.of(file.version());
    if ((stamped && !options.verify() && !file.mayChangeUnseen()) || hasBytesOf(file, earlier)) {
      unchanged++;
      if (!stamped) {
        step.touched.add(file);
      }
    } else if (reloads) {
      requireNoForerunner(file);
      step.due.add(file);
    } else {
      throw new IOException(
          "%s has changed since it was loaded into %s. --reload replaces its rows, and so discards any corrections to them"
              .formatted(file.origin(), table));
    }
  }

  /** Its rows may be in the table already, under a name that the source no longer has. */
  private void requireNoForerunner(SourceFile.Rereadable file) throws IOException {
    int day = Days.of(file.name());
    for (LoadedFile old :
        file.size() == 0
            ? List.<LoadedFile>of()
            : lackedBySize.getOrDefault(file.size(), List.of())) {
      int oldDay = Days.of(old.getName());
      if ((oldDay == day || oldDay == Days.UNDATED || day == Days.UNDATED)
          && hasBytesOf(file, old)) {
        throw new IOException(
            "%s has just the bytes of %s, which was loaded and which the source now lacks. If it was renamed, give it that name again"
                .formatted(file.origin(), old.getName()));
      }
    }
    LoadedFile old = lackedByDay.get(day);
    if (old != null && options.missing() != SyncOptions.Missing.KEEP_BOTH) {
      throw new IOException(
          "%s is new or changed, and may repeat the rows of %s, which was loaded and which the source now lacks. If it takes that file's place, give it that name and add --reload; if both count, add --keep-both"
              .formatted(file.origin(), old.getName()));
    }
  }

  private boolean hasBytesOf(SourceFile.Rereadable file, LoadedFile old) throws IOException {
    return old.getSize() == file.size() && old.getDigest() == digest(file);
  }

  private long digest(SourceFile.Rereadable file) throws IOException {
    Long known = digests.get(file.stamp());
    if (known == null) {
      MessageDigest sha256 = Digests.sha256();
      try (InputStream bytes = new DigestInputStream(file.open(), sha256)) {
        file.requireUnchanged(bytes.transferTo(OutputStream.nullOutputStream()));
      }
      known = ByteBuffer.wrap(sha256.digest()).getLong();
      digests.put(file.stamp(), known);
    }
    return known;
  }
}
