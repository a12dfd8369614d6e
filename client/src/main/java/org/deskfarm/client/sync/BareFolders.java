package org.deskfarm.client.sync;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.engine.input.infer.Ending;
import org.deskfarm.format.wire.StampedFile;

/**
 * The folders of a source that may be mount points without their shares. Anything can be written
 * into one, under any name, except the very file that was stored from the share. So a folder that
 * has lost files needs such a witness. If its {@link SourcePlaces} show no share, a new export that
 * could stand for what it lost will do too. If they show one, a replaced file is lost as well. See
 * journal/bare-folders.md.
 */
final class BareFolders {
  /** As the store spells them. The source's top is "". */
  final NavigableSet<String> names = new TreeSet<>();

  /**
   * Those that may hide a part of any day, as a branch's share does and a month's folder doesn't.
   */
  final Set<String> ofEveryDay = new TreeSet<>();

  /** Those that are known to have lain on a share which isn't there. They may have gone with it. */
  final Set<String> unmounted = new TreeSet<>();

  /** The stored files that a namesake in one of those would replace, each with that folder. */
  final Map<String, String> displaced = new TreeMap<>();

  /**
   * @param found the source's files, by name
   * @param gone the stored files that it surely lacks
   * @param mounted the user vouches for these, and all within them
   */
  BareFolders(
      StoredFolder stored,
      SourcePlaces places,
      NavigableMap<String, SourceFile.Rereadable> found,
      NavigableMap<String, StampedFile> gone,
      Set<String> mounted) {
    Set<String> formerMounts = formerMounts(stored, places, found);
    Set<String> folders = new HashSet<>(gone.isEmpty() ? Set.of() : places.folders());
    folders.addAll(formerMounts);
    for (String folder : folders) {
      boolean known = formerMounts.contains(folder);
      if (isWithin(mounted, folder)
          || (!known && hasWitness(stored, folder, within(folder, found)))) {
        continue;
      }
      List<StampedFile> replaced = known ? replacedIn(stored, places, folder, found) : List.of();
      replaced.forEach(file -> displaced.putIfAbsent(file.getName(), folder));
      List<StampedFile> lost =
          Stream.concat(within(folder, gone).stream(), replaced.stream())
              .filter(file -> SyncPlan.isData(file.getName()))
              .filter(file -> known || !isAccountedFor(stored, places, folder, file))
              .toList();
      if (!lost.isEmpty() && (known || !mayReplace(stored, folder, within(folder, found), lost))) {
        names.add(folder);
        if (known) {
          unmounted.add(folder);
        }
        NamedDays named = NamedDays.of(stored, folder);
        if (lost.stream()
            .map(file -> stored.dayOf(file.getName()))
            .anyMatch(day -> day != Days.UNDATED && !named.has(day))) {
          ofEveryDay.add(folder);
        }
      }
    }
  }

  boolean hold(String file) {
    return !names.isEmpty() && isWithin(names, file);
  }

  private static Set<String> formerMounts(
      StoredFolder stored, SourcePlaces places, Map<String, SourceFile.Rereadable> found) {
    Set<String> former = new HashSet<>();
    // The file server itself has the same files, with no mount.
    Set<String> witnessed = new HashSet<>();
    for (StampedFile file : stored.files.values()) {
      String folder = places.formerMount(file);
      if (folder != null) {
        SourceFile.Rereadable now = found.get(file.getName());
        if (now == null || Stamp.on(file, now) == null) {
          former.add(folder);
        } else if (now.size() > 0) {
          witnessed.add(folder);
        }
      }
    }
    former.removeAll(witnessed);
    return former;
  }

  /** Of a former mount point. What a sync has stored from it since then is none of the share's. */
  private static List<StampedFile> replacedIn(
      StoredFolder stored,
      SourcePlaces places,
      String folder,
      Map<String, SourceFile.Rereadable> found) {
    return within(folder, stored.files).stream()
        .filter(file -> SyncPlan.isData(file.getName()))
        .filter(file -> file.getPlace() == 0 || places.formerMount(file) != null)
        .filter(
            file -> {
              SourceFile.Rereadable now = found.get(file.getName());
              return now != null && Stamp.on(file, now) == null;
            })
        .toList();
  }

