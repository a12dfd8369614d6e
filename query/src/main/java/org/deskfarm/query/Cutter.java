package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Expressions;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Cuts a plan into a chain of jobs. It keeps nothing between calls, so whoever has the plan and the
 * committed sizes can carry a query on.
 */
public final class Cutter {
  /** A query runs in one task if it reads no more than so many small tables' worth. */
  private static final int TINY_QUERY_TABLES = 8;

  /** Half the chunks that a stage may broadcast, since a file may have several. */
  private static final int MOST_BROADCAST_FILES = 10_000;

  private final QueryPlan plan;
  private final StageChain chain;
  private final NeededColumns needed;
  private final RecursiveSteps steps;

  /** Of the nodes that wait for no stage. */
  private final Map<Integer, Relation> relations = new HashMap<>();

  private Cutter(QueryPlan plan, Map<Integer, StageSize> committed) {
    this.plan = plan;
    chain = new StageChain(plan, committed);
    needed = new NeededColumns(plan);
    steps = new RecursiveSteps(plan);
  }

  /**
   * The stages that have not committed, and can run now. Each is given again, unchanged, until it
   * has committed. There are none once the answer has.
   *
   * @param committed by the stages' numbers
   */
  public static List<QueryStage> ready(QueryPlan plan, Map<Integer, StageSize> committed) {
    var cutter = new Cutter(plan, committed);
    for (int node = 0; node < plan.getNodesCount(); node++) {
      if (cutter.needed.readers(node) > 0) {
        cutter.visit(node);
      }
    }
    return cutter.chain.ready();
  }

  /** For tasks with this memory cap. */
  public static CutLimits usualLimits(long memoryBytes) {
    return CutLimits.newBuilder()
        .setBroadcastBytes(memoryBytes / 32)
        .setTaskBytes(memoryBytes / 64)
        .setSmallTableBytes(memoryBytes / 256)
        .build();
  }

  /**
   * One task is done with a few chunks sooner than several could share them and hand their rows on.
   */
  public static CutLimits limitsFor(Collection<QueryTable> tables, CutLimits asked) {
    boolean tiny =
        tables.stream().mapToLong(QueryTable::getBytes).sum() / TINY_QUERY_TABLES
                < asked.getSmallTableBytes()
            && tables.stream().mapToLong(QueryTable::getRows).sum()
                < asked.getSmallTableBytes() / Integer.BYTES;
    return tiny ? asked.toBuilder().setSmallTableBytes(Long.MAX_VALUE).build() : asked;
  }

  /** Whether a table of so many files is {@code QueryTable.scattered}. */
  public static boolean isScattered(QueryPlan plan, int files) {
    long scans =
        plan.getNodesList().stream().filter(node -> node.hasScan() || node.hasReuse()).count();
    return scans * files > MOST_BROADCAST_FILES;
  }

  /** About how many bytes of values its scans and series give. */
  public static double valueBytes(QueryPlan plan) {
    double bytes = 0;
    var needed = new NeededColumns(plan);
    for (int place = 0; place < plan.getNodesCount(); place++) {
      PlanNode node = plan.getNodes(place);
      bytes += (double) node.getSeries().getCount() * Long.BYTES;
      if (node.hasScan() && needed.readers(place) > 0) {
        bytes +=
            (double)
                requireNonNull(LeafRelations.scan(plan, node, needed.above(place)).ceiling())
                    .bytes();
      }
    }
    return bytes;
  }

  public static List<SqlColumn> answerColumns(QueryPlan plan) {
    Set<Integer> guessed = Set.copyOf(plan.getGuessedResultsList());
    return IntStream.range(0, plan.getResultsCount())
        .mapToObj(
            at ->
                SqlColumn.newBuilder()
                    .setName(plan.getNames(at))
                    .setType(plan.getResults(at).getType())
                    .setGuessed(guessed.contains(at))
                    .build())
        .toList();
  }

  private void visit(int node) {
    chain.enter(node, steps.repeats(node));
    try {
      Relation rows = cut(node, needed.above(node)).keep(needed.above(node));
      rows = rows.lying(rows.partitioning().withoutTemporaries());
      // A second run might break ties or round sums otherwise, and two readers must agree.
      boolean shared = needed.readers(node) > 1 && !rows.isRepeatable() && !steps.repeats(node);
      relations.put(node, shared ? chain.store(rows) : rows);
      if (node == plan.getNodesCount() - 1) {
        answer(rows);
      }
    } catch (UncommittedException _) {
      // The nodes above wait with it, but those beside it may have stages to start.
    }
  }

