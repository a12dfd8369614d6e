package org.deskfarm.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.ViewCheck;
import org.deskfarm.query.FragmentSettings;
import org.deskfarm.query.RecursiveSteps;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.TextDatabase;
import org.deskfarm.sql.plan.OperatorReader.ReadPlan;

/** Has DuckDB parse, bind and optimise statements, in a database that can reach nothing else. */
public final class QueryPlanner implements AutoCloseable {
  public static final String TABLE_HINT =
      "A table is a path or a pattern in the store, in single quotes, as in FROM '/claims'.";

  private static final int LONGEST_STATEMENT = 4_000_000;
  private static final int LONGEST_REMEMBERED = 100_000;
  private static final long MEMORY_BYTES = 2_000_000_000;

  /**
   * Only those that a good cut needs. Some others go by the stand-ins' statistics, make operators
   * that suit only one process, or give wrong answers. See journal/sql-front-end.md.
   */
  private static final String PASSES =
      """
      expression_rewriter filter_pullup filter_pushdown cte_filter_pusher empty_result_pullup
      deliminator unnest_rewriter join_order build_side_probe_side unused_columns column_lifetime
      common_subexpressions common_aggregate distinct_aggregate_rewrite materialized_cte
      cte_inlining common_subplan reorder_filter
      """;

  private static final List<String> SETTINGS =
      List.of(

          // Without it, DuckDB 2.0.0 fails to serialise half of its optimised plans.
          "SET debug_verify_column_bindings = true",
          // A wide PIVOT would otherwise be an operator of its own, and not filtered totals.
          "SET pivot_filter_threshold = 100000");

  private final long memoryBytes;
  private TextDatabase database;
  private boolean outOfMemory;
  private Map.Entry<String, String> lastParsed = Map.entry("", "");

  /** Takes over a new database. */
  public QueryPlanner(TextDatabase database) {
    this(database, MEMORY_BYTES);
  }

  QueryPlanner(TextDatabase database, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    this.database = prepared(database);
  }

  private TextDatabase prepared(TextDatabase database) {
    FragmentSettings.withOnly(PASSES).forEach(database::run);
    SETTINGS.forEach(database::run);
    database.lockDown(memoryBytes);
    return database;
  }

  /**
   * Plans one SELECT. {@code now()} and its like become constants.
   *
   * @param parameters constants, by their names without the {@code $}
   * @param tables gives the table at a path or a pattern, or throws
   * @throws RefusedStatementException with the reason
   */
  public synchronized QueryPlan plan(
      String statement,
      Map<String, PlanExpression> parameters,
      Function<String, QueryTable> tables,
      CutLimits limits) {
    ParsedStatement parsed = parse(statement);
    return withFileNames(parsed, tables, all -> plan(statement, parsed, parameters, all, limits));
  }

  /**
   * A statement that names {@code filename} has it in each table, as in DuckDB. Where that makes a
   * column or an alias of the same name ambiguous, and DuckDB has no answer, it means that one.
   */
  private static <T> T withFileNames(
      ParsedStatement parsed,
      Function<String, QueryTable> tables,
      Function<Function<String, QueryTable>, T> work) {
    if (!FileNames.isNamedIn(parsed.tree())) {
      return work.apply(tables);
    }
    try {
      return work.apply(path -> FileNames.shown(tables.apply(path), path, parsed.tree()));
    } catch (RefusedStatementException refusal) {
      if (FileNames.isBareInSubquery(parsed.tree())) {
        throw refusal;
      }
      try {
        return work.apply(tables);
      } catch (RefusedStatementException other) {
        throw String.valueOf(other.getMessage()).startsWith("Binder Error") ? refusal : other;
      }
    }
  }

  private QueryPlan plan(
      String statement,
      ParsedStatement parsed,
      Map<String, PlanExpression> parameters,
      Function<String, QueryTable> tables,
      CutLimits limits) {
    QueryPlan.Builder plan = withTables(parsed, tables).setLimits(limits);
    plan.setStatementDigest(digest(statement));
    plan.setParametersDigest(digest(parameters));
    // It also holds the clock still, and its end drops the views.
    database.run("BEGIN");
    try {
      String written = bound(parsed, checked(parsed, parameters, plan.build()), plan);
      String cast = withCasts(written, plan);
      try {
        plan.addAllNames(names(written, cast, plan));
      } catch (RefusedStatementException e) {
        throw DoubtfulColumns.explain(e, plan.getTablesList(), statement);
      }
      String bound = MistakenConstants.hide(cast, trees(), each -> tried(each, plan));
      DoubtfulColumns.liftWhereRenamed(plan, parsed::renamedColumns);
      QueryPlan bare = plan.build();
      ReadPlan read = read(StatementText.withSharedTables(bound, parsed::readsOnce), plan);
      LeafReader.refuseUnreadable(read.plan());
      Supplier<String> labelled =
          () -> new LabelledStatement(trees(), bound, Set.of()).trial(Map.of(), Set.of());
      Supplier<ReadPlan> trial = () -> read(labelled.get(), bare.toBuilder());
      DoubtfulColumns.refuseMisuse(read, statement, trial).ifPresent(plan::setUnstorable);
      if (EmptyColumns.unites(read.plan())) {
        DoubtfulColumns.refuseMisuseOfUnited(
                read, trial, () -> EmptyColumns.unitesWithText(labelled.get(), trees()))
            .ifPresent(plan::setUnstorable);
      }
      refuseNestedRounds(plan.build());
      return DeepExpressions.inSteps(plan.build());
    } finally {
      rollBack();
    }
  }

