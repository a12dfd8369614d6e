package org.deskfarm.client.sync;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.engine.input.Ending;
import org.deskfarm.format.wire.StampedFile;

/**
 * The folders of a source that may be mount points without their shares. Anything can be written
 * into one, under any name, except the very file that was stored from the share. So a folder that
 * has lost files needs such a witness, or else a new export that could stand for what it lost. See
 * journal/bare-folders.md.
 */
final class BareFolders {
  /** As the store spells them. The source's top is "". */
  final NavigableSet<String> names = new TreeSet<>();

  /**
   * Those that may hide a part of any day, as a branch's share does and a month's folder doesn't.
   */
  final Set<String> ofEveryDay = new TreeSet<>();

  /**
   * @param folders all that the source has
   * @param found its files, by name
   * @param gone the stored files that it surely lacks
   * @param mounted the user vouches for these, and all within them
   */
  BareFolders(
      StoredFolder stored,
      Stream<String> folders,
      NavigableMap<String, SourceFile.Rereadable> found,
      NavigableMap<String, StampedFile> gone,
      Set<String> mounted) {
    if (gone.isEmpty()) {
      return;
    }
    for (String folder : Stream.concat(Stream.of(""), folders).toList()) {
      List<StampedFile> lost =
          within(folder, gone).stream().filter(file -> SyncPlan.isData(file.getName())).toList();
      if (!lost.isEmpty()
          && !isWithin(mounted, folder)
          && isBare(stored, within(folder, found), lost)) {
        names.add(folder);
        if (lost.stream().anyMatch(file -> isDatedWithin(stored, folder, file.getName()))) {
          ofEveryDay.add(folder);
        }
      }
    }
  }

  boolean hold(String file) {
    return !names.isEmpty() && isWithin(names, file);
  }

  private static boolean isDatedWithin(StoredFolder stored, String folder, String file) {
    String below = folder.isEmpty() ? file : file.substring(folder.length() + 1);
    boolean byFolders = stored.dayOf(StoredFolder.parentOf(file)) != Days.UNDATED;
    return stored.dayOf(byFolders ? StoredFolder.parentOf(below) : below) != Days.UNDATED;
  }

  private static boolean isBare(
      StoredFolder stored, Collection<SourceFile.Rereadable> found, List<StampedFile> lost) {
    List<SourceFile> fresh = new ArrayList<>();
    for (SourceFile.Rereadable file : found) {
      Stamp stamp = Stamp.on(stored.files.get(file.name()), file);
      // What an earlier sync found in the bare folder shows nothing, however much has piled up.
      if (SyncPlan.isData(file.name()) && (stamp == null || !stamp.stray())) {
        if (stamp != null && file.size() > 0) {
          return false;
        }
        fresh.add(file);
      }
    }
    boolean onlyTables = lost.stream().map(StampedFile::getName).allMatch(Ending::isNameOfTable);
    var had = new Extent();
    var has = new Extent();
    lost.forEach(file -> had.add(stored.dayOf(file.getName()), file.getSize()));
    fresh.forEach(file -> has.add(stored.dayOf(file.name()), file.size()));
    return !has.mayReplace(had)
        || fresh.stream()
            .noneMatch(
                file -> Ending.isNameOfTable(file.name()) || (!onlyTables && file.size() > 0));
  }

  private static <T> Collection<T> within(String folder, NavigableMap<String, T> files) {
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
