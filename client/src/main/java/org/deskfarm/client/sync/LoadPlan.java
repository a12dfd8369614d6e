package org.deskfarm.client.sync;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.LoadedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** How a source differs from what a table has loaded, day by day. */
final class LoadPlan {
  /** Files that are loaded together, and what is to be done with each. */
  static final class Step {
    /** New, or to be loaded again. */
    final List<SourceFile.Rereadable> due = new ArrayList<>();

    /** The table has their rows, and is only to note them anew. */
    final List<SourceFile.Rereadable> touched = new ArrayList<>();

    final List<IOException> faults = new ArrayList<>();
  }

  final NavigableMap<String, Step> steps = new TreeMap<>();
  final Forerunners forerunners;

  /** How the due files are to be read. */
  final PutReadings readings;

  long unchanged;

  private final String table;
  private final SyncOptions options;
  private final boolean reloads;
  private final String top;
  private final FileDigests digests = new FileDigests();

  /** Whether what was loaded from another folder, under this one's names, came from this source. */
  private final boolean hasMoved;

  /** What the table has loaded of the source's files, by their composed names there. */
  private final Map<String, LoadedFile> earlier = new HashMap<>();

  /**
   * @param top the source's whole path, with a slash at its end
   */
  LoadPlan(
      String table,
      Map<String, LoadedFile> loaded,
      String top,
      SourceListing listing,
      SyncOptions options,
      boolean reloads)
      throws IOException {
    this.table = table;
    this.top = top;
    this.options = options;
    this.reloads = reloads;
    List<String> names =
        Stream.concat(
                listing.files.stream().map(SourceFile::name), listing.faults.keySet().stream())
            .map(Spellings::composed)
            .toList();
    Map<String, LoadedFile> lacked = new TreeMap<>(loaded);
    Map<Long, LoadedFile> byPlace = new HashMap<>();
    loaded.values().forEach(file -> byPlace.put(file.getPlace(), file));
    // A file that was synced from another folder, above or below this one, has another name.
    names.forEach(name -> claim(name, byPlace.get(placeOf(name)), lacked));
    names.forEach(name -> claim(name, loaded.get(name), lacked));
    hasMoved = options.mounted().contains("") || hasMoved(listing);
    forerunners = new Forerunners(loaded.values(), lacked.values(), top, options, digests);

    Map<String, IOException> logs = listing.logsOfTables(top);
    Set<String> seen = new HashSet<>();
    for (SourceFile.Rereadable file : listing.files) {
      if (SyncPlan.isData(file.name()) && options.part().has(keyOf(file.name()))) {
        Step step = steps.computeIfAbsent(keyOf(file.name()), _ -> new Step());
        String name = Spellings.composed(file.name());
        try {
          requireNoLogAbove(file.name(), logs);
          if (!seen.add(name)) {
            throw new IOException(file.origin() + " can't be loaded: " + SyncPlan.RESPELLED);
          } else if (loaded.containsKey(name) && !earlier.containsKey(name)) {
            throw new IOException(
                "%s has the name under which %s has loaded another of the source's files; rename it"
                    .formatted(file.origin(), table));
          }
          add(file, step);
        } catch (IOException fault) {
          step.faults.add(fault);
        }
      }
    }
    readings = settledReadings(loaded);
  }

  String keyOf(String name) {
    return options.together().keyOf(Paths.ROOT, name);
  }

  @Nullable LoadedFile earlier(String name) {
    return earlier.get(Spellings.composed(name));
  }

  List<SourceFile.Rereadable> dueOf(Collection<String> keys) {
    return keys.stream().flatMap(key -> requireNonNull(steps.get(key)).due.stream()).toList();
  }

  /** What the table is to note of a due file. It is read for that. */
  LoadedFile entry(SourceFile.Rereadable file) throws IOException {
    LoadedFile old = earlier(file.name());
    return stamped(
        file,
        LoadedFile.newBuilder()
            .setName(old == null ? Spellings.composed(file.name()) : old.getName())
            .setDigest(digests.of(file))
            .setSize(file.size())
            .setOptions(readings.decidingRows(file.name()).toByteString()));
  }

  /** The same for a touched one. If its options weren't noted, they are taken to be today's. */
  LoadedFile renewed(SourceFile.Rereadable file) {
    LoadedFile.Builder old = requireNonNull(earlier(file.name())).toBuilder();
    if (!old.hasOptions()) {
      old.setOptions(options.put().readings().decidingRows(file.name()).toByteString());
    }
    return stamped(file, old);
  }

  private LoadedFile stamped(SourceFile.Rereadable file, LoadedFile.Builder entry) {
    return entry
        .setStamp(Digests.of(file.version()))
        .setPlace(placeOf(file.name()))
        .setModified(file.writtenNanos())
        .build();
  }

