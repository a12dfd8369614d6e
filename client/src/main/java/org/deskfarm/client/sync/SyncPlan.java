package org.deskfarm.client.sync;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.engine.input.infer.Ending;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/** How one listing of a source differs from the stored folder, as far as this PC's part goes. */
final class SyncPlan {
  static final String RESPELLED =
      "another file has the same name, but for how its accents are written";

  /** By key, so the latest day comes last. */
  final NavigableMap<String, SyncStep> steps = new TreeMap<>();

  /** How many files are another part's only because they have no date to share them by. */
  final int undatedElsewhere;

  /** By name: the folders that weren't seen whole, and that may have files of any day. */
  final Map<String, IOException> faultsOfEveryDay = new TreeMap<>();

  final List<Path> skippedLinks;

  private record Likeness(int day, long size) {}

  /** Of all parts: the data that stays in the store, though the source lacks it. */
  private final Map<Likeness, List<StampedFile>> leftBehind = new HashMap<>();

  /** The same, by day. */
  private final Map<Integer, List<StampedFile>> lackedByDay = new HashMap<>();

  private final StoredFolder stored;
  private final SyncOptions options;

  // Of all parts.
  private final NavigableMap<String, SourceFile.Rereadable> files = new TreeMap<>();
  private final NavigableSet<String> names = files.navigableKeySet();
  private final Set<String> unlisted = new HashSet<>();

  private final OwnOptions ownOptions;
  private final SourcePlaces places;

  SyncPlan(SyncSource source, StoredFolder stored, SyncOptions options) throws IOException {
    this.stored = stored;
    this.options = options;
    Set<String> composed = new HashSet<>();
    SourceListing listing = source.list();
    requireMarkers(source, listing, options);
    skippedLinks = listing.skippedLinks;
    listing.faults.forEach(
        (name, why) -> {
          if (listing.unseen.contains(name) && mayBeFolder(stored.spelling(name))) {
            unseenFolder(name, why);
          } else {
            fault(name, why);
          }
        });
    for (SourceFile.Rereadable found : listing.files) {
      SourceFile.Rereadable file = found.named(stored.spelling(found.name()));
      String objection =
          composed.add(Spellings.composed(file.name())) ? objection(file.name()) : RESPELLED;
      if (objection == null) {
        files.put(file.name(), file);
      } else {
        fault(file.name(), new IOException(file.origin() + " can't be stored: " + objection));
      }
    }
    Set<String> folders = listing.allFolders();
    findUnfinished(source, folders);
    NavigableMap<String, StampedFile> gone = new TreeMap<>(stored.files);
    gone.keySet().removeIf(name -> !isGone(name));
    Set<String> mounted = options.mounted().stream().map(stored::spelling).collect(toSet());
    places = new SourcePlaces(listing, stored);
    var bare = new BareFolders(stored, places, files, gone, mounted);
    if (options.missing() == SyncOptions.Missing.DELETE && !mounted.contains("")) {
      if (!bare.names.isEmpty()) {
        // So that each day has a step to hold back.
        Stream.concat(names.stream(), stored.files.keySet().stream()).forEach(this::stepOf);
      }
      holdBack(bare, source);
    }
    bare.displaced.forEach((name, folder) -> fault(name, displaces(name, folder, source)));
    gone.keySet().removeIf(name -> !isGone(name));
    ownOptions = new OwnOptions(stored, files, options.put().readings());
    if (options.missing() == SyncOptions.Missing.DELETE) {
      gone.values().forEach(ownOptions::leaves);
    }
    files.values().forEach(file -> add(file, bare.hold(file.name())));
    for (StampedFile file : stored.files.values()) {
      stepOf(file.getName()).storedDigest += Days.digest(file.getName(), file.getStart());
    }
    gone.values().forEach(this::addMissing);
    SyncStep undated = steps.get(SyncUnit.UNDATED);
    undatedElsewhere = undated == null || options.part().has(undated.key) ? 0 : undated.due.size();
    steps.keySet().removeIf(key -> !options.part().has(key));
    // Every part reports these, since another PC may see the folder.
    faultsOfEveryDay.forEach((name, why) -> stepOf(name).faults.put(name, why));
    steps.values().stream()
        .filter(SyncStep::isDay)
        .forEach(day -> day.faults.putAll(faultsOfEveryDay));
  }

