package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.ViewFound;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.leader.PendingOutputs;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.change.ChangeQuery;
import org.deskfarm.sql.change.ChangedTable;
import org.deskfarm.sql.change.Definitions;
import org.deskfarm.sql.change.ErasedKeys;
import org.deskfarm.sql.change.Insertion;
import org.deskfarm.sql.change.Loading;
import org.deskfarm.sql.change.RowChanges;
import org.deskfarm.sql.change.StatementReader;
import org.deskfarm.sql.change.TableStatement;
import org.deskfarm.sql.plan.HiddenColumns;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.jspecify.annotations.Nullable;

/** One try at planning a change to a declared table. It sees each table once. */
final class ChangeDraft {
  /** Rewriting vectors of so small a part of a task's worth costs less than choosing among them. */
  private static final int SLIGHT_PART = 64;

  private final Queries queries;
  private final QueryPlanner planner;
  private final QueryDrafter drafter;
  private final Queries.Statement statement;
  private final SubmitJob job;
  private final Jobs.Watcher watcher;
  private final Map<String, QueryPlan> sources = new HashMap<>();

  ChangeDraft(
      Queries queries,
      QueryPlanner planner,
      Queries.Statement statement,
      SubmitJob job,
      Jobs.Watcher watcher) {
    this.queries = queries;
    this.planner = planner;
    this.statement = statement;
    this.job = job;
    this.watcher = watcher;
    drafter = queries.drafter(planner, job, watcher);
  }

  SubmitJob create(TableStatement.Create create, Names names)
      throws IOException, InterruptedException {
    String rows = Definitions.firstRows(create);
    var table = new ChangedTable(create.path(), Definitions.of(create, source(rows)));
    var change = TableChange.newBuilder();
    ErasedKeys erased = ErasedKeys.NONE;
    StoredTable old = create.replaces() ? replaced(create.path()) : null;
    if (old != null) {
      change.setLineage(old.head().getLineage());
      erased = erasedKeys(old);
      if (!erased.equals(ErasedKeys.NONE) && !old.isClusteredLike(table)) {
        TypedColumn key = old.spelled().key();
        throw new RefusedStatementException(
            "Keys have been erased from %s, so a table that replaces it needs CLUSTER BY %s, of type %s."
                .formatted(create.path(), key.getName(), SqlTypes.spell(SqlTypes.of(key))));
      }
    }
    List<QueryTable> read = source(rows).getTablesList();
    LoadLedger.inherited(names, table.definition(), old, read, declaredAmong(read))
        .ifPresent(change::setLoads);
    return submit(table, Insertion.of(rows), List.of(), erased, change)
        .setReplace(create.replaces())
        .build();
  }

  private Map<String, StoredTable> declaredAmong(List<QueryTable> tables)
      throws IOException, InterruptedException {
    Map<String, StoredTable> declared = new HashMap<>();
    for (QueryTable read : tables) {
      try {
        declared.put(read.getPath(), open(read.getPath()));
      } catch (NotATable _) {
        // It is a folder of files.
      }
    }
    return declared;
  }

  /** Null unless it is a whole table. It doesn't count as read, so its readers bind nobody. */
  private @Nullable StoredTable replaced(String path) throws IOException, InterruptedException {
    try {
      return StoredTable.of(path, queries.drafter(planner, job, watcher).filesOf(path));
    } catch (NotATable | RefusedStatementException | Refused _) {
      // The leader decides whether it may be replaced.
      return null;
    }
  }

  /** Its table has no rows, and only its columns' names count. */
  SubmitJob create(TableStatement.CreateView view) throws IOException, InterruptedException {
    if (view.query().length() > Queries.MOST_RECORDED_CHARACTERS) {
      throw new RefusedStatementException(
          "A view's query may have " + Queries.MOST_RECORDED_CHARACTERS + " characters.");
    }
    var _ = planner.paths(view.query());
    SubmitJob reading = plan(view.query(), Map.of());
    if (reading.containsRead(view.path())) {
      throw new RefusedStatementException("The view " + view.path() + " would read itself.");
    }
    return view(new ChangedTable(
            view.path(), Definitions.of(view, reading.getProgram().getQuery())))
        .setReplace(view.replaces())
        .build();
  }

  /** A change that leaves a table or a view as it is, and only spends its token. */
  SubmitJob nothing(String path) throws IOException, InterruptedException {
    try {
      Insertion none = Insertion.of("FROM " + SqlText.identifier(path) + " WHERE false");
      return change(open(path), none, TableChange.newBuilder(), _ -> false);
    } catch (ViewFound found) {
      var same = new ChangedTable(path, requireNonNull(found.definition));
      return view(same).setReplace(true).build();
    }
  }

  private SubmitJob.Builder view(ChangedTable table) throws IOException, InterruptedException {
    String none =
        "SELECT %s WHERE false"
            .formatted(
                String.join(
                    ", ", Collections.nCopies(table.definition().getColumnsCount(), "NULL")));
    return submit(table, Insertion.of(none), List.of(), ErasedKeys.NONE, TableChange.newBuilder());
  }

  /** What it has tried to read, but for its own table. */
  List<String> inputs(String table) {
    return drafter.names().stream()
        .filter(name -> !PendingOutputs.touches(name, Paths.tidy(table)))
        .toList();
  }

  TableDescription filesOf(String path) throws IOException, InterruptedException {
    return drafter.filesOf(path);
  }

  /** Gives the name under which some files of a folder have {@link Loading#PATH}. */
  String withPaths(String folder, Set<String> paths) throws IOException, InterruptedException {
    String name = folder + " (to be loaded)";
    drafter.showPaths(folder, name, Loading.PATH, file -> paths.contains(file.getPath()));
    return name;
  }