  private long placeOf(String name) {
    return Digests.of(Spellings.composed(top + name));
  }

  private void claim(String name, @Nullable LoadedFile file, Map<String, LoadedFile> lacked) {
    if (file != null && !earlier.containsKey(name) && lacked.remove(file.getName()) != null) {
      earlier.put(name, file);
    }
  }

  /** One of its files is the very one that was loaded, or each is a copy that has kept its time. */
  private boolean hasMoved(SourceListing listing) {
    boolean copies = true;
    for (SourceFile.Rereadable file : listing.files) {
      LoadedFile old = earlier(file.name());
      if (old != null && isFromElsewhere(file, old)) {
        if (old.getStamp() == Digests.of(file.version())) {
          return true;
        }
        copies &=
            file.writtenNanos() != 0
                && file.writtenNanos() == old.getModified()
                && file.size() == old.getSize();
      }
    }
    return copies;
  }

  private boolean isFromElsewhere(SourceFile.Rereadable file, LoadedFile old) {
    return old.getPlace() != 0 && old.getPlace() != placeOf(file.name());
  }

  private static void requireNoLogAbove(String name, Map<String, IOException> logs)
      throws IOException {
    for (String folder = name; !folder.isEmpty() && !logs.isEmpty(); ) {
      folder = StoredFolder.parentOf(folder);
      IOException objection = logs.get(folder);
      if (objection != null) {
        throw objection;
      }
    }
  }

  private void add(SourceFile.Rereadable file, Step step) throws IOException {
    LoadedFile old = earlier(file.name());
    if (old != null) {
      boolean stamped = old.getStamp() == Digests.of(file.version());
      boolean sameBytes =
          (stamped && !options.verify() && !file.mayChangeUnseen()) || digests.match(file, old);
      if (sameBytes && isReadAlike(old, options)) {
        unchanged++;
        if (isFromElsewhere(file, old) ? hasMoved : !stamped || !old.hasOptions()) {
          step.touched.add(file);
        }
        return;
      } else if (isFromElsewhere(file, old) && !hasMoved) {
        throw new IOException(
            "%s has the name of a file that %s has loaded from another folder. If both count, rename it, or sync a folder that has both. If the source has moved here, add `--mounted .`"
                .formatted(file.origin(), table));
      } else if (!reloads || old.getNumber() == 0) {
        throw changed(file, old, sameBytes);
      }
    }
    forerunners.requireNoneInItsDay(file, old == null);
    step.due.add(file);
  }

  static boolean isReadAlike(LoadedFile old, SyncOptions options) throws IOException {
    return !old.hasOptions()
        || options.put().readings().giveRowsOf(TextOptions.parseFrom(old.getOptions()));
  }

  private IOException changed(SourceFile.Rereadable file, LoadedFile old, boolean sameBytes) {
    String what =
        sameBytes
            ? "%s was loaded into %s with other options. If these are only for new files, give"
                + " --keep-options in their place from now on"
            : "%s has changed since it was loaded into %s";
    return new IOException(
        what.formatted(file.origin(), table)
            + (old.getNumber() == 0
                ? ". The table has been made anew since, so --reload can't find its rows: DELETE"
                    + " them, give the file another name, and sync with --keep-both"
                : ". --reload replaces its rows, and so discards any corrections to them"));
  }

  /**
   * As in a folder, a file follows the one that it replaces, or else the latest: the source's own,
   * if it still has any.
   */
  private PutReadings settledReadings(Map<String, LoadedFile> loaded) throws IOException {
    List<SourceFile.Rereadable> due = dueOf(steps.keySet());
    Map<String, LoadedFile> models = new TreeMap<>();
    (earlier.isEmpty() ? loaded : earlier)
        .entrySet().stream()
            .filter(each -> each.getValue().hasOptions())
            .max(
                Map.Entry.<String, LoadedFile>comparingByValue(
                        Comparator.comparingLong(LoadedFile::getNumber))
                    .thenComparing(Map.Entry.comparingByKey()))
            .ifPresent(latest -> models.put(latest.getKey(), latest.getValue()));
    for (SourceFile.Rereadable file : due) {
      LoadedFile old = earlier(file.name());
      if (old != null && old.hasOptions()) {
        models.put(file.name(), old);
      }
    }
    var opened = OpenedFiles.newBuilder().setBase(table);
    for (var model : models.entrySet()) {
      opened
          .addFilesBuilder()
          .setPath(Paths.join(table, model.getKey()))
          .getManifestBuilder()
          .setReading(TextOptions.parseFrom(model.getValue().getOptions()));
    }
    return options.put().readings().settled(due, opened.build());
  }
}