  Collection<SourceFile.Rereadable> filesOfAllParts() {
    return files.values();
  }

  static void requireMarkers(SyncSource source, SourceListing listing, SyncOptions options)
      throws IOException {
    Set<String> absent = new TreeSet<>(options.markers());
    listing.files.forEach(file -> absent.remove(file.name()));
    if (!absent.isEmpty()) {
      throw new IOException(
          "%s lacks the marker %s, so nothing was synced. Is its share mounted?"
              .formatted(source, String.join(" and ", absent)));
    }
  }

  /** Whether the source surely has nothing of this name. */
  boolean isGone(String name) {
    return !names.contains(name)
        && Stream.iterate(name, above -> !above.isEmpty(), StoredFolder::parentOf)
            .noneMatch(unlisted::contains);
  }

  private void add(SourceFile.Rereadable file, boolean stray) {
    SyncStep step = stepOf(file.name());
    step.listed.add(file);
    IOException objection = ownOptions.objection(file.name());
    if (objection != null) {
      step.faults.put(file.name(), objection);
    }
    Stamp stamp = Stamp.on(possibleTwin(file), file);
    if (stamp == null || (stamp.stray() && !stray) || options.verify() || file.mayChangeUnseen()) {
      StampedFile old = stored.files.getOrDefault(file.name(), StampedFile.getDefaultInstance());
      boolean asGiven = options.put().readings().aloneReplace(old.getReading());
      step.addDue(
          file, new Stamp(stray, asGiven, Stamp.depthOf(file.name())), places.of(file.name()));
    }
  }

  private void addMissing(StampedFile file) {
    SyncStep step = stepOf(file.getName());
    if (options.missing() == SyncOptions.Missing.DELETE) {
      step.removed.add(file);
    } else if (options.missing() == SyncOptions.Missing.KEEP_WHOLE_DAYS
        && step.isDay()
        && isData(file.getName())
        && step.listed.stream().map(SourceFile::name).anyMatch(SyncPlan::isData)) {
      step.faults.put(
          file.getName(),
          new IOException(
              Paths.join(stored.path, file.getName())
                  + " was stored, and the source's day now lacks it. Bring it back, or remove it"
                  + " with `deskfarm rm`"));
    } else {
      step.onlyStored.add(file);
      if (file.getSize() > 0 && isData(file.getName())) {
        int day = stored.dayOf(file.getName());
        // A job's output in this folder has only a date to tie it to the source.
        if (!file.getOfJob() || day != Days.UNDATED) {
          lackedByDay.computeIfAbsent(day, _ -> new ArrayList<>()).add(file);
        }
        leftBehind
            .computeIfAbsent(
                new Likeness(stepDayOf(file.getName()), file.getSize()), _ -> new ArrayList<>())
            .add(file);
      }
    }
  }

  /** The stored files of this one's day that the source lacks, and whose rows it may have now. */
  List<StampedFile> possibleForerunners(SourceFile file) {
    return options.missing() == SyncOptions.Missing.KEEP_BOTH
            || lackedByDay.isEmpty()
            || file.size() == 0
            || !isData(file.name())
        ? List.of()
        : lackedByDay.getOrDefault(stored.dayOf(file.name()), List.of());
  }

  /** The stored files that this may be, renamed. Two days may well have equal bytes. */
  Stream<StampedFile> possibleOriginals(SourceFile file) {
    int day = stepDayOf(file.name());
    return !isData(file.name())
        ? Stream.empty()
        : Stream.of(day, Days.UNDATED)
            .distinct()
            .flatMap(
                each ->
                    leftBehind.getOrDefault(new Likeness(each, file.size()), List.of()).stream());
  }

  /** The stored file of the same name, unless it must be replaced whatever bytes it has. */
  @Nullable StampedFile possibleTwin(SourceFile file) {
    StampedFile old = stored.files.get(file.name());
    return old != null
            && old.getSize() == file.size()
            && !old.getLost()
            && options.put().readings().areMetBy(old.getReading())
        ? old
        : null;
  }

  private void fault(String name, IOException why) {
    unlisted.add(stored.spelling(name));
    stepOf(name).faults.put(name, why);
  }

  private void unseenFolder(String name, IOException why) {
    fault(name, why);
    if (isData(name) && !isDated(name)) {
      faultsOfEveryDay.put(name, why);
    }
  }

