package org.deskfarm.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Aggregate;
import org.deskfarm.format.wire.PlanNode.KeySet;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/** Cuts a GROUP BY: in place if the rows lie by its keys, else in two steps, else by a shuffle. */
final class AggregateCutter {
  /** Tells a NULL that a grouping set puts in a key from one in the data. */
  private static final PlanColumn SET = PlanColumns.temporary(1, Kind.BIGINT);

  private final StageChain chain;
  private final Aggregate aggregate;
  private final List<PlanColumn> keys;
  private final List<PlanColumn> totals;
  private final List<PlanColumn> groupings;

  AggregateCutter(StageChain chain, PlanNode node) {
    this.chain = chain;
    aggregate = node.getAggregate();
    int callsEnd = aggregate.getKeysCount() + aggregate.getCallsCount();
    keys = node.getMadeList().subList(0, aggregate.getKeysCount());
    totals = node.getMadeList().subList(keys.size(), callsEnd);
    groupings = node.getMadeList().subList(callsEnd, node.getMadeCount());
  }

  /** For the cutter's own use. It gives the keys and the calls' columns. */
  static Relation totals(
      StageChain chain, Relation rows, List<PlanColumn> keys, List<NamedCall> calls)
      throws UncommittedException {
    List<PlanColumn> own = keys.stream().map(key -> chain.column(key.getType())).toList();
    var node = PlanNode.newBuilder().addAllMade(own).addAllMade(NamedCall.columns(calls));
    node.getAggregateBuilder()
        .addAllKeys(keys)
        .addAllCalls(calls.stream().map(NamedCall::call).toList());
    return new AggregateCutter(chain, node.build())
        .cut(rows, List.of())
        .select(
            NamedCall.columns(calls), keys, own.stream().map(ExpressionPrinter::name).toList(), "");
  }

  /** {@code nextKeys} are those by which a node above will group the result, if one will. */
  Relation cut(Relation input, List<PlanColumn> nextKeys) throws UncommittedException {
    Relation rows =
        input.compute(keys, aggregate.getKeysList().stream().map(ExpressionPrinter::name).toList());
    // A key that some set leaves out becomes NULL there, and says nothing of where a group lies.
    List<PlanColumn> common = new ArrayList<>(keys);
    aggregate.getSetsList().forEach(set -> common.retainAll(new HashSet<>(columns(set))));
    ToIntFunction<PlanColumn> places = PlanColumns.places(keys);
    for (PlanColumn key : common) {
      rows =
          rows.lying(rows.partitioning().equating(aggregate.getKeys(places.applyAsInt(key)), key));
    }
    List<PartialTotal> parts =
        IntStream.range(0, totals.size())
            .mapToObj(at -> PartialTotal.of(aggregate.getCalls(at), totals.get(at)))
            .flatMap(Optional::stream)
            .toList();
    boolean repeatsASet =
        aggregate.getSetsList().stream().distinct().count() < aggregate.getSetsCount();
    List<NamedCall> calls = NamedCall.of(totals, aggregate.getCallsList());
    boolean plain = aggregate.getSetsCount() == 0 && groupings.isEmpty();
    if (chain.stepwise() && !plain && (parts.size() < totals.size() || repeatsASet)) {
      return setBySet(chain.measure(rows), calls);
    }
    long shared = calls.stream().filter(each -> canShare(chain, each.call())).count();
    if (!rows.partitioning().groups(keys)
        && plain
        && shared > 0
        && (chain.stepwise() || parts.size() + shared == totals.size())) {
      rows = chain.sized(rows);
      if (HotKeys.anyOverflows(chain, rows, keys)) {
        return callByCall(rows, calls);
      }
    }
    List<PlanColumn> together = common;
    if (!rows.partitioning().groups(common) && parts.size() == totals.size() && !repeatsASet) {
      List<PlanColumn> coarse = keys.stream().filter(PlanColumns.among(nextKeys)).toList();
      together =
          aggregate.getSetsCount() > 0
              ? List.of()
              : GroupTrial.shuffleKeys(chain, rows, keys, coarse.isEmpty() ? keys : coarse);
      if (together.isEmpty()) {
        return inTwoSteps(rows, parts);
      }
    }
    List<String> values =
        Stream.concat(
                aggregate.getCallsList().stream().map(ExpressionPrinter::print), groupingCalls())
            .toList();
    rows = rows.keep(NeededColumns.by(aggregate.getCallsList()).or(PlanColumns.among(keys)));
    return (rows.isRepeatable() ? chain.groupFew(rows, together) : chain.group(rows, together))
        .select(keys, PlanColumns.both(totals, groupings), values, groupBySets());
  }

  /** Whether it has no partial total, and yet many tasks can share one of its groups. */
  static boolean canShare(StageChain chain, PlanExpression call) {
    if (!call.getDistinct()) {
      return Percentiles.canShare(call);
    }
    PlanExpression ofAll = call.toBuilder().clearDistinct().build();
    return chain.stepwise()
        && ((call.getArgumentsCount() == 1
                && PartialTotal.of(ofAll, PlanColumn.getDefaultInstance()).isPresent())
            || Percentiles.canShare(ofAll));
  }