  /** Refuses a view whose tables' columns have shifted under the names that it gives them. */
  public synchronized void check(ViewCheck view, Function<String, QueryTable> tables) {
    ParsedStatement parsed = parse(view.getQuery());
    if (parsed.spellsItsColumns()) {
      return;
    }
    List<String> names = withFileNames(parsed, tables, all -> names(parsed, all));
    for (int place = 0; place < view.getNamesCount(); place++) {
      if (place == names.size() || !names.get(place).equalsIgnoreCase(view.getNames(place))) {
        throw new RefusedStatementException(
            "The view %s expects %s as column %d of its query, which now gives %s. Make it again with CREATE OR REPLACE VIEW."
                .formatted(
                    view.getPath(), view.getNames(place), place + 1, String.join(", ", names)));
      }
    }
  }

  private List<String> names(ParsedStatement parsed, Function<String, QueryTable> tables) {
    QueryPlan.Builder plan = withTables(parsed, tables);
    database.run("BEGIN");
    try {
      String written = bound(parsed, Map.of(), plan);
      return names(written, withCasts(written, plan), plan);
    } finally {
      rollBack();
    }
  }

  /**
   * Whether it may matter to a statement that text columns of some tables have no values. It does
   * if they make text of other values, as in a UNION, or if they alone have it refused.
   *
   * @param unread the paths of those tables
   */
  public synchronized boolean dependsOnEmptyTexts(
      String statement,
      Map<String, PlanExpression> parameters,
      Function<String, QueryTable> tables,
      Set<String> unread) {
    ParsedStatement parsed = parse(statement);
    var casts = castsToText(parsed, parameters, tables);
    if (casts.filter(Map::isEmpty).isPresent()) {
      return false;
    }
    Function<String, QueryTable> emptied =
        path ->
            unread.contains(path)
                ? EmptyColumns.withoutTexts(tables.apply(path))
                : tables.apply(path);
    return !casts.equals(castsToText(parsed, parameters, emptied));
  }

  private Optional<Map<String, Integer>> castsToText(
      ParsedStatement parsed,
      Map<String, PlanExpression> parameters,
      Function<String, QueryTable> tables) {
    QueryPlan.Builder plan =
        withTables(
            parsed,
            FileNames.isNamedIn(parsed.tree())
                ? path -> FileNames.shown(tables.apply(path), path, parsed.tree())
                : tables);
    database.run("BEGIN");
    try {
      String written = bound(parsed, checked(parsed, parameters, plan.build()), plan);
      return EmptyColumns.castsToText(written, trees())
          .or(() -> EmptyColumns.castsToText(withCasts(written, plan), trees()));
    } catch (RefusedStatementException _) {
      return Optional.empty();
    } finally {
      rollBack();
    }
  }

  private static QueryPlan.Builder withTables(
      ParsedStatement parsed, Function<String, QueryTable> tables) {
    var plan = QueryPlan.newBuilder();
    parsed.paths().forEach(path -> plan.addTables(tables.apply(path).toBuilder().setPath(path)));
    return plan;
  }

  /** Sets the statement's variables and makes its views. Gives its text with those variables. */
  private String bound(
      ParsedStatement parsed, Map<String, PlanExpression> parameters, QueryPlan.Builder plan) {
    bind(parsed.parameters(), parameters);
    String written =
        FileNames.hiddenFromStars(
            parsed.withVariables(QueryParameters.listsAmong(parameters)),
            trees(),
            plan.getTablesList());
    if (LongChoices.isAnyIn(parsed.tree())) {
      written = LongChoices.inGroups(written, trees());
    }
    makeViews(written, plan);
    return written;
  }

  /** A cast column is named as the statement spells it, and any other as its table does. */
  private List<String> names(String written, String withCasts, QueryPlan.Builder plan) {
    // It may need its casts, and a DESCRIBE that fails can end the transaction.
    return names(
        written.equals(withCasts) || tried(written, plan).isPresent() ? written : withCasts);
  }

