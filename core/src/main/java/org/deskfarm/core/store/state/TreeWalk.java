package org.deskfarm.core.store.state;

import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.TableFile;

/**
 * Lists the files of a tree in the order of their whole paths, without building those paths. Unless
 * they are asked for, kept states are passed over, and refused if they are named.
 */
public final class TreeWalk {
  private final FileList.Builder files;
  private final BiPredicate<String, String> wanted;
  private final Consumer<String> emptyFolders;
  private boolean keptStates;

  /**
   * Leaves out the descendants that aren't wanted, given their folder and name, and all under them.
   */
  TreeWalk(
      FileList.Builder files, BiPredicate<String, String> wanted, Consumer<String> emptyFolders) {
    this.files = files;
    this.wanted = wanted;
    this.emptyFolders = emptyFolders;
  }

  TreeWalk withKeptStates(boolean wanted) {
    keptStates = wanted;
    return this;
  }

  /** The files at and under these paths, each once. */
  static FileList files(Map<String, Inode> named, BiPredicate<String, String> wanted) {
    return files(named, wanted, false);
  }

  /** The same with every name, and with kept states. */
  public static FileList all(Map<String, Inode> named) {
    return files(named, (_, _) -> true, true);
  }

  private static FileList files(
      Map<String, Inode> named, BiPredicate<String, String> wanted, boolean keptStates) {
    var ordered = new TreeMap<String, Inode>();
    named.forEach((path, node) -> ordered.put(node.isFolder() ? Paths.prefix(path) : path, node));
    var files = new FileList.Builder();
    var walk = new TreeWalk(files, wanted, _ -> {}).withKeptStates(keptStates);
    boolean nested = false;
    String folder = null;
    for (String path : ordered.keySet()) {
      nested |= folder != null && path.startsWith(folder);
      folder = path.endsWith("/") ? path : folder;
    }
    ordered.forEach((path, node) -> walk.add(node.isFolder() ? Paths.parent(path) : path, node));
    return nested ? sortedAndDistinct(files.build()) : files.build();
  }

  void add(String path, Inode node) {
    if (node.isFolder()) {
      addFolder(path, node);
    } else if (node.isKeptState() && !keptStates) {
      throw new Refused(
          Refusal.Reason.INVALID,
          path + " is the kept state of an incremental job, which only that job can read");
    } else {
      files.add(Paths.parent(path), Paths.name(path), node);
    }
  }

  private void addFolder(String path, Inode folder) {
    WorkBudget.spend(1L + folder.children().size());
    if (folder.children().isEmpty()) {
      emptyFolders.accept(path);
    }
    TableFolder table = keptStates ? null : TableFolder.of(folder);
    if (table != null) {
      addTable(path, table);
      return;
    }
    // A folder's files sort as its name and a slash would: "a.csv" comes before "a/z".
    var waiting = new PriorityQueue<String>(Comparator.comparing(name -> name + "/"));
    folder
        .children()
        .forEach(
            (name, child) -> {
              while (!waiting.isEmpty() && (waiting.element() + "/").compareTo(name) < 0) {
                String next = waiting.remove();
                addFolder(Paths.join(path, next), folder.child(next));
              }
              if ((child.isKeptState() && !keptStates) || !wanted.test(path, name)) {
                return;
              }
              if (child.isFolder()) {
                waiting.add(name);
              } else {
                files.add(path, name, child);
              }
            });
    while (!waiting.isEmpty()) {
      String next = waiting.remove();
      addFolder(Paths.join(path, next), folder.child(next));
    }
  }

  /**
   * One that isn't whole comes without its head, so nothing takes its parts for rows. Only the
   * leader reads tokens.
   */
  private void addTable(String path, TableFolder table) {
    Map<String, Inode> members = table.whole();
    (members != null ? members : table.node().children())
        .forEach(
            (name, child) -> {
              if (child.isFolder()) {
                String inside = Paths.join(path, name);
                child.children().forEach((each, file) -> files.add(inside, each, file));
              } else if (child.packed().inTable() != TableFile.KindCase.TOKENS
                  && (members != null || child.packed().inTable() != TableFile.KindCase.HEAD)) {
                files.add(path, name, child);
              }
            });
  }

  private static FileList sortedAndDistinct(FileList files) {
    var byPath = new TreeMap<String, Integer>();
    for (int file = 0; file < files.count(); file++) {
      byPath.put(files.path(file), file);
    }
    var sorted = new FileList.Builder();
    byPath.forEach(
        (path, file) -> sorted.add(Paths.parent(path), files.name(file), files.node(file)));
    return sorted.build();
  }
}