  private Relation callByCall(Relation rows, List<NamedCall> calls) throws UncommittedException {
    Map<PlanExpression, List<NamedCall>> byValues = new LinkedHashMap<>();
    List<NamedCall> others = new ArrayList<>();
    for (NamedCall each : calls) {
      (canShare(chain, each.call())
              ? byValues.computeIfAbsent(Percentiles.counted(each.call()), _ -> new ArrayList<>())
              : others)
          .add(each);
    }
    Relation result = others.isEmpty() ? null : totals(chain, rows, keys, others);
    for (var each : byValues.entrySet()) {
      Relation more =
          each.getKey().getDistinct()
              ? ofDistinct(rows, each.getKey(), each.getValue())
              : new Percentiles(chain, keys, each.getKey()).cut(rows, each.getValue());
      result = result == null ? more : JoinCutter.lookUp(chain, more, keys, result);
    }
    return requireNonNull(result);
  }

  /** For calls on the distinct values that this counts. */
  private Relation ofDistinct(Relation rows, PlanExpression counted, List<NamedCall> calls)
      throws UncommittedException {
    PlanColumn value = chain.column(counted.getArguments(0).getType());
    String text = ExpressionPrinter.print(counted.getArguments(0));
    String wanted =
        counted.hasFilter()
            ? "if(%s, %s, NULL)".formatted(ExpressionPrinter.print(counted.getFilter()), text)
            : text;
    Relation values = rows.select(keys, List.of(value), List.of(wanted), "");
    List<NamedCall> plain =
        calls.stream()
            .map(
                each ->
                    new NamedCall(
                        each.column(),
                        each.call().toBuilder()
                            .clearDistinct()
                            .clearFilter()
                            .setArguments(0, PlanExpressions.of(value))
                            .build()))
            .toList();
    return totals(
        chain, SetCutter.distinct(chain, values, values.columns(), List.of()), keys, plain);
  }

  /** Otherwise one task would hold all the groups that agree in the keys that every set has. */
  private Relation setBySet(Relation rows, List<NamedCall> calls) throws UncommittedException {
    List<List<PlanColumn>> sets =
        aggregate.getSetsCount() == 0
            ? List.of(keys)
            : aggregate.getSetsList().stream().map(this::columns).toList();
    List<Relation> ofSets = new ArrayList<>();
    for (List<PlanColumn> set : sets) {
      Stream<String> ofKeys =
          keys.stream()
              .map(
                  key ->
                      set.contains(key)
                          ? ExpressionPrinter.name(key)
                          : ExpressionPrinter.cast("NULL", key.getType()));
      Stream<String> leftOut =
          aggregate.getGroupingsList().stream()
              .map(
                  grouping ->
                      columns(grouping).stream()
                              .mapToLong(key -> set.contains(key) ? 0 : 1)
                              .reduce(0, (bits, bit) -> 2 * bits + bit)
                          + "::BIGINT");
      ofSets.add(
          totals(chain, rows, set, calls)
              .select(
                  totals,
                  PlanColumns.both(keys, groupings),
                  Stream.concat(ofKeys, leftOut).toList(),
                  "")
              .lying(Partitioning.ANYWHERE));
    }
    return SetCutter.union(chain, ofSets);
  }

  private Relation inTwoSteps(Relation rows, List<PartialTotal> parts) throws UncommittedException {
    boolean hasSets = aggregate.getSetsCount() > 0;
    List<PlanColumn> marks = hasSets ? PlanColumns.both(groupings, List.of(SET)) : groupings;
    List<PlanColumn> made =
        PlanColumns.both(parts.stream().map(PartialTotal::column).toList(), marks);
    List<String> values =
        new ArrayList<>(
            Stream.concat(parts.stream().map(PartialTotal::partial), groupingCalls()).toList());
    if (hasSets) {
      values.add(grouping(keys));
    }
    Relation partial = rows.select(keys, made, values, groupBySets()).lying(Partitioning.ANYWHERE);
    if (aggregate.getSetsList().contains(KeySet.getDefaultInstance())) {
      // The grand total has a row even if there is no input, and so no task to start that row.
      Relation ofNothing =
          LeafRelations.values(rows.columns(), List.of()).select(keys, made, values, groupBySets());
      partial = SetCutter.union(chain, List.of(partial, ofNothing));
    }
    List<PlanColumn> by = PlanColumns.both(keys, marks);
    List<String> finishes =
        IntStream.range(0, totals.size())
            .mapToObj(
                at -> ExpressionPrinter.cast(parts.get(at).finish(), totals.get(at).getType()))
            .toList();
    return chain.groupFew(partial, keys).select(by, totals, finishes, groupBy(by));
  }

  private Stream<String> groupingCalls() {
    return aggregate.getGroupingsList().stream().map(each -> grouping(columns(each)));
  }

  private String groupBySets() {
    return aggregate.getSetsCount() == 0
        ? groupBy(keys)
        : aggregate.getSetsList().stream()
            .map(set -> "(" + ExpressionPrinter.names(columns(set)) + ")")
            .collect(joining(", ", " GROUP BY GROUPING SETS (", ")"));
  }

  private List<PlanColumn> columns(KeySet set) {
    return set.getKeysList().stream().map(keys::get).toList();
  }

  private static String grouping(List<PlanColumn> columns) {
    return "CAST(GROUPING(" + ExpressionPrinter.names(columns) + ") AS BIGINT)";
  }

  static String groupBy(List<PlanColumn> columns) {
    return " GROUP BY " + (columns.isEmpty() ? "()" : ExpressionPrinter.names(columns));
  }
}
