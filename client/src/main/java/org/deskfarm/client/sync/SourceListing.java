package org.deskfarm.client.sync;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.InputNames;
import org.jspecify.annotations.Nullable;

/** What one look at a sync's source found. Names are relative to its top. */
public final class SourceListing {
  public final List<SourceFile.Rereadable> files = new ArrayList<>();

  /** At least those that are empty. */
  public final Set<String> folders = new HashSet<>();

  /** Each file or folder that is there, but can't be stored. */
  final Map<String, IOException> faults = new TreeMap<>();

  /** Those of the faults that may be folders, with files that haven't been seen. */
  final Set<String> unseen = new HashSet<>();

  final List<Path> skippedLinks = new ArrayList<>();

  /** Its top, if it lies in this PC's file system. */
  @Nullable Path root;

  /** Only the names that pass. A folder that wasn't seen may have any, so its fault stays. */
  SourceListing only(Predicate<String> wanted) {
    var some = new SourceListing();
    files.stream().filter(file -> wanted.test(file.name())).forEach(some.files::add);
    faults.forEach(
        (name, why) -> {
          if (unseen.contains(name) || wanted.test(name)) {
            some.faults.put(name, why);
          }
        });
    some.folders.addAll(allFolders());
    some.unseen.addAll(unseen);
    some.root = root;
    return some;
  }

  /** The files that may hold data, and that no reader of a folder would read. */
  List<String> hidden() {
    return files.stream()
        .map(SourceFile::name)
        .filter(name -> !SyncPlan.isData(name))
        .filter(name -> Paths.names(name).stream().noneMatch(InputNames::isStray))
        .toList();
  }

  /**
   * By folder, why a reader of it would refuse its files: something there says that not all count.
   */
  Map<String, IOException> logsOfTables(String top) throws IOException {
    Map<String, List<String>> signs = new HashMap<>();
    if (root != null) {
      signs.put("", logsAbove(root.toRealPath()));
    }
    for (SourceFile file : files) {
      List<String> names = Paths.names(file.name());
      List<String> above =
          InputNames.isOfIceberg(file.name())
              ? names.subList(0, names.size() - 2)
              : names.stream().takeWhile(InputNames::isInput).toList();
      int below = names.size() - above.size();
      if (below == 1 || (below > 1 && !InputNames.isStray(names.get(above.size())))) {
        signs
            .computeIfAbsent(String.join("/", above), _ -> new ArrayList<>())
            .add(top + file.name());
      }
    }
    Map<String, IOException> logs = new HashMap<>();
    signs.forEach(
        (folder, paths) -> {
          String objection = InputNames.objectionToLeavingOut(paths);
          if (objection != null) {
            logs.put(folder, new IOException(objection));
          }
        });
    return logs;
  }

  private static List<String> logsAbove(Path top) {
    List<String> logs = new ArrayList<>();
    for (Path above = top.getParent(); above != null; above = above.getParent()) {
      File[] versions = above.resolve(InputNames.ICEBERG_FOLDER).toFile().listFiles();
      Stream.concat(
              InputNames.TABLE_LOGS.stream()
                  .map(above::resolve)
                  .map(Path::toFile)
                  .filter(File::exists),
              Stream.ofNullable(versions).flatMap(Stream::of))
          .forEach(log -> logs.add(log.getPath().replace(File.separatorChar, '/')));
    }
    return logs;
  }

  Set<String> allFolders() {
    return foldersOf(
        Stream.concat(
            files.stream().map(SourceFile::name), folders.stream().map(folder -> folder + "/")));
  }

  /** All that lie on the way to these names, but for the top. */
  public static Set<String> foldersOf(Stream<String> names) {
    Set<String> folders = new HashSet<>();
    names.forEach(
        name -> {
          String above = StoredFolder.parentOf(name);
          while (!above.isEmpty() && folders.add(above)) {
            above = StoredFolder.parentOf(above);
          }
        });
    return folders;
  }
}
