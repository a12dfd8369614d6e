package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.StageSize;

/** Moves rows between fragments: by an exchange within a job, or by ending the job. */
final class StageChain {
  /** The cut of a node can't go on until a stage has committed. */
  static final class UncommittedException extends Exception {
    UncommittedException() {
      super(null, null, false, false);
    }
  }

  private static final int HASHED = 0;

  /** Past any {@link PlanColumns#temporary}. */
  private static final int FIRST_COLUMN = 100_000;

  /** What a join's hash table adds to a row. Every task builds a broadcast's anew. */
  private static final int JOINED_ROW_BYTES = 24;

  /**
   * Up to so many tasks' worth, storing rows once more costs less than a needless shuffle would.
   */
  private static final int FEW_TASKS = 32;

  private final QueryPlan plan;
  private final Map<Integer, StageSize> committed;
  private final List<QueryStage> ready = new ArrayList<>();
  private int nextNumber;
  private int nextColumn;
  private boolean inRounds;

  StageChain(QueryPlan plan, Map<Integer, StageSize> committed) {
    this.plan = plan;
    this.committed = committed;
  }

  CutLimits limits() {
    return plan.getLimits();
  }

  /** As in {@code CutLimits}. The rounds of a recursion stay in their task all the same. */
  boolean stepwise() {
    return limits().getStepwise() && !inRounds;
  }

  QueryTable table(SqlSource source) {
    return plan.getTables(source.getTable());
  }

  boolean changesTable() {
    return plan.hasChange();
  }

  List<QueryStage> ready() {
    return List.copyOf(ready);
  }

  /** Each node numbers its own stages, so no number depends on how far other nodes have come. */
  void enter(int node, boolean repeats) {
    inRounds = repeats;
    nextNumber = node;
    nextColumn = FIRST_COLUMN;
  }

  /** A new one, which lasts until the next node. */
  PlanColumn column(SqlType type) {
    return PlanColumn.newBuilder().setId(-nextColumn++).setType(type).build();
  }

  PlanColumn column(SqlType.Kind kind) {
    return column(SqlTypes.of(kind));
  }

  NamedCall named(PlanExpression call) {
    return new NamedCall(column(call.getType()), call);
  }

  /** Adds it to these calls, unless they have it. */
  NamedCall named(List<NamedCall> calls, PlanExpression call) {
    for (NamedCall each : calls) {
      if (each.call().equals(call)) {
        return each;
      }
    }
    calls.add(named(call));
    return calls.getLast();
  }

  /** Brings rows together that agree in the keys, unless they are so already. */
  Relation group(Relation rows, List<PlanColumn> keys) throws UncommittedException {
    if (rows.partitioning().groups(keys)) {
      return rows;
    }
    Relation mapped =
        stepwise() && !keys.isEmpty() ? measure(rows) : inMaps(List.of(rows)).getFirst();
    if (mapped.isSingle()) {
      return mapped;
    }
    return keys.isEmpty() ? route(mapped, mapped.columns(), "0", 1) : shuffle(mapped, keys);
  }

  /**
   * As {@link #group}, for rows that may prove far fewer than their source. They are then left to
   * one task, which also does all that follows.
   */
  Relation groupFew(Relation rows, List<PlanColumn> keys) throws UncommittedException {
    boolean worthMeasuring =
        !keys.isEmpty()
            && !rows.partitioning().groups(keys)
            && sharedBytes(rows) / FEW_TASKS < limits().getTaskBytes();
    return group(worthMeasuring ? measure(rows) : rows, keys);
  }

  /** The rows in maps, in which they can be sampled if they may be many. */
  Relation sized(Relation rows) throws UncommittedException {
    if (stepwise()) {
      return measure(rows);
    }
    Relation mapped = inMaps(List.of(rows)).getFirst();
    long tasks = sharedBytes(mapped) / limits().getTaskBytes();
    return tasks >= HotKeys.LEAST_TASKS && (!mapped.isRepeatable() || tasks < FEW_TASKS)
        ? measure(mapped)
        : mapped;
  }