  /**
   * Whether a file's absence casts no doubt on a folder below the top. Retention leaves the folders
   * of days and months behind, and exports make them anew. But a month may be an archive's share.
   */
  private static boolean isAccountedFor(
      StoredFolder stored, SourcePlaces places, String folder, StampedFile file) {
    if (folder.isEmpty()) {
      return false;
    }
    if (places.areOneDay() || places.wasRemoved(file, folder)) {
      return true;
    }
    NamedDays left = NamedDays.of(stored, places.nearestTo(file));
    return NamedDays.of(stored, folder).isNamed()
        && (left.isADay() || (left.isAtMostAMonth() && places.ruleOutShare(file, folder)));
  }

  /** A file shows nothing if its sync began further down, and so never judged this folder. */
  private static boolean hasWitness(
      StoredFolder stored, String folder, Collection<SourceFile.Rereadable> found) {
    for (SourceFile.Rereadable file : found) {
      Stamp stamp = Stamp.on(stored.files.get(file.name()), file);
      if (stamp != null
          && !stamp.stray()
          && stamp.judged(folder, file.name())
          && file.size() > 0
          && SyncPlan.isData(file.name())) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayReplace(
      StoredFolder stored,
      String folder,
      Collection<SourceFile.Rereadable> found,
      List<StampedFile> lost) {
    List<SourceFile> fresh = new ArrayList<>();
    for (SourceFile.Rereadable file : found) {
      Stamp stamp = Stamp.on(stored.files.get(file.name()), file);
      // What an earlier sync found in the bare folder shows nothing, however much has piled up.
      if (SyncPlan.isData(file.name()) && (stamp == null || !stamp.stray())) {
        fresh.add(file);
      }
    }
    boolean onlyTables = lost.stream().map(StampedFile::getName).allMatch(Ending::isNameOfTable);
    // If all that is synced is one day, then a count of days can't compare its folders' files.
    boolean byDays = folder.isEmpty() || stored.dayOf("") == Days.UNDATED;
    ToIntFunction<String> dayOf = name -> byDays ? stored.dayOf(name) : Days.UNDATED;
    var had = new Extent();
    var has = new Extent();
    lost.forEach(file -> had.add(dayOf.applyAsInt(file.getName()), file.getSize()));
    fresh.forEach(file -> has.add(dayOf.applyAsInt(file.name()), file.size()));
    return has.mayReplace(had)
        && fresh.stream()
            .anyMatch(
                file -> Ending.isNameOfTable(file.name()) || (!onlyTables && file.size() > 0));
  }

  static <T> Collection<T> within(String folder, NavigableMap<String, T> files) {
    return (folder.isEmpty() ? files : files.subMap(folder + "/", folder + (char) ('/' + 1)))
        .values();
  }

  private static boolean isWithin(Set<String> folders, String name) {
    return folders.contains("")
        || Stream.iterate(name, above -> !above.isEmpty(), StoredFolder::parentOf)
            .anyMatch(folders::contains);
  }

  /** How much some files hold. */
  private static final class Extent {
    private final Set<Integer> days = new TreeSet<>();
    private int undatedFiles;
    private long files;
    private long undatedBytes;
    private long bytes;

    void add(int day, long size) {
      files++;
      bytes += size;
      if (day == Days.UNDATED) {
        undatedFiles++;
        undatedBytes += size;
      } else {
        days.add(day);
      }
    }

    /** An export may come in fewer parts than the last, but then they are larger. */
    boolean mayReplace(Extent old) {
      return days.size() >= old.days.size()
          && (files >= old.undatedFiles || 2 * bytes >= old.undatedBytes);
    }
  }
}
