package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.FragmentRunner;
import org.deskfarm.sql.run.TestLibrary;

/** The same tables twice: one copy for plain DuckDB, and one for a chain of jobs. */
final class Twins implements AutoCloseable {
  enum Limits {
    /** Nothing is small, unless it is empty. */
    SHUFFLED(0, 1000, 0),
    BROADCAST(Long.MAX_VALUE, 1000, 0),
    /** Some sides are broadcast and some shuffled, and some parts run in one task. */
    MIXED(6000, 12_000, 6000),
    ONE_TASK(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE),
    STEPWISE(0, 4000, 0),
    /** Stepwise, with small sides broadcast. */
    STEPWISE_MIXED(6000, 12_000, 0),
    /** For tables that the first two would cut into thousands of tasks. */
    COARSELY_SHUFFLED(0, 100_000, 0),
    COARSELY_BROADCAST(Long.MAX_VALUE, 100_000, 0),
    COARSELY_STEPWISE(100_000, 100_000, 0),
    /** What a query gets with 32 MB. */
    LITTLE_MEMORY(1_000_000, 500_000, 125_000);

    static final List<Limits> FINE = List.of(SHUFFLED, BROADCAST, MIXED, ONE_TASK, STEPWISE);

    final CutLimits limits;

    Limits(long broadcast, long task, long table) {
      limits =
          CutLimits.newBuilder()
              .setBroadcastBytes(broadcast)
              .setTaskBytes(task)
              .setSmallTableBytes(table)
              .setStepwise(name().contains("STEPWISE"))
              .build();
    }
  }

  private static final double TOLERANCE = 1e-12;
  private static final Pattern ENDS_WITH_ORDER = Pattern.compile("(?i)order\\s+by[^)]*$");

  private final JdbcDatabase plain = new JdbcDatabase();
  private final FragmentRunner tasks;
  private final Map<String, DealtRows> rows = new HashMap<>();
  private final QueryPlanner planner = new QueryPlanner(new DuckDbDatabase(TestLibrary.DUCKDB));
  private final Map<String, QueryTable> tables = new HashMap<>();

  Twins() {
    this(2_000_000_000);
  }

  Twins(long databaseBytes) {
    tasks = new FragmentRunner(TestLibrary.DUCKDB, databaseBytes);
    plain.run("SET TimeZone = 'UTC'");
  }

  Twins with(String path, String select) {
    return with(path, select, false);
  }

  /**
   * @param guessed the planner takes the table's decimals for those of a CSV file
   */
  Twins with(String path, String select, boolean guessed) {
    String name = SqlText.identifier(path);
    plain.run("CREATE TABLE " + name + " AS " + select);
    var table = QueryTable.newBuilder().setRows(plain.number("SELECT count(*) FROM " + name));
    for (List<String> column : plain.run("DESCRIBE " + name)) {
      table
          .addColumnsBuilder()
          .setName(column.get(0))
          .setGuessed(guessed && column.get(1).startsWith("DECIMAL"))
          .setType(SqlTypes.of(ColumnTypes.parse("x " + column.get(1)).getFirst()));
    }
    tables.put(path, table.build());
    rows.put(path, new DealtRows(table.getColumnsList()));
    try (var maker = new DuckDbDatabase(TestLibrary.DUCKDB)) {
      maker.select(select, table.getColumnsList(), rows.get(path)::add);
    }
    return this;
  }

  @Override
  public void close() {
    planner.close();
    tasks.close();
    plain.close();
  }

  JdbcDatabase plain() {
    return plain;
  }

