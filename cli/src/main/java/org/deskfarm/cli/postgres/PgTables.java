package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.plan.RefusedStatementException;

/**
 * Finds the tables that a user may read. A folder is one if it holds only files, or only folders
 * that are named like partitions. Any other holds tables.
 */
final class PgTables {
  /** It has no columns until somebody wants them, since finding them may take a job. */
  record Listed(String path, int oid, boolean view, List<SqlColumn> columns) {}

  private record Known(long version, boolean table, boolean holdsTables, List<SqlColumn> columns) {}

  private static final int FIRST_OID = 100_000;
  private static final int MOST_NAMES = 10_000;
  private static final Pattern PARTITION = Pattern.compile(".+=.*|\\d[\\d_-]*");

  private final PgQueries queries;
  private final Names names;
  private final Map<String, Integer> oids = new HashMap<>();
  private Map<String, Known> known = new HashMap<>();

  PgTables(PgQueries queries) {
    this.queries = queries;
    names = queries.cluster().names();
  }

  /** As of now, and without columns. */
  synchronized List<Listed> list() throws IOException, InterruptedException {
    List<Entry> candidates = new ArrayList<>();
    addCandidates(inputsIn(Paths.ROOT), candidates);
    Map<String, Known> current = new HashMap<>();
    List<Listed> tables = new ArrayList<>();
    for (int at = 0; at < candidates.size(); at++) {
      Entry entry = candidates.get(at);
      String path = entry.getPath();
      try {
        long version = names.versionOf(path);
        Known was = known.get(path);
        Known now = was != null && was.version == version ? was : look(entry, version);
        current.put(path, now);
        if (now.table) {
          int oid = oids.computeIfAbsent(path, _ -> FIRST_OID + oids.size());
          tables.add(new Listed(path, oid, entry.getView(), List.of()));
        } else if (now.holdsTables) {
          addCandidates(inputsIn(path), candidates);
        }
      } catch (Refused refused) {
        requireClosedOrGone(refused);
      }
    }
    known = current;
    return tables;
  }

  /** The same tables, with the columns of those that are wanted, unless no query can read them. */
  synchronized List<Listed> withColumns(List<Listed> tables, Predicate<Listed> wanted)
      throws IOException, InterruptedException {
    List<Listed> described = new ArrayList<>();
    for (Listed table : tables) {
      described.add(
          wanted.test(table)
              ? new Listed(table.path, table.oid, table.view, columns(table))
              : table);
    }
    return described;
  }

  private List<SqlColumn> columns(Listed table) throws IOException, InterruptedException {
    Known was = known.get(table.path);
    // A view's columns change with its tables.
    if (was != null && !was.columns.isEmpty() && !table.view) {
      return was.columns;
    }
    try {
      List<SqlColumn> columns = queries.columns("FROM " + SqlText.literal(table.path), Map.of());
      known.computeIfPresent(table.path, (_, old) -> new Known(old.version, true, false, columns));
      return columns;
    } catch (NotATable | RefusedStatementException unreadable) {
      return List.of();
    } catch (Refused refused) {
      requireClosedOrGone(refused);
      return List.of();
    }
  }

  private void addCandidates(List<Entry> entries, List<Entry> candidates)
      throws IOException, InterruptedException {
    for (Entry entry : entries) {
      if (candidates.size() >= MOST_NAMES) {
        throw new PgError("54000", "there are over " + MOST_NAMES + " tables to list");
      }
      List<Entry> inside =
          entry.getFolder() && !entry.getTable() ? inputsIn(entry.getPath()) : List.of();
      boolean whole =
          !entry.getClosed()
              && inside.stream()
                  .allMatch(
                      each ->
                          !each.getClosed()
                              && !each.getTable()
                              && (!each.getFolder()
                                  || PARTITION.matcher(Paths.name(each.getPath())).matches()));
      if (whole) {
        candidates.add(entry);
      } else {
        addCandidates(inside, candidates);
      }
    }
  }

  private List<Entry> inputsIn(String folder) throws IOException, InterruptedException {
    try {
      return names.list(folder).stream()
          .filter(entry -> !entry.getKeptState() && InputNames.isInput(Paths.name(entry.getPath())))
          .toList();
    } catch (Refused refused) {
      requireClosedOrGone(refused);
      return List.of();
    }
  }

  /** A job's output has no schema until its first query. */
  private Known look(Entry entry, long version) throws IOException, InterruptedException {
    if (entry.getTable()) {
      return new Known(version, true, false, List.of());
    }
    OpenedFiles opened = names.outline(entry.getPath());
    // What is named like a partition may have a declared table below it.
    boolean holdsTables =
        entry.getFolder()
            && opened.getFilesList().stream().anyMatch(file -> file.getManifest().hasTable());
    return new Known(version, !holdsTables && hasRows(opened), holdsTables, List.of());
  }

  private static boolean hasRows(OpenedFiles opened) {
    try {
      return InputFiles.of(opened).files().stream()
          .map(NamedFile::getManifest)
          .anyMatch(
              each -> !each.getColumns().isEmpty() || each.getReading().getColumnsCount() > 0);
    } catch (NotATable e) {
      return false;
    }
  }

  private static void requireClosedOrGone(Refused refused) {
    if (refused.reason() == Reason.UNAVAILABLE || refused.reason() == Reason.INTERNAL) {
      throw refused;
    }
  }
}