  /** Gives the name under which some text files have their values as they are written. */
  String asText(String path) throws IOException, InterruptedException {
    String name = path + " (as text)";
    drafter.showAsText(path, name);
    return name;
  }

  StoredTable open(String path) throws IOException, InterruptedException {
    return StoredTable.of(path, drafter.filesOf(path));
  }

  /**
   * @param change with whatever else the commit is to do
   * @param read the only parts that have rows which it may change
   */
  SubmitJob change(
      StoredTable stored, RowChanges rows, TableChange.Builder change, Predicate<NamedFile> read)
      throws IOException, InterruptedException {
    boolean bars = rows.bringsKeys(stored.spelled());
    return change(stored, rows, bars ? erasedKeys(stored) : ErasedKeys.NONE, change, read);
  }

  /** The same, with other keys than those that the table has noted as erased. */
  SubmitJob change(
      StoredTable stored,
      RowChanges rows,
      ErasedKeys erased,
      TableChange.Builder change,
      Predicate<NamedFile> read)
      throws IOException, InterruptedException {
    ChangedTable table = stored.spelled();
    drafter.showHidden(stored.path(), table.nameWithHidden(), false, read);
    List<ChangeQuery.Vectors> vectors =
        rows.kills() ? stored.vectors(statement.limits().getTaskBytes() / SLIGHT_PART) : List.of();
    for (ChangeQuery.Vectors folder : vectors) {
      openSideFiles(stored, folder.path());
    }
    BitSet retired = ChunkRuns.unpack(change.getRetiredList());
    retired.or(stored.goneWithVectors());
    change
        .setBaseCommit(stored.head().getCommit())
        .clearRetired()
        .addAllRetired(ChunkRuns.runs(retired));
    return submit(table, rows, vectors, erased, change).build();
  }

  ErasedKeys erasedKeys(StoredTable stored) throws IOException, InterruptedException {
    Optional<String> folder = stored.erasedKeysPath();
    if (folder.isEmpty()) {
      return ErasedKeys.NONE;
    }
    openSideFiles(stored, folder.get());
    return ErasedKeys.storedIn(folder.get());
  }

  /** Gives a table its {@link ChangedTable#nameWithDead}, for a query of just these parts. */
  void showDead(StoredTable stored, Predicate<NamedFile> read)
      throws IOException, InterruptedException {
    drafter.showHidden(stored.path(), stored.spelled().nameWithDead(), true, read);
  }

  /** Runs a query of one column, and gives its answer. */
  List<String> ask(String query) throws IOException, InterruptedException {
    return queries.values(
        drafter,
        new Queries.Statement(query, Map.of(), statement.limits()),
        job,
        watcher,
        "a query of the keys failed");
  }

  private void openSideFiles(StoredTable stored, String folder)
      throws IOException, InterruptedException {
    try {
      var _ = drafter.filesOf(folder);
    } catch (Refused refused) {
      throw refused.reason() == Refusal.Reason.NOT_FOUND ? Tables.changed(stored.path()) : refused;
    }
  }

  private SubmitJob.Builder submit(
      ChangedTable table,
      RowChanges rows,
      List<ChangeQuery.Vectors> vectors,
      ErasedKeys erased,
      TableChange.Builder change)
      throws IOException, InterruptedException {
    String select =
        ChangeQuery.of(
            table,
            rows,
            new ChangeQuery.Beside(vectors, erased, change.hasLineage()),
            query -> source(query).getNamesList());
    SubmitJob.Builder submit;
    try {
      submit = plan(select, statement.parameters()).toBuilder().setOutput(table.path());
    } catch (RefusedStatementException e) {
      String reason = String.valueOf(e.getMessage());
      throw new RefusedStatementException(
          reason.contains("the column " + HiddenColumns.GUARD)
              ? "A statement can't use all the columns of the table that it changes at once, as"
                  + " with COLUMNS(*). Name them."
              : HiddenColumns.leftOutOf(reason));
    }
    drafter.requireOptionsUsed();
    QueryPlan.Builder plan = submit.getProgramBuilder().getQueryBuilder();
    plan.setChange(change.setDefinition(table.definition()).setKills(rows.kills()))
        .setStatement(TaskException.shortened(statement.text(), Queries.MOST_RECORDED_CHARACTERS))
        .setStatementDigest(QueryPlanner.digest(statement.text()));
    requireTypes(table, plan.build());
    return submit;
  }

  /** The tasks spell whatever they are given, and readers trust the declared types. */
  private static void requireTypes(ChangedTable table, QueryPlan plan) {
    List<TypedColumn> columns = table.definition().getColumnsList();
    if (plan.getResultsCount() != ChangeColumns.of(plan.getChange()).count(plan.getChange())
        || IntStream.range(0, columns.size())
            .anyMatch(
                place ->
                    !plan.getResults(place).getType().equals(SqlTypes.of(columns.get(place))))) {
      throw new RefusedStatementException(
          "The statement's values don't fit the columns of " + table.path() + ".");
    }
  }

  private QueryPlan source(String query) throws IOException, InterruptedException {
    QueryPlan plan = sources.get(query);
    if (plan == null) {
      plan =
          plan(query, StatementReader.usedIn(query, statement.parameters()))
              .getProgram()
              .getQuery();
      sources.put(query, plan);
    }
    return plan;
  }

  private SubmitJob plan(String select, Map<String, PlanExpression> parameters)
      throws IOException, InterruptedException {
    return queries.plan(
        drafter,
        planner,
        new Queries.Statement(select, parameters, statement.limits()),
        job,
        watcher);
  }
}
