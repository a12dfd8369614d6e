package org.deskfarm.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.query.FragmentSettings;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;

/** The same tables twice: one copy for plain DuckDB, and one for a chain of jobs. */
final class Twins implements AutoCloseable {
  enum Limits {
    /** Nothing is small, unless it is empty. */
    SHUFFLED(0, 1000, 0),
    BROADCAST(Long.MAX_VALUE, 1000, 0),
    /** Some sides are broadcast and some shuffled, and some parts run in one task. */
    MIXED(6000, 12_000, 6000),
    ONE_TASK(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    final CutLimits limits;

    Limits(long broadcast, long task, long table) {
      limits =
          CutLimits.newBuilder()
              .setBroadcastBytes(broadcast)
              .setTaskBytes(task)
              .setSmallTableBytes(table)
              .build();
    }
  }

  private static final double TOLERANCE = 1e-12;
  private static final Pattern ENDS_WITH_ORDER = Pattern.compile("(?i)order\\s+by[^)]*$");

  private final JdbcDatabase plain = new JdbcDatabase();
  private final JdbcDatabase tasks = new JdbcDatabase();
  private final QueryPlanner planner = new QueryPlanner(new JdbcDatabase());
  private final Map<String, QueryTable> tables = new HashMap<>();

  Twins() {
    plain.run("SET TimeZone = 'UTC'");
    tasks.run("SET TimeZone = 'Asia/Tokyo'");
    FragmentSettings.STATEMENTS.forEach(tasks::run);
  }

  Twins with(String path, String select) {
    String name = SqlText.identifier(path);
    Stream.of(plain, tasks).forEach(each -> each.run("CREATE TABLE " + name + " AS " + select));
    var table = QueryTable.newBuilder().setRows(plain.number("SELECT count(*) FROM " + name));
    for (List<String> column : plain.run("DESCRIBE " + name)) {
      table
          .addColumnsBuilder()
          .setName(column.get(0))
          .setType(SqlTypes.of(ColumnTypes.parse("x " + column.get(1)).getFirst()));
    }
    tables.put(path, table.build());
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
    return new LocalChain(tasks, plan);
  }

  void assertEqual(String statement) {
    assertEqual(statement, List.of(Limits.values()));
  }

  LocalChain assertEqual(String statement, Limits limits) {
    return assertEqual(statement, List.of(limits)).getFirst();
  }

  List<LocalChain> assertEqual(String statement, List<Limits> settings) {
    JdbcDatabase.Answer expected = plain.answer(statement);
    List<LocalChain> chains = new ArrayList<>();
    for (Limits limits : settings) {
      String label = limits + ": " + statement;
      try {
        QueryPlan plan = plan(statement, Map.of(), limits);
        chains.add(chain(plan));
        JdbcDatabase.Answer actual = chains.getLast().run();
        assertThat(actual.types()).as(label).isEqualTo(expected.types());
        assertRows(label, sorted(actual.rows()), sorted(expected.rows()));
        if (plan.getOrderCount() > 0 || ENDS_WITH_ORDER.matcher(statement).find()) {
          assertRows(
              "the order, " + label,
              sortKeys(plan, actual.rows()),
              sortKeys(plan, expected.rows()));
        }
      } catch (IllegalArgumentException e) {
        throw new AssertionError(label + "\n" + e.getMessage(), e);
      }
    }
    return chains;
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
