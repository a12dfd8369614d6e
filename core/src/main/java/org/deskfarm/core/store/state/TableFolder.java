package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.PartRun;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.SideFolder;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TableLineage;
import org.jspecify.annotations.Nullable;

/**
 * A folder that is a declared table. Its newest head says which files it has, so any others that a
 * recovery has brought back beside them do no harm.
 */
record TableFolder(Inode node, String headName) {
  /** Null unless it is one. */
  static @Nullable TableFolder of(@Nullable Inode folder) {
    Map.Entry<String, Inode> last =
        folder == null ? null : folder.children().lowerEntry(TableNames.HEAD + Character.MAX_VALUE);
    return folder != null
            && last != null
            && !last.getValue().isFolder()
            && last.getValue().packed().inTable() == TableFile.KindCase.HEAD
        ? new TableFolder(folder, last.getKey())
        : null;
  }

  static boolean is(@Nullable Inode folder) {
    return of(folder) != null;
  }

  static boolean isOfATable(Inode file) {
    return file.packed().inTable() != TableFile.KindCase.KIND_NOT_SET;
  }

  /** Visits the tables at or under a path, and the folders that are outside them. */
  static void walk(
      String path,
      Inode node,
      BiConsumer<String, TableFolder> tables,
      BiConsumer<String, Inode> folders) {
    TableFolder table = of(node);
    if (table != null) {
      tables.accept(path, table);
    } else if (node.isFolder()) {
      folders.accept(path, node);
      node.children()
          .forEach(
              (name, child) -> {
                if (child.isFolder()) {
                  walk(Paths.join(path, name), child, tables, folders);
                }
              });
    }
  }

  static Refused unnameable(String table) {
    return new Refused(
        INVALID,
        table
            + " is a table, and nothing inside it can be named; read it whole, and change it with"
            + " `deskfarm sql`");
  }

  /** Refuses a view, and the parts of a table that lacks some of its files. */
  static void requireRows(FileList files) {
    String table = "";
    for (int run = 0; run < files.runs(); run++) {
      for (int file = files.start(run); file < files.start(run + 1); file++) {
        TableFile.KindCase kind = files.manifest(file).inTable();
        if (kind == TableFile.KindCase.HEAD) {
          table = files.folder(run);
          if (!files
              .manifest(file)
              .head()
              .getTable()
              .getHead()
              .getDefinition()
              .getView()
              .isEmpty()) {
            throw new Refused(INVALID, TableNames.whyUnread(table));
          }
        } else if (kind == TableFile.KindCase.PART && !table.equals(files.folder(run))) {
          throw new Refused(INVALID, TableNames.whyOrphaned(files.path(file)));
        }
      }
    }
  }

  /** Refuses a table that lacks all its parts, which would otherwise pass for one with no rows. */
  static void requireSomePart(String named, Inode node) {
    walk(
        named,
        node,
        (path, table) -> {
          Inode last = table.node.children().lastEntry().getValue();
          if ((last.isFolder() || last.packed().inTable() != TableFile.KindCase.PART)
              && table.whole() == null
              && Paths.names(path.substring(named.length())).stream()
                  .allMatch(InputNames::isInput)) {
            throw new Refused(
                INVALID,
                path + " is a table that lacks some of its files; `deskfarm fsck` says which");
          }
        },
        (_, _) -> {});
  }

  TableHead head() {
    return node.child(headName).packed().head().getTable().getHead();
  }

  /** The names in the folder that this version has, in their order. */
  List<String> members() {
    TableHead head = head();
    List<String> names = new ArrayList<>();
    names.addAll(sideFolders(head).keySet());
    head.getLoadCommitsList().stream().map(TableNames::loads).sorted().forEachOrdered(names::add);
    names.add(headName);
    names.addAll(TokenLedger.names(head));
    for (PartRun run : head.getPartsList()) {
      for (int part = run.getFirst(); part < run.getFirst() + run.getCount(); part++) {
        names.add(TableNames.part(part, run.getCommit()));
      }
    }
    return names;
  }

  /** Those, with what has each; or null if any is missing. */
  @Nullable Map<String, Inode> whole() {
    Map<String, Inode> found = new LinkedHashMap<>();
    Iterator<Map.Entry<String, Inode>> children = node.children().entrySet().iterator();
    for (String name : members()) {
      while (!found.containsKey(name)) {
        if (!children.hasNext()) {
          return null;
        }
        Map.Entry<String, Inode> child = children.next();
        if (child.getKey().equals(name)) {
          found.put(name, child.getValue());
        }
      }
    }
    return sideFolders(head()).entrySet().stream()
            .allMatch(each -> node.child(each.getKey()).children().size() == each.getValue())
        ? found
        : null;
  }

  /** The members that aren't there, or are folders that lack a file. */
  List<String> missing() {
    SortedMap<String, Integer> sizes = sideFolders(head());
    return members().stream()
        .filter(
            name -> {
              Inode member = node.find(name);
              return member == null || member.children().size() != sizes.getOrDefault(name, 0);
            })
        .toList();
  }

  /** How many files each has, by its name. */
  private static SortedMap<String, Integer> sideFolders(TableHead head) {
    SortedMap<String, Integer> folders = new TreeMap<>();
    head.getVectorsList()
        .forEach(each -> folders.put(TableNames.vectors(each.getCommit()), each.getFiles()));
    if (head.getErasedKeys().getFiles() > 0) {
      folders.put(
          TableNames.erasedKeys(head.getErasedKeys().getCommit()), head.getErasedKeys().getFiles());
    }
    return folders;
  }

  /** The names in the folder that this version doesn't have. */
  List<String> strays() {
    Set<String> members = new HashSet<>(members());
    return node.children().keySet().stream().filter(name -> !members.contains(name)).toList();
  }

  TableLineage lineage() {
    return head().getLineage();
  }

  /** For one that is {@link #whole}. */
  Stream<PartVectors> vectorsIn(SideFolder folder) {
    return node.child(TableNames.vectors(folder.getCommit()))
        .files()
        .map(file -> file.packed().head().getTable().getVectors());
  }
}
