package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Store;
import org.deskfarm.client.direct.DirectQueries;
import org.deskfarm.client.direct.ScannedFile;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.change.StoredViews;
import org.deskfarm.sql.plan.FileNames;
import org.deskfarm.sql.plan.HiddenColumns;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.QueryTables;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.StoredAnswers;

/**
 * Makes submits of statements. It describes each table once, so its queries all see the same files,
 * or are refused as CHANGED.
 */
final class QueryDrafter {

  /** A false match only has some answers read once more. */
  static final Pattern UNION = Pattern.compile("(?i)\\b(UNION|INTERSECT|EXCEPT)\\b");

  private final Tables tables;
  private final RecentTables recent;
  private final Store store;
  private final QueryPlanner planner;
  private final TextOptions forOutputs;
  private final Jobs.Watcher watcher;
  private final Map<String, DescribedTable> described = new HashMap<>();
  private final ViewFinder views;

  /** By a table's name: the only files that have rows which matter. */
  private final Map<String, Predicate<NamedFile>> narrowed = new HashMap<>();

  /** For each table of the last draft. */
  private final List<ChunkSkipper> skippers = new ArrayList<>();

  private final Set<String> opened = new LinkedHashSet<>();
  private boolean trusting;

  /** The watcher hears of any job that has to find a table's types first. */
  QueryDrafter(
      Tables tables,
      RecentTables recent,
      Store store,
      QueryPlanner planner,
      TextOptions forOutputs,
      Jobs.Watcher watcher) {
    this.forOutputs = forOutputs;
    this.tables = tables;
    this.recent = recent;
    this.store = store;
    this.planner = planner;
    this.watcher = watcher;
    views = new ViewFinder(planner, this::describe);
  }

  /** It then takes recent tables for current, since the leader checks a query's tables anyway. */
  void trustRecentTables() {
    trusting = true;
  }

  /** Adds the statement's plan to a job, with its tables as the job's input. */
  SubmitJob draft(Queries.Statement statement, SubmitJob job)
      throws IOException, InterruptedException {
    List<String> named = planner.paths(statement.text());
    Map<String, TableDefinition> found = views.among(named);
    SubmitJob noted = job.toBuilder().putAllRead(views.versions()).build();
    if (found.isEmpty()) {
      return draft(statement, named, noted);
    }
    String text = StoredViews.expand(statement.text(), found);
    List<String> paths = planner.paths(text);
    for (String path : paths) {
      var _ = describe(path);
    }
    for (var view : StoredViews.checks(found)) {
      try {
        planner.check(view, path -> known(path).table);
      } catch (RefusedStatementException shifted) {
        if (!views.hasFirstTables(view.getPath(), tables)) {
          throw shifted;
        }
      }
    }
    return draft(
        new Queries.Statement(text, statement.parameters(), statement.limits(), statement.typed()),
        paths,
        noted);
  }

  private SubmitJob draft(Queries.Statement statement, List<String> paths, SubmitJob job)
      throws IOException, InterruptedException {
    SubmitJob.Builder query = job.toBuilder();
    List<DescribedTable> read = new ArrayList<>();

    if (UNION.matcher(statement.text()).find()) {
      findEmptyTexts(statement, paths);
    }
    for (String path : paths) {
      read.add(describe(path));
      query.addInputs(read.getLast().table.getPath());
    }
    // A PIVOT's values may have come from a table that the statement no longer names.
    described
        .values()
        .forEach(each -> query.putRead(each.table.getPath(), each.description.version()));
    QueryPlan plan =
        planner.plan(
            statement.text(),
            statement.parameters(),
            path -> known(path).table,
            Cutter.limitsFor(read.stream().map(each -> each.table).toList(), statement.limits()));
    if (!job.getOutput().isEmpty() && job.getShippedCount() == 0) {
      try {
        plan = StoredAnswers.checked(plan, job.getProgram().getQuery());
      } catch (IllegalArgumentException e) {
        throw new NotATable(String.valueOf(e.getMessage()), e);
      }
    }
    QueryPlan.Builder skipping =
        query
            .getProgramBuilder()
            .clearText()
            .setQuery(plan)
            .getQueryBuilder()
            .setTypedAnswer(statement.typed());

    skippers.clear();
    try (RangeReader chunks = store.rangeReader()) {
      for (int place = 0; place < read.size(); place++) {
        DescribedTable each = read.get(place);
        var skipper =
            new ChunkSkipper(
                each.outline,
                plan,
                place,
                files -> each.withAllChunks(files, tables),
                store::sections,
                file -> new FetchedBytes(file, chunks));
        skipper.skipAllBut(narrowed.getOrDefault(paths.get(place), _ -> true));
        query.addSkipped(skipper.find());
        skippers.add(skipper);
        skipping
            .getTablesBuilder(place)
            .clearDoubts()
            .setSkippedBytes(skipper.skippedBytes())
            .setScattered(Cutter.isScattered(plan, each.outline.table.files().size()));
      }
    }
    return query.build();
  }

