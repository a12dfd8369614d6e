package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.BrokenTables.Broken;
import org.deskfarm.format.wire.TableLineage;
import org.jspecify.annotations.Nullable;

/**
 * Gives the tables that a recovery has brought back the files that their heads list, and that are
 * elsewhere: in the older catalogue's version, another recovered folder, the trash or a snapshot.
 * Each gets a twin, so nothing that could be read is changed.
 */
public final class TableMending {
  private static final int NAMES_SHOWN = 20;

  /** A file or a folder of side files, with the table that it is in. */
  private record Source(Inode node, @Nullable TableLineage lineage, UsageLedger ledger) {}

  private final Catalogue catalogue;
  private final Namespace names;
  private final List<Broken> broken;

  /** By the name of each missing member. */
  private final Map<String, List<Source>> sources = new HashMap<>();

  public TableMending(Catalogue catalogue) {
    this.catalogue = catalogue;
    names = catalogue.names;
    broken = census().tables.stream().filter(each -> !isStaged(each.path())).toList();
    broken.forEach(each -> each.missing().forEach(name -> sources.put(name, new ArrayList<>())));
    if (!broken.isEmpty()) {
      search(names.get(Paths.ROOT), names.usage);
      names.trash.items().forEach(item -> search(item.node(), names.trash.usage));
      names.snapshots.forEach((_, node) -> search(node, names.snapshots.usage));
    }
  }

  private boolean isStaged(String path) {
    return RecoveredFolders.isStage(names.get(Paths.ROOT + Paths.names(path).getFirst()));
  }

  private BrokenTables census() {
    return new BrokenTables(Map.of(Paths.ROOT, names.get(Paths.ROOT)), names);
  }

  private void search(Inode folder, UsageLedger ledger) {
    TableFolder table = TableFolder.of(folder);
    TableLineage lineage = table == null ? null : table.lineage();
    folder
        .children()
        .forEach(
            (name, child) -> {
              List<Source> found = sources.get(name);
              if (found != null) {
                found.add(new Source(child, lineage, ledger));
              } else if (child.isFolder()) {
                search(child, ledger);
              }
            });
  }

  /** About how much of a seat's memory the twins take, at most. */
  public long weigh() {
    return broken.stream()
        .flatMap(each -> links(each).entrySet().stream())
        .mapToLong(link -> Footprint.ofName(link.getKey().length()) + link.getValue().footprint())
        .sum();
  }

  /** Returns a notice, which is empty if every table was whole. */
  String apply() {
    Map<Inode, UsageLedger> ledgers = new HashMap<>();
    // A snapshot shares the files of the tree and the trash, and those are searched first.
    sources.values().stream()
        .flatMap(List::stream)
        .forEach(
            source ->
                source.node.files().forEach(file -> ledgers.putIfAbsent(file, source.ledger)));
    List<String> mended = new ArrayList<>();
    for (boolean replaced : List.of(false, true)) {
      Set<String> due = new HashSet<>();
      census().tables.forEach(each -> due.add(each.path()));
      for (Broken each : broken) {
        if (BrokenTables.wasReplaced(each) == replaced && due.contains(each.path())) {
          link(each, ledgers);
          if (each.table().whole() != null) {
            mended.add(each.path());
          }
        }
      }
    }
    return notice(mended);
  }

  private void link(Broken table, Map<Inode, UsageLedger> ledgers) {
    Map<String, Inode> twins = new LinkedHashMap<>();
    String owner = table.table().node().owner;
    links(table)
        .forEach(
            (name, file) -> {
              // A twin that this run has made is marked already.
              if (!file.twinned) {
                requireNonNull(ledgers.get(file)).recount(file, _ -> file.twinned = true);
              }
              file.packed().forEachObject(catalogue.holdings::hold);
              twins.put(Paths.join(table.path(), name), file.twin(owner, 0).paidBy(file.payer));
            });
    TreeCursor.change(
        names, tree -> twins.forEach((at, twin) -> tree.attach(at, twin, owner, false)));
  }

  /** The files to be had, by their paths in the table. */
  private Map<String, Inode> links(Broken broken) {
    TableFolder table = broken.table();
    TableLineage lineage = table.lineage();
    long date = table.node().child(table.headName()).createdMillis;
    Map<String, Inode> links = new TreeMap<>();
    for (String member : broken.missing()) {
      sources.getOrDefault(member, List.of()).stream()
          .filter(
              source ->
                  isUnique(member) || isOf(lineage, source) || isDatedWithin(lineage, date, source))
          .sorted(
              Comparator.comparing((Source source) -> !isDatedWithin(lineage, date, source))
                  .thenComparing(source -> !isOf(lineage, source)))
          .forEachOrdered(
              source ->
                  source.node.walk(
                      member,
                      (path, file) -> {
                        if (!file.isFolder()
                            && TableFolder.isOfATable(file)
                            && table.node().vacant(Paths.names(path))) {
                          links.putIfAbsent(path, file);
                        }
                      }));
    }
    return links;
  }

  /** Whether its commit has the nine digits that no other shares. */
  private static boolean isUnique(String member) {
    return member.matches(".*-[1-9]\\d{9,}(\\.csv)?");
  }

  private static boolean isOf(TableLineage lineage, Source source) {
    return source.lineage != null && source.lineage.getId() == lineage.getId();
  }

  /**
   * Release 0.6.0 could give a name again after a recovery, to a file of any table. But one of the
   * two was then made before the other's table, or after its head.
   */
  private static boolean isDatedWithin(TableLineage lineage, long headDate, Source source) {
    return source
        .node
        .files()
        .allMatch(
            file ->
                file.createdMillis >= lineage.getCreatedMillis() && file.createdMillis <= headDate);
  }

  private String notice(List<String> mended) {
    BrokenTables left = census();
    Optional<String> whole =
        mended.stream()
            .limit(NAMES_SHOWN)
            .reduce((some, next) -> some + ", " + next)
            .map(
                some ->
                    "these tables are whole again, with files that they share with another version:"
                        + " "
                        + some
                        + (mended.size() > NAMES_SHOWN
                            ? " and " + (mended.size() - NAMES_SHOWN) + " more"
                            : "")
                        + ". Compare the versions' rows before you remove any");
    return Stream.of(
            whole.stream(), left.problems().limit(NAMES_SHOWN), left.headless().limit(NAMES_SHOWN))
        .flatMap(lines -> lines)
        .map(line -> Character.toUpperCase(line.charAt(0)) + line.substring(1) + ".")
        .collect(joining("\n"));
  }
}