  private List<String> names(String statement) {
    return select("column_name FROM (DESCRIBE FROM query(" + SqlText.literal(statement) + "))");
  }

  /** The values as the statement is to have them, by their names in lower case. */
  private Map<String, PlanExpression> checked(
      ParsedStatement parsed, Map<String, PlanExpression> given, QueryPlan tables) {
    requireValues(parsed.parameters(), given.keySet());
    Map<String, PlanExpression> values = new HashMap<>();
    given.forEach((name, value) -> values.put(name.toLowerCase(Locale.ROOT), value));
    Map<String, PlanExpression> set = new HashMap<>();
    Function<Map<String, PlanExpression>, Optional<JsonObject>> binder =
        tried -> {
          if (set.isEmpty()) {
            var _ = bound(parsed, tried, tables.toBuilder());
            set.putAll(tried);
          }
          tried.forEach(
              (name, value) -> {
                if (!value.equals(set.put(name, value))) {
                  setVariable(name, value);
                }
              });
          String text = parsed.withVariables(QueryParameters.listsAmong(tried));
          return trees().plan(text, false).map(plan -> ParameterTrials.markWritten(plan, text));
        };
    Map<String, Integer> places = parsed.parameterPlaces();
    Map<String, PlanExpression> settled = UntypedParameters.settle(values, places, binder);
    RoundedParameters.refuse(settled, places, binder);
    return settled;
  }

  /** Also notes in the plan, which has its tables, the results whose types are guessed. */
  private String withCasts(String statement, QueryPlan.Builder plan) {
    GuessedDecimals.Rewritten rewritten =
        GuessedDecimals.rewrite(
            statement,
            trees(),
            plan.getTablesList(),
            this::makeViews,
            trial -> read(trial, plan.clone()).plan());
    plan.addAllGuessedResults(rewritten.guessedResults());
    return rewritten.statement();
  }

  private SyntaxTrees trees() {
    return new SyntaxTrees(this::evaluate);
  }

  /** Also notes in the plan how the views show its tables' empty columns. */
  private void makeViews(String statement, QueryPlan.Builder plan) {
    new EmptyColumns(
            statement,
            trees(),
            plan.build().getTablesList(),
            tables -> makeViews(plan.clearTables().addAllTables(tables).getTablesList()),
            each -> tried(each, plan))
        .makeViews();
  }

  private void makeViews(List<QueryTable> tables) {
    for (int place = 0; place < tables.size(); place++) {
      run(LeafReader.standIn(tables.get(place), place));
    }
  }

  private Optional<QueryPlan> tried(String statement, QueryPlan.Builder plan) {
    try {
      return Optional.of(read(statement, plan.clone()).plan());
    } catch (RefusedStatementException _) {
      return Optional.empty();
    }
  }

  /** Adds the statement's nodes to the plan. */
  private ReadPlan read(String statement, QueryPlan.Builder plan) {
    return OperatorReader.read(trees().serialisedPlan(statement, true), plan);
  }

  /** As a plan has it. */
  public static ByteString digest(Map<String, PlanExpression> parameters) {
    return digest(QueryParameters.print(parameters));
  }

  /** As a plan has it. */
  public static ByteString digest(String text) {
    return ByteString.copyFrom(Digests.sha256().digest(text.getBytes(UTF_8)));
  }

  /** Gives the one column of a query's answer. */
  public interface ValueFinder {
    List<String> ask(String statement, Map<String, PlanExpression> parameters)
        throws IOException, InterruptedException;
  }

  /** The same statement, in which each PIVOT lists its values. Only such a one can be planned. */
  public String withPivotValues(
      String statement, Map<String, PlanExpression> parameters, ValueFinder finder)
      throws IOException, InterruptedException {
    String listed = statement;
    for (var open = openPivot(listed); open.isPresent(); open = openPivot(listed)) {
      List<String> used = parse(open.get().values()).parameters();
      Map<String, PlanExpression> own = new HashMap<>(parameters);
      own.keySet().removeIf(name -> !used.contains(name.toLowerCase(Locale.ROOT)));
      listed = open.get().listing(finder.ask(open.get().values(), own));
    }
    return listed;
  }

  /** For a query that a task is to plan later. Its PIVOTs must list their values. */
  public synchronized QueryPlan.Builder unplanned(
      String statement, Map<String, PlanExpression> parameters) {
    ParsedStatement parsed = parse(statement);
    requireValues(parsed.parameters(), parameters.keySet());
    QueryPlan.Builder plan = withTables(parsed, _ -> QueryTable.getDefaultInstance());
    plan.getUnplannedBuilder().setStatement(statement).putAllParameters(parameters);
    return plan.setStatementDigest(digest(statement));
  }