  /** Of the last draft, if it may be a direct query: the files that it reads of each table. */
  Optional<List<List<ScannedFile>>> scannedIfSmall(QueryPlan plan)
      throws IOException, InterruptedException {
    if (described.values().stream().anyMatch(table -> table.description.surveyed())
        || !DirectQueries.mayTake(
            plan, skippers.stream().mapToLong(each -> each.unskipped().size()).sum())) {
      return Optional.empty();
    }
    List<List<ScannedFile>> scanned = new ArrayList<>();
    for (ChunkSkipper skipper : skippers) {
      scanned.add(skipper.scanned());
    }
    return Optional.of(scanned);
  }

  /** Whether any table that it has used is no longer so. */
  boolean isOutdated() throws IOException, InterruptedException {
    for (var table : described.entrySet()) {
      if (!tables.isCurrent(table.getKey(), table.getValue().description)) {
        return true;
      }
    }
    return false;
  }

  /** The tables and views that it has tried to read. */
  List<String> names() {
    return List.copyOf(opened);
  }

  /** The hidden paths in all its tables. */
  List<String> leftOut() {
    return described.values().stream()
        .flatMap(table -> table.description.leftOut().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** The files of a table, as all the drafts see them. */
  TableDescription filesOf(String path) throws IOException, InterruptedException {
    return describe(path).description;
  }

  /** Gives a declared table another name, under which it has its hidden columns. */
  void showHidden(String path, String name, boolean deadRows, Predicate<NamedFile> read)
      throws IOException, InterruptedException {
    DescribedTable plain = describe(path);
    QueryTable.Builder table =
        plain.table.toBuilder()
            .setShowsHidden(true)
            .setShowsDead(deadRows)
            .addUnreadable(HiddenColumns.GUARD);
    Stream.of(TableNames.SOURCE, TableNames.ROW)
        .forEach(
            column ->
                table
                    .addColumnsBuilder()
                    .setName(column)
                    .setType(SqlTypes.of(SqlType.Kind.BIGINT)));
    described.put(name, new DescribedTable(plain.description, plain.outline, table.build()));
    narrowed.put(name, read);
  }

  /** Gives a folder another name, under which it has a column with each row's path. */
  void showPaths(String path, String name, String column, Predicate<NamedFile> read)
      throws IOException, InterruptedException {
    DescribedTable plain = describe(path);
    QueryTable.Builder table = FileNames.withPaths(plain.table, column).toBuilder();
    // A load casts a folder's text itself, so 2024-1-5 stays as it is in a column of texts.
    TableSchema schema = plain.description.table();
    int[] fields = schema.readableFields();
    for (int place = 0; place < fields.length; place++) {
      if (!schema.isInFiles(fields[place])
          && schema.fields().get(fields[place]).range().isPresent()) {
        table.getColumnsBuilder(place).setType(SqlTypes.of(SqlType.Kind.VARCHAR));
      }
    }
    described.put(name, new DescribedTable(plain.description, plain.outline, table.build()));
    narrowed.put(name, read);
  }

  /** Gives text files another name, under which each value is the text that they have. */
  void showAsText(String path, String name) throws IOException, InterruptedException {
    DescribedTable plain = describe(path);
    QueryTable.Builder table = plain.table.toBuilder().clearColumns().clearDoubts();
    for (SqlColumn column : plain.table.getColumnsList()) {
      table
          .addColumnsBuilder()
          .setName(column.getName())
          .setType(SqlTypes.of(SqlType.Kind.VARCHAR));
    }
    described.put(name, new DescribedTable(plain.description, plain.outline, table.build()));
  }

  /** After the last draft. */
  void requireOptionsUsed() throws NotATable {
    if (!OptionsInForce.any(forOutputs)) {
      return;
    }
    List<Manifest> outputs =
        described.values().stream()
            .flatMap(table -> table.description.files().stream())
            .map(NamedFile::getManifest)
            .filter(file -> OptionsInForce.takesThoseOfQuery(file.getReading()))
            .toList();
    String unused =
        outputs.isEmpty()
            ? "a query's options for reading are only for jobs' outputs, and it reads none; give"
                + " them to put"
            : OptionsInForce.unused(forOutputs, outputs.iterator());
    if (unused != null) {
      throw new NotATable(unused);
    }
  }

  private DescribedTable describe(String path) throws IOException, InterruptedException {
    DescribedTable known = described.get(path);
    if (known != null) {
      return known;
    }
    opened.add(path);
    if (OptionsInForce.any(forOutputs)) {
      return describe(path, _ -> false);
    }
    known = recent.get(path);
    if (known != null && (trusting || tables.isCurrent(path, known.description))) {
      described.put(path, known);
      return known;
    }
    recent.forget(path);
    known = describe(path, _ -> false);
    if (!known.description.surveyed()) {
      recent.put(path, known);
    }
    return known;
  }

  private DescribedTable describe(String path, Predicate<NamedFile> wanted)
      throws IOException, InterruptedException {
    TableDescription description = tables.outline(path, forOutputs, wanted, watcher);
    TableSchema schema = description.table();
    QueryTable table = QueryTables.of(path, schema);
    if (OptionsInForce.any(forOutputs)) {
      table = table.toBuilder().setForOutputs(forOutputs).build();
    }
    var found =
        new DescribedTable(
            description,
            new TableOutline(
                Stream.concat(description.files().stream(), description.sideFiles().stream())
                    .toList(),
                schema),
            table);
    DescribedTable earlier = described.put(path, found);
    if (earlier != null && earlier.description.version() != description.version()) {
      throw Tables.changed(path);
    }
    return found;
  }

  /** A stored answer's text that is all NULL must not make text of another table's numbers. */
  private void findEmptyTexts(Queries.Statement statement, List<String> paths)
      throws IOException, InterruptedException {
    List<NamedFile> files = new ArrayList<>();
    for (String path : paths) {
      files.addAll(describe(path).description.files());
    }
    Predicate<NamedFile> namesakes = OddAnswers.amongUnited(files).and(_ -> paths.size() > 1);
    for (String path : pathsWith(namesakes, paths)) {
      var _ = describe(path, namesakes);
    }
    // Reading every answer would double the work of each night's UNION, so the planner is asked.
    Predicate<NamedFile> texts = OddAnswers.withText(files);
    Set<String> unread = pathsWith(texts.and(namesakes.negate()), paths);
    if (!unread.isEmpty()
        && planner.dependsOnEmptyTexts(
            statement.text(), statement.parameters(), path -> known(path).table, unread)) {
      for (String path : unread) {
        var _ = describe(path, texts);
      }
    }
  }

  private Set<String> pathsWith(Predicate<NamedFile> wanted, List<String> paths) {
    return paths.stream()
        .filter(path -> known(path).description.files().stream().anyMatch(wanted))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private DescribedTable known(String path) {
    return requireNonNull(described.get(path));
  }
}