  private Relation cut(int place, Predicate<PlanColumn> wanted) throws UncommittedException {
    PlanNode node = plan.getNodes(place);
    return switch (node.getKindCase()) {
      case SCAN -> LeafRelations.scan(plan, node, wanted);
      case VALUES -> values(node);
      case SERIES -> chain.apart(LeafRelations.series(node, plan.getLimits()));
      case COMPUTE -> compute(input(place, 0), node, node.getCompute(), wanted);
      case REUSE ->
          compute(input(place, 0), node, node.getReuse(), wanted)
              .keep(PlanColumns.among(node.getMadeList()));
      case FILTER -> input(place, 0).filter(String.join(" AND ", print(node.getFilter())));
      case UNNEST ->
          NamedCall.extend(
              input(place, 0), NamedCall.of(node.getMadeList(), node.getUnnest().getItemsList()));
      case WINDOW ->
          new WindowCutter(chain, node.getWindow().getItems(0).getOver().getPartitionList())
              .cut(
                  onlyNumbers(node) ? input(place, 0) : heldInput(place, 0),
                  NamedCall.of(node.getMadeList(), node.getWindow().getItemsList()));
      case AGGREGATE -> new AggregateCutter(chain, node).cut(heldInput(place, 0), nextKeys(place));
      case DISTINCT ->
          SetCutter.distinct(
              chain,
              heldInput(place, 0),
              node.getDistinct().getKeysList(),
              node.getDistinct().getOrderList());
      case JOIN ->
          new JoinCutter(chain, node.getJoin(), node.getMadeList())
              .cut(inputIfCut(place, 0), inputIfCut(place, 1));
      case SET_OPERATION -> SetCutter.cut(chain, node, inputs(place));
      case LIMIT -> SortCutter.limit(chain, node.getLimit(), heldInput(place, 0));
      case WORKING_TABLE -> RecursionCutter.workingTable(node);
      case RECURSION -> new RecursionCutter(chain, plan, steps).cut(node, this::rowsOf);
      case KIND_NOT_SET -> throw new IllegalArgumentException("a plan's node is of no known kind");
    };
  }

  private Relation values(PlanNode node) throws UncommittedException {
    Relation rows = LeafRelations.values(node.getMadeList(), print(node.getValues()));
    return node.getValues().getItemsCount() > node.getMadeCount() ? chain.apart(rows) : rows;
  }

  /**
   * WITH ORDINALITY numbers a constant list's rows as they come, so they must not be stored first.
   */
  private static boolean onlyNumbers(PlanNode window) {
    return window.getWindow().getItemsList().stream()
        .allMatch(
            call ->
                call.getFunction().equals("row_number")
                    && call.getOver().getOrderCount() == 0
                    && call.getOver().getPartitionCount() == 0);
  }

  /** The keys of the next node to group this one's rows, if only rows' own values come between. */
  private List<PlanColumn> nextKeys(int place) {
    for (int above = place + 1; above < plan.getNodesCount(); above++) {
      PlanNode reader = plan.getNodes(above);
      WorkBudget.spend(1L + reader.getInputsCount());
      if (reader.getInputsList().contains(place)) {
        return switch (reader.getKindCase()) {
          case COMPUTE, FILTER -> nextKeys(above);
          case AGGREGATE -> reader.getAggregate().getKeysList();
          case DISTINCT -> reader.getDistinct().getKeysList();
          case WINDOW -> reader.getWindow().getItems(0).getOver().getPartitionList();
          default -> List.of();
        };
      }
    }
    return List.of();
  }

  private static Relation compute(
      Relation rows, PlanNode node, Expressions values, Predicate<PlanColumn> wanted) {
    List<PlanColumn> made = node.getMadeList().stream().filter(wanted).toList();
    ToIntFunction<PlanColumn> places = PlanColumns.places(node.getMadeList());
    return rows.compute(
        made,
        made.stream()
            .map(column -> ExpressionPrinter.print(values.getItems(places.applyAsInt(column))))
            .toList());
  }

  private void answer(Relation root) throws UncommittedException {
    Relation rows =
        plan.getOrderCount() == 0 ? root : SortCutter.intoRanges(chain, plan.getOrderList(), root);
    chain.answer(
        rows.select(
            plan.getResultsList(),
            List.of(),
            List.of(),
            ExpressionPrinter.orderBy(plan.getOrderList())),
        answerColumns(plan));
  }

  private List<Relation> inputs(int reader) throws UncommittedException {
    List<Relation> inputs = new ArrayList<>();
    for (int number = 0; number < plan.getNodes(reader).getInputsCount(); number++) {
      inputs.add(heldInput(reader, number));
    }
    return inputs;
  }

  /** For a node that holds rows in memory. */
  private Relation heldInput(int reader, int number) throws UncommittedException {
    return chain.apart(input(reader, number));
  }

  private Relation input(int reader, int number) throws UncommittedException {
    return inputIfCut(reader, number).orElseThrow(UncommittedException::new);
  }

  private Optional<Relation> inputIfCut(int reader, int number) {
    int place = plan.getNodes(reader).getInputs(number);
    return Optional.ofNullable(relations.get(place))
        .map(
            rows ->
                steps.repeats(reader) && !steps.repeats(place)
                    ? RecursionCutter.held(place, rows)
                    : rows);
  }

  private Relation rowsOf(int place) throws UncommittedException {
    return Optional.ofNullable(relations.get(place)).orElseThrow(UncommittedException::new);
  }

  private static List<String> print(Expressions expressions) {
    return expressions.getItemsList().stream().map(ExpressionPrinter::print).toList();
  }
}