  public boolean hasOpenPivot(String statement) {
    return openPivot(statement).isPresent();
  }

  private Optional<OpenPivot> openPivot(String statement) {
    try {
      if (statement.toLowerCase(Locale.ROOT).contains("pivot")) {
        var _ = parse(statement);
      }
      return Optional.empty();
    } catch (RefusedStatementException refusal) {
      // DuckDB also objects to parameters in such a PIVOT, which are no trouble here.
      String reason = String.valueOf(refusal.getMessage());
      return reason.equals(PlanJson.ONLY_SELECT) || reason.startsWith("PIVOT statements")
          ? OpenPivot.find(
              StatementText.withNumberedParameters(StatementText.withPlainSpaces(statement)))
          : Optional.empty();
    }
  }

  private static void refuseNestedRounds(QueryPlan plan) {
    try {
      var _ = new RecursiveSteps(plan);
    } catch (IllegalArgumentException e) {
      throw new RefusedStatementException(String.valueOf(e.getMessage()));
    }
  }

  private void rollBack() {
    try {
      database.run("ROLLBACK");
    } catch (IllegalArgumentException invalidated) {
      // After an internal error, DuckDB's database takes no more statements.
      database.close();
      database = prepared(database.another());
    }
  }

  /** Refuses a statement of any kind that DuckDB can't parse. */
  public void checkSyntax(String statement) {
    try {
      var _ = parse(statement);
    } catch (RefusedStatementException refusal) {
      String reason = String.valueOf(refusal.getMessage());
      if (!reason.equals(PlanJson.ONLY_SELECT) && !reason.startsWith("PIVOT statements")) {
        throw refusal;
      }
    }
  }

  /** Those of the plan's tables, in their order. */
  public synchronized List<String> paths(String statement) {
    return parse(statement).paths();
  }

  @Override
  public synchronized void close() {
    database.close();
  }

  private synchronized ParsedStatement parse(String statement) {
    if (statement.length() > LONGEST_STATEMENT) {
      throw new RefusedStatementException(
          "A statement may have four million characters at most. Put a long list in a table.");
    }
    if (statement.indexOf(0) >= 0) {
      throw new RefusedStatementException(
          "The statement holds a zero byte. If it is from a file, save that as UTF-8.");
    }
    String spaced = StatementText.withPlainSpaces(statement);
    return new ParsedStatement(spaced, evaluate(SyntaxTrees.parsing(spaced)));
  }

  private void bind(List<String> wanted, Map<String, PlanExpression> given) {
    requireValues(wanted, given.keySet());
    given.forEach((written, value) -> setVariable(written.toLowerCase(Locale.ROOT), value));
  }

  private static void requireValues(List<String> wanted, Set<String> given) {
    List<String> missing = new ArrayList<>(wanted);
    given.forEach(
        written -> {
          String name = written.toLowerCase(Locale.ROOT);
          if (!missing.remove(name)) {
            throw new RefusedStatementException(
                wanted.contains(name)
                    ? "$" + name + " has two values."
                    : "The statement has no $" + written + ".");
          }
        });
    if (!missing.isEmpty()) {
      throw new RefusedStatementException("$" + missing.getFirst() + " has no value.");
    }
  }

  private void setVariable(String name, PlanExpression value) {
    run("SET VARIABLE " + SqlText.identifier(name) + " = " + QueryParameters.print(value));
  }

  /** A statement is parsed several times in a row, and its tree depends on nothing else. */
  private String evaluate(String value) {
    if (!value.startsWith(SyntaxTrees.PARSER) || value.length() > LONGEST_REMEMBERED) {
      return select(value).getFirst();
    }
    if (!value.equals(lastParsed.getKey())) {
      lastParsed = Map.entry(value, select(value).getFirst());
    }
    return lastParsed.getValue();
  }

  private List<String> select(String column) {
    return run("SELECT " + column).stream().map(List::getFirst).toList();
  }

  private List<List<String>> run(String statement) {
    try {
      return database.run(statement);
    } catch (IllegalArgumentException e) {
      // The line that DuckDB quotes is of the planner's own statement.
      String message = TextDatabase.withoutStatement(String.valueOf(e.getMessage()));
      // A trial that runs out of memory is passed over, but has ended the transaction.
      outOfMemory =
          message.startsWith("Out of Memory")
              || (outOfMemory && message.contains("transaction is aborted"));
      if (outOfMemory) {
        throw new RefusedStatementException(
            "The statement's constants are too large to plan. Put a long list in a table, and write"
                + " FROM range(N) for a long series.");
      }
      boolean noTable =
          message.contains("Table with name") || message.startsWith("Permission Error");
      throw new RefusedStatementException(
          noTable ? message.lines().findFirst().orElseThrow() + "\n" + TABLE_HINT : message);
    }
  }
}