  /** The rows in maps, so that a step that holds them shares its tasks with no step before it. */
  Relation apart(Relation rows) throws UncommittedException {
    return stepwise() && (rows.isReduce() || rows.isSingle()) ? store(rows) : rows;
  }

  /**
   * Stores the rows with a column that tells equal ones apart, so that their hashes spread them.
   */
  Relation salted(Relation rows) throws UncommittedException {
    return store(
        rows.select(
            rows.columns(),
            List.of(column(SqlType.Kind.BIGINT)),
            List.of("row_number() OVER ()"),
            ""));
  }

  /** About how much its maps read between them, broadcasts aside. */
  long sharedBytes(Relation rows) {
    return rows.storedSources()
        .filter(source -> !source.getBroadcast())
        .mapToLong(
            source ->
                source.hasTable()
                    ? LeafRelations.readBytes(plan.getTables(source.getTable()), source)
                    : requireNonNull(committed.get(source.getStage())).getBytes())
        .sum();
  }

  Relation gather(Relation rows) throws UncommittedException {
    return group(rows, List.of());
  }

  /** Relations that are shuffled by keys of the same types lie alike. */
  Relation shuffle(Relation rows, List<PlanColumn> keys) throws UncommittedException {
    // DuckDB's own hash agrees with its equality, as on -0.0, or on a month and 30 days.
    String hash = "hash(" + ExpressionPrinter.names(keys) + ")";
    return route(inMaps(List.of(rows)).getFirst(), rows.columns(), hash, HASHED, keys)
        .lying(Partitioning.hashed(keys));
  }

  /** Sends some columns of maps' rows through their job's exchange. */
  static Relation route(Relation maps, List<PlanColumn> sent, String route, int partitions) {
    return route(maps, sent, route, partitions, List.of());
  }

  private static Relation route(
      Relation maps, List<PlanColumn> sent, String route, int partitions, List<PlanColumn> keys) {
    String items =
        (sent.isEmpty() ? "true" : ExpressionPrinter.names(sent))
            + ", CAST("
            + route
            + " AS UBIGINT)";
    List<SqlColumn> described = PlanColumns.described(sent);
    List<Integer> places = keys.stream().mapToInt(PlanColumns.places(sent)).boxed().toList();
    List<SelectText> arrivals =
        maps.branches().stream()
            .map(
                map ->
                    new FragmentInput.Exchanged(
                        map.select(items, ""), described, partitions, places, false))
            .map(input -> SelectText.reading(input, sent))
            .toList();
    return new Relation(
        arrivals.size() == 1 ? arrivals : List.of(SelectText.joined(arrivals, "UNION ALL")),
        sent,
        partitions == 1 ? Partitioning.SINGLE : Partitioning.ANYWHERE,
        null);
  }

  /** A job has one exchange, so a reduce's rows are stored before they are sent on. */
  List<Relation> inMaps(List<Relation> relations) throws UncommittedException {
    List<Relation> mapped = new ArrayList<>();
    for (Relation each : relations) {
      (each.isReduce() ? stored(each) : Optional.of(each)).ifPresent(mapped::add);
    }
    if (mapped.size() < relations.size()) {
      throw new UncommittedException();
    }
    return mapped;
  }

  Relation measure(Relation rows) throws UncommittedException {
    return rows.isMeasured() && !(stepwise() && requireNonNull(rows.ceiling()).guessed())
        ? rows
        : store(rows);
  }

  Relation store(Relation rows) throws UncommittedException {
    return stored(rows).orElseThrow(UncommittedException::new);
  }