  /** A broken link doesn't say what it led to. */
  private boolean mayBeFolder(String name) {
    return name.equals(StoredFolder.clash(name, stored.files.navigableKeySet()))
        || !(stored.files.containsKey(name) || Ending.isNameOfTable(name));
  }

  /** Hadoop and Spark move a folder's files out of this one by one, and remove it last. */
  private void findUnfinished(SyncSource source, Set<String> folders) {
    for (String folder : folders) {
      String output = StoredFolder.parentOf(folder);
      if (("/" + folder).endsWith("/_temporary") && isData(output)) {
        unseenFolder(
            output,
            new IOException(
                "%s in %s shows that Hadoop or Spark has not finished writing there. If it has, remove that folder"
                    .formatted(folder, source)));
      }
    }
  }

  private static IOException displaces(String name, String folder, SyncSource source) {
    return new IOException(
        "%s in %s would replace a file from a share that is no longer there. Is it mounted? If it is meant to, add `--mounted %s`"
            .formatted(name, source, folder.isEmpty() ? "." : folder));
  }

  private void holdBack(BareFolders bare, SyncSource source) throws IOException {
    List<String> data = stored.files.keySet().stream().filter(SyncPlan::isData).toList();
    if (bare.unmounted.contains("")) {
      throw new IOException(
          "%s is no longer on the share that its files came from, so --delete is refused. Is it mounted? If they are meant to go, add `--mounted .`"
              .formatted(source));
    }
    // The top may also be misspelt, so there any smaller export with other names is doubted.
    if (bare.names.contains("")
        || (data.stream().noneMatch(names::contains)
            && names.stream().filter(SyncPlan::isData).count() < data.size())) {
      throw new IOException(
          "%s has none of the files in %s as they were, so --delete is refused. Is it mounted, and spelt right? If so, add `--mounted .`"
              .formatted(source, stored.path));
    }
    for (String folder : bare.names) {
      var why =
          new IOException(
              "the folder %1$s in %2$s %3$s. Is it mounted? If they are meant to go, add `--mounted %1$s`"
                  .formatted(
                      folder,
                      source,
                      bare.unmounted.contains(folder)
                          ? "is no longer on the share that its files came from"
                          : "has none of its earlier files as they were"));
      if (bare.ofEveryDay.contains(folder)) {
        unseenFolder(folder, why);
      } else {
        holdBackDaysOf(folder, why);
      }
    }
  }

  /** Those that it has or had files of, and those that its name says it may hide a part of. */
  private void holdBackDaysOf(String folder, IOException why) {
    unlisted.add(folder);
    Stream.concat(
            BareFolders.within(folder, files).stream().map(SourceFile::name),
            BareFolders.within(folder, stored.files).stream().map(StampedFile::getName))
        .filter(SyncPlan::isData)
        .forEach(name -> stepOf(name).faults.put(folder, why));
    NamedDays named = NamedDays.of(stored, folder);
    steps.values().stream()
        .filter(step -> step.isDay() && named.has(SyncUnit.dayOf(step.key)))
        .forEach(day -> day.faults.put(folder, why));
  }

  private boolean isDated(String name) {
    return stored.dayOf(name) != Days.UNDATED;
  }

  /** With {@code --together all}, the source is one day. */
  private int stepDayOf(String name) {
    return options.together() == SyncUnit.ALL ? Days.ALL : stored.dayOf(name);
  }

  private SyncStep stepOf(String name) {
    return steps.computeIfAbsent(options.together().keyOf(stored.path, name), SyncStep::new);
  }

  private @Nullable String objection(String name) {
    String path = stored.path + "/" + name;
    try {
      if (!Paths.tidy(path).equals(path)) {
        return "its name has two slashes in a row, or one at its end";
      }
    } catch (Refused invalid) {
      return invalid.getMessage();
    }
    String inStore = StoredFolder.clash(name, stored.files.navigableKeySet());
    if (inStore != null) {
      return "%s is a %s in the store; remove that first"
          .formatted(Paths.join(stored.path, inStore), inStore.equals(name) ? "folder" : "file");
    }
    String inSource = StoredFolder.clash(name, names);
    return inSource == null ? null : inSource + " is both a file and a folder";
  }

  static boolean isData(String name) {
    return Paths.names(name).stream().allMatch(InputNames::isInput);
  }
}
