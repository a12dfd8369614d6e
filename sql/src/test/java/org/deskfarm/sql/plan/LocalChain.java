package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;

/**
 * Runs a query's jobs in one database, and takes each liberty that {@code SqlProgram} gives the
 * runtime: rows are dealt out among tasks, a task with no rows doesn't run, and stages commit in
 * any order.
 */
final class LocalChain {
  private static final int TASKS = 3;

  private final JdbcDatabase database;
  private final QueryPlan plan;
  final List<SqlProgram> jobs = new ArrayList<>();

  /** The rows that each run of a reduce was sent. */
  final List<Long> reduceRows = new ArrayList<>();

  LocalChain(JdbcDatabase database, QueryPlan plan) {
    this.database = database;
    this.plan = plan;
  }

  JdbcDatabase.Answer run() {
    var random = new Random(plan.getNodesCount());
    Map<Integer, StageSize> committed = new HashMap<>();
    List<QueryStage> started = new ArrayList<>();
    database.run("BEGIN");
    try {
      while (true) {
        List<QueryStage> ready = Cutter.ready(plan, committed);
        assertThat(ready.containsAll(started)).as("started stages stay as they were").isTrue();
        started = new ArrayList<>(ready);
        QueryStage stage = started.remove(random.nextInt(started.size()));
        committed.put(stage.getNumber(), job(stage));
        if (stage.getProgram().getAnswer()) {
          assertThat(Cutter.ready(plan, committed)).isEmpty();
          return database.answer("FROM stage" + stage.getNumber() + " ORDER BY rowid");
        }
      }
    } finally {
      database.run("ROLLBACK");
    }
  }

  private StageSize job(QueryStage stage) {
    SqlProgram program = stage.getProgram();
    jobs.add(program);
    String output = "stage" + stage.getNumber();
    SqlFragment last = program.hasReduce() ? program.getReduce() : program.getMaps(0);
    create(output, last, "");
    for (int place = 0; place < program.getMapsCount(); place++) {
      if (program.hasReduce()) {
        create(output + "_" + place, program.getMaps(place), ", route UBIGINT NOT NULL");
      }
      map(program.getMaps(place), program.hasReduce() ? output + "_" + place : output);
    }
    if (program.hasReduce()) {
      reduce(program, output);
    }
    long rows = database.number("SELECT count(*) FROM " + output);
    return StageSize.newBuilder()
        .setRows(rows)
        .setBytes(rows * Long.BYTES * last.getColumnsCount())
        .build();
  }

  private void map(SqlFragment map, String into) {
    List<SqlSource> shared =
        map.getSourcesList().stream().filter(each -> !each.getBroadcast()).toList();
    assertThat(shared).hasSizeLessThan(2).noneMatch(SqlSource::hasExchange);
    long tasks =
        shared.isEmpty()
            ? 1
            : Math.min(
                TASKS, database.number("SELECT count(*) FROM " + table(shared.getFirst(), into)));
    for (long task = tasks - 1; task >= 0; task--) {
      task(map, "rowid % " + tasks + " = " + task, into);
    }
  }

  private void reduce(SqlProgram program, String into) {
    assertThat(program.getReduce().getSourcesList())
        .allMatch(each -> each.getBroadcast() != each.hasExchange());
    String partition = program.getPartitions() == 0 ? "hash(route) % " + TASKS : "route";
    Map<Long, Long> sizes = new TreeMap<>();
    IntStream.range(0, program.getPartitions()).forEach(each -> sizes.put((long) each, 0L));
    String sent =
        IntStream.range(0, program.getMapsCount())
            .mapToObj(map -> "SELECT route FROM " + into + "_" + map)
            .collect(joining(" UNION ALL "));
    database
        .run("SELECT " + partition + ", count(*) FROM (" + sent + ") GROUP BY 1")
        .forEach(row -> sizes.put(Long.valueOf(row.get(0)), Long.valueOf(row.get(1))));
    assertThat(program.getPartitions()).isIn(0, sizes.size());
    sizes.keySet().forEach(each -> task(program.getReduce(), partition + " = " + each, into));
    reduceRows.addAll(sizes.values());
  }

  private void task(SqlFragment fragment, String share, String into) {
    String select = fragment.getSelect();
    for (int place = 0; place < fragment.getSourcesCount(); place++) {
      SqlSource source = fragment.getSources(place);
      String columns =
          IntStream.range(0, source.getColumnsCount())
              .mapToObj(
                  at ->
                      source.hasTable()
                          ? SqlText.identifier(source.getColumns(at).getName())
                          : "k" + at)
              .collect(joining(", "));
      String call = "source(" + place + ")";
      assertThat(select).containsOnlyOnce(call);
      select =
          select.replace(
              call,
              "(SELECT %s FROM %s WHERE %s)"
                  .formatted(columns, table(source, into), source.getBroadcast() ? "true" : share));
    }
    if (share.endsWith("= 0")) {
      // An INSERT would convert a wrong type, where the runtime would misread it.
      assertThat(types(select)).as(select).isEqualTo(types("FROM " + into));
    }
    database.run("INSERT INTO " + into + " SELECT * FROM (" + select + ")");
  }

  private List<String> types(String select) {
    return database.run("DESCRIBE " + select).stream().map(row -> row.get(1)).toList();
  }

  private String table(SqlSource source, String output) {
    return switch (source.getOriginCase()) {
      case TABLE -> SqlText.identifier(plan.getTables(source.getTable()).getPath());
      case STAGE -> "stage" + source.getStage();
      default -> output + "_" + source.getExchange();
    };
  }

  private void create(String table, SqlFragment fragment, String more) {
    database.run(
        IntStream.range(0, fragment.getColumnsCount())
            .mapToObj(at -> "k" + at + " " + SqlTypes.spell(fragment.getColumns(at).getType()))
            .collect(joining(", ", "CREATE TABLE " + table + " (", more + ")")));
  }
}