  QueryPlan plan(String statement, Map<String, PlanExpression> parameters, Limits limits) {
    try {
      return QueryPlan.parseFrom(
          planner.plan(statement, parameters, tables::get, limits.limits).toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  LocalChain chain(QueryPlan plan) {
    return new LocalChain(tasks, plan, rows);
  }

  void assertEqual(String statement) {
    assertEqual(statement, Limits.FINE);
  }

  LocalChain assertEqual(String statement, Limits limits) {
    return assertEqual(statement, List.of(limits)).getFirst();
  }

  List<LocalChain> assertEqual(String statement, List<Limits> settings) {
    return assertEqual(statement, Map.of(), settings);
  }

  /** Plain DuckDB has the numbers written in the places of their parameters. */
  List<LocalChain> assertEqual(
      String statement, Map<String, String> numbers, List<Limits> settings) {
    String listed = withPivotValues(statement, settings.getFirst());
    String reference = statement;
    Map<String, PlanExpression> parameters = new HashMap<>();
    for (var number : numbers.entrySet()) {
      reference = reference.replace("$" + number.getKey(), number.getValue());
      parameters.put(number.getKey(), QueryParameters.typed(number.getValue()));
    }
    if (!listed.equals(statement)) {
      plain.run("CREATE OR REPLACE TABLE pivoted AS " + statement);
      reference = "FROM pivoted";
      assertThat(plan(listed, Map.of(), settings.getFirst()).getNamesList())
          .isEqualTo(plain.run("DESCRIBE pivoted").stream().map(List::getFirst).toList());
    }
    List<String> types = types(reference);
    List<List<Object>> expected =
        values(
            types,
            plain.run("SELECT COLUMNS(*)::VARCHAR FROM query(" + SqlText.literal(reference) + ")"));
    QueryPlan plan = plan(listed, parameters, settings.getFirst());
    String declared =
        plan.getResultsList().stream()
            .map(each -> "NULL::" + SqlTypes.spell(each.getType()))
            .collect(joining(", "));
    assertThat(types("SELECT " + declared)).as(statement).isEqualTo(types);
    assertThat(planner.plan(listed, parameters, this::asFromCsv, plan.getLimits()).getNamesList())
        .as("the names if the types were guessed")
        .isEqualTo(plan.getNamesList());
    List<LocalChain> chains = new ArrayList<>();
    for (Limits limits : settings) {
      String label = limits + ": " + statement;
      chains.add(chain(plan.toBuilder().setLimits(limits.limits).build()));
      List<List<Object>> actual = values(types, chains.getLast().run());
      assertRows(label, sorted(actual), sorted(expected));
      if (plan.getOrderCount() > 0 || ENDS_WITH_ORDER.matcher(statement).find()) {
        assertRows("the order, " + label, sortKeys(plan, actual), sortKeys(plan, expected));
      }
    }
    return chains;
  }

  private QueryTable asFromCsv(String path) {
    QueryTable.Builder table = tables.get(path).toBuilder();
    table.getColumnsBuilderList().forEach(each -> each.setGuessed(each.getType().getScale() > 0));
    return table.build();
  }

  private String withPivotValues(String statement, Limits limits) {
    try {
      return planner.withPivotValues(
          statement,
          Map.of(),
          (values, none) ->
              chain(plan(values, none, limits)).run().stream().map(List::getFirst).toList());
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private List<String> types(String statement) {
    return plain.run("DESCRIBE " + statement).stream()
        .map(row -> row.get(1).replace("\"NULL\"", "INTEGER"))
        .toList();
  }

  /** Doubles are compared as numbers, and all else as text. */
  private static List<List<Object>> values(List<String> types, List<List<String>> rows) {
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .<Object>mapToObj(
                        at ->
                            types.get(at).equals("DOUBLE")
                                    && String.valueOf(row.get(at)).matches("-?\\d.*")
                                ? Double.valueOf(row.get(at))
                                : row.get(at))
                    .toList())
        .toList();
  }

  /** Rows that tie may come in any order. If the keys aren't in the answer, none may tie. */
  private static List<List<Object>> sortKeys(QueryPlan plan, List<List<Object>> rows) {
    List<PlanExpression> results = PlanDraft.valuesOf(plan.getResultsList());
    List<Integer> places =
        plan.getOrderList().stream().map(key -> results.indexOf(key.getValue())).toList();
    return places.isEmpty() || places.contains(-1)
        ? rows
        : rows.stream().map(row -> places.stream().map(row::get).toList()).toList();
  }

  private static List<List<Object>> sorted(List<List<Object>> rows) {
    return rows.stream()
        .map(
            row ->
                Map.entry(
                    row.stream()
                        .map(
                            cell ->
                                cell instanceof Double real
                                    ? (Object) (real.floatValue() + 0f)
                                    : cell)
                        .toList()
                        .toString(),
                    row))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  private static void assertRows(
      String label, List<List<Object>> actual, List<List<Object>> expected) {
    assertThat(actual.size()).as("rows of %s", label).isEqualTo(expected.size());
    for (int at = 0; at < actual.size(); at++) {
      List<Object> row = actual.get(at);
      List<Object> wanted = expected.get(at);
      if (!IntStream.range(0, row.size())
          .allMatch(column -> agree(row.get(column), wanted.get(column)))) {
        throw new AssertionError("%s%ngave %s for %s".formatted(label, row, wanted));
      }
    }
  }

  private static boolean agree(Object actual, Object expected) {
    return Objects.equals(actual, expected)
        || (actual instanceof Double one
            && expected instanceof Double other
            && Double.isFinite(other)
            && Math.abs(one - other) <= TOLERANCE * Math.abs(other));
  }
}
