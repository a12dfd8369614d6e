package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.TableFile;

/** The tables that lack some of their files, and the folders that have parts but no head. */
public final class BrokenTables {
  public static final String WAY_OUT =
      "Once no more PCs will return, `deskfarm rm --purge` of that name lets the table do without"
          + " it";

  record Broken(String path, TableFolder table, List<String> missing) {}

  /** The latest version comes first. */
  final List<Broken> tables = new ArrayList<>();

  private final Map<String, Inode> withParts = new LinkedHashMap<>();
  private final Namespace names;

  /** Of those at or below these paths. */
  public BrokenTables(Map<String, Inode> named, Namespace names) {
    this.names = names;
    named.forEach((path, node) -> TableFolder.walk(path, node, this::addTable, this::addFolder));
    if (tables.stream().anyMatch(BrokenTables::wasReplaced)) {
      Map<Long, Long> latest = new HashMap<>();
      for (TableFolder table : wholeTables()) {
        latest.merge(table.lineage().getId(), table.head().getCommit(), Math::max);
      }
      tables.removeIf(
          each ->
              wasReplaced(each)
                  && each.table.head().getCommit()
                      < latest.getOrDefault(each.table.lineage().getId(), 0L));
    }
    tables.sort(Comparator.comparing((Broken each) -> each.table.headName()).reversed());
  }

  private void addTable(String path, TableFolder table) {
    List<String> missing = table.missing();
    if (!missing.isEmpty()) {
      tables.add(new Broken(path, table, missing));
    }
  }

  private void addFolder(String path, Inode folder) {
    if (parts(folder).findAny().isPresent()) {
      withParts.put(path, folder);
    }
  }

  /** What a statement put in the trash was never whole, and matters only if no later version is. */
  static boolean wasReplaced(Broken broken) {
    return Paths.name(broken.path).equals(TableCommits.REPLACED);
  }

  public long missingFiles() {
    return tables.stream().mapToLong(each -> each.missing.size()).sum();
  }

  /** For people: one for each table. */
  public Stream<String> problems() {
    return tables.stream()
        .map(
            each ->
                "the table %s can't be read, since it lacks %s%s. `deskfarm admin recover` brings back what the PCs have. %s"
                    .formatted(
                        each.path,
                        Paths.join(each.path, each.missing.getFirst()),
                        each.missing.size() == 1
                            ? ""
                            : " and " + (each.missing.size() - 1) + " more",
                        WAY_OUT));
  }

  /** For people: one for each folder with parts that no table has. */
  public Stream<String> headless() {
    Set<Long> inTables = new HashSet<>();
    if (!withParts.isEmpty()) {
      wholeTables()
          .forEach(
              table -> parts(table.node()).forEach(part -> inTables.add(part.packed().start())));
    }
    return withParts.entrySet().stream()
        .filter(
            each ->
                parts(each.getValue()).anyMatch(part -> !inTables.contains(part.packed().start())))
        .map(
            each ->
                each.getKey()
                    + " has parts of a table, but not the head that says which of their rows count."
                    + " `deskfarm admin recover` brings that back if a PC has it, and `deskfarm"
                    + " get` gives their bytes");
  }

  private List<TableFolder> wholeTables() {
    List<TableFolder> whole = new ArrayList<>();
    TableFolder.walk(
        Paths.ROOT,
        names.get(Paths.ROOT),
        (_, table) -> {
          if (table.whole() != null) {
            whole.add(table);
          }
        },
        (_, _) -> {});
    return whole;
  }

  private static Stream<Inode> parts(Inode folder) {
    return folder.children().values().stream()
        .filter(child -> !child.isFolder() && child.packed().inTable() == TableFile.KindCase.PART);
  }
}
