package org.deskfarm.client.sync;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.input.Ending;

/** A mount point is there without its share, and has only what has been written into it since. */
final class BareMountPoints {
  private final StoredFolder stored;
  private final NavigableSet<String> listed;
  private final Set<String> empty;
  private final NavigableSet<String> gone;
  private final Set<String> losing;

  /** Those that the source has in any folder. */
  private final Set<Integer> listedDays;

  BareMountPoints(
      StoredFolder stored,
      NavigableSet<String> listed,
      Set<String> empty,
      Predicate<String> isGone) {
    this.stored = stored;
    this.listed = listed;
    this.empty = empty;
    gone =
        stored.files.keySet().stream()
            .filter(name -> isGone.test(name) && SyncPlan.isData(name))
            .collect(toCollection(TreeSet::new));
    losing = SourceListing.foldersOf(gone.stream());
    listedDays = gone.isEmpty() ? Set.of() : days(dataIn("", listed));
  }

  boolean mayBeOne(String folder) {
    if (!losing.contains(folder)) {
      return false;
    }
    List<String> fresh = dataIn(folder, listed);
    List<String> old = dataIn(folder, gone);
    return fresh.stream().anyMatch(stored.files::containsKey)
        ? losesDaysThatOthersKeep(fresh, old)
        : !mayReplace(fresh, old);
  }

  /** Old days that expire go from every folder. */
  private boolean losesDaysThatOthersKeep(List<String> fresh, List<String> old) {
    Set<Integer> kept = days(fresh);
    long lost =
        days(old).stream().filter(day -> listedDays.contains(day) && !kept.contains(day)).count();
    return lost > kept.size();
  }

  /** Whether all-new files can be another export of the old, and not strays. */
  private boolean mayReplace(List<String> fresh, List<String> old) {
    boolean onlyTables = old.stream().allMatch(Ending::isNameOfTable);
    boolean mayBeOneNight =
        days(old).isEmpty() && 2 * fresh.size() < old.size() && !isOfFinishedJob(fresh);
    return days(fresh).size() >= days(old).size()
        && !mayBeOneNight
        && fresh.stream()
            .anyMatch(name -> Ending.isNameOfTable(name) || !(onlyTables || empty.contains(name)));
  }

  /** Hadoop and Spark write a folder whole, and then leave this mark in it. */
  private boolean isOfFinishedJob(List<String> fresh) {
    return SourceListing.foldersOf(fresh.stream()).stream()
        .anyMatch(above -> listed.contains(prefixOf(above) + "_SUCCESS"));
  }

  private Set<Integer> days(List<String> files) {
    return files.stream()
        .map(name -> Days.of(Paths.join(stored.path, name)))
        .filter(day -> day != Days.UNDATED)
        .collect(toSet());
  }

  private static List<String> dataIn(String folder, NavigableSet<String> files) {
    String prefix = prefixOf(folder);
    return files.tailSet(prefix).stream()
        .takeWhile(name -> name.startsWith(prefix))
        .filter(SyncPlan::isData)
        .toList();
  }

  private static String prefixOf(String folder) {
    return folder.isEmpty() ? "" : folder + "/";
  }
}