  /**
   * Stores rows that can be read again in the order of a key's cluster hash. A map of a table that
   * is clustered alike then takes them for a broadcast, and is given only the slices that it needs.
   */
  Relation sliced(Relation rows, PlanColumn key, int sliceBytes) throws UncommittedException {
    int partitions = LeafRelations.partitions(rows.mostBytes(), limits());
    PlanColumn hash = column(SqlType.Kind.BIGINT);
    String name = ExpressionPrinter.name(hash);
    Relation hashed =
        rows.compute(List.of(hash), List.of(ClusterHashes.inSql(ExpressionPrinter.name(key))));
    String range = name + " // " + Math.ceilDiv(ClusterHashes.COUNT, partitions);
    Relation sorted =
        route(hashed, hashed.columns(), range, partitions).choose("", " ORDER BY " + name);
    int number =
        end(
            sorted,
            PlanColumns.described(sorted.columns()),
            SqlProgram.newBuilder().setSliceBytes(sliceBytes));
    StageSize size = committed.get(number);
    if (size == null) {
      throw new UncommittedException();
    }
    return LeafRelations.stored(
        SqlSource.newBuilder()
            .setStage(number)
            .addAllColumns(PlanColumns.described(rows.columns()))
            .setSliced(true)
            .build(),
        rows.columns(),
        new Relation.Ceiling(size.getRows(), size.getBytes(), false, false, false));
  }

  void answer(Relation rows, List<SqlColumn> columns) {
    end(rows, columns, SqlProgram.newBuilder().setAnswer(true));
  }

  private Optional<Relation> stored(Relation rows) {
    List<SqlColumn> columns = PlanColumns.described(rows.columns());
    int number = end(rows, columns, SqlProgram.newBuilder());
    return Optional.ofNullable(committed.get(number))
        .map(
            size ->
                LeafRelations.stored(
                    SqlSource.newBuilder()
                        .setStage(number)
                        .addAllColumns(columns)
                        .setBroadcast(!stepwise() && size.getBytes() <= limits().getTaskBytes())
                        .build(),
                    rows.columns(),
                    new Relation.Ceiling(
                        size.getRows(),
                        size.getBytes(),
                        size.getBytes() + size.getRows() * JOINED_ROW_BYTES
                            <= limits().getBroadcastBytes(),
                        false,
                        false)));
  }

  private int end(Relation rows, List<SqlColumn> columns, SqlProgram.Builder program) {
    int number = nextNumber;
    nextNumber += plan.getNodesCount();
    if (!committed.containsKey(number)) {
      program.setTyped(plan.getTypedAnswer()).setStepwise(limits().getStepwise());
      if (rows.isReduce()) {
        program.setReduce(fragment(rows.branches().getFirst(), columns, program));
      } else {
        rows.branches().forEach(map -> program.addMaps(fragment(map, columns, program)));
      }
      ready.add(QueryStage.newBuilder().setNumber(number).setProgram(program).build());
    }
    return number;
  }

  /** Also adds to the program the maps that this fragment reads from. */
  private static SqlFragment fragment(
      SelectText select, List<SqlColumn> columns, SqlProgram.Builder program) {
    var fragment = SqlFragment.newBuilder().setSelect(select.print()).addAllColumns(columns);
    for (FragmentInput input : select.inputs()) {
      switch (input) {
        case FragmentInput.Stored(SqlSource source) -> fragment.addSources(source);
        case FragmentInput.Exchanged(
                SelectText map,
                List<SqlColumn> sent,
                int partitions,
                List<Integer> keys,
                boolean divisible) -> {
          if (program.getMapsCount() > 0 && program.getPartitions() != partitions) {
            throw new IllegalStateException("the maps of one job route their rows in two ways");
          }
          fragment
              .addSourcesBuilder()
              .setExchange(program.getMapsCount())
              .addAllColumns(sent)
              .setDivisible(divisible);
          program
              .setPartitions(partitions)
              .addMaps(fragment(map, sent, program).toBuilder().addAllKeys(keys));
        }
      }
    }
    return fragment.build();
  }
}
