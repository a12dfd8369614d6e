package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.SetOperation;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/** Cuts UNION ALL, EXCEPT and INTERSECT. */
final class SetCutter {
  /** A list of all the copies of a row might not fit. */
  private static final int COPIES_AT_ONCE = 256;

  private SetCutter() {}

  static Relation cut(StageChain chain, PlanNode node, List<Relation> inputs)
      throws UncommittedException {
    SetOperation operation = node.getSetOperation();
    List<Relation> operands =
        IntStream.range(0, inputs.size())
            .mapToObj(at -> operand(inputs.get(at), node, operation.getOperands(at)))
            .toList();
    if (operation.getType() == SetOperation.Type.UNION) {
      return union(chain, operands);
    }
    if (chain.stepwise()) {
      return byCounts(chain, node, operands);
    }
    String word = operation.getType() + (operation.getAll() ? " ALL" : "");
    List<Relation> placed = inOneTaskOrMaps(chain, operands);
    if (areSingle(placed)) {
      return combined(placed, word);
    }
    List<Relation> shuffled = new ArrayList<>();
    for (Relation operand : placed) {
      shuffled.add(chain.shuffle(operand, node.getMadeList()));
    }
    return combined(shuffled, word);
  }

  /** DuckDB would hold all the copies of a row. */
  private static Relation byCounts(StageChain chain, PlanNode node, List<Relation> operands)
      throws UncommittedException {
    List<PlanColumn> tags = operands.stream().map(_ -> chain.column(Kind.BOOLEAN)).toList();
    List<Relation> tagged = new ArrayList<>();
    for (PlanColumn own : tags) {
      List<String> values =
          tags.stream().map(tag -> tag.equals(own) ? "true" : "CAST(NULL AS BOOLEAN)").toList();
      tagged.add(operands.get(tagged.size()).compute(tags, values));
    }
    List<NamedCall> counts =
        tags.stream()
            .map(tag -> chain.named(PlanExpressions.call("count", SqlTypes.of(Kind.BIGINT), tag)))
            .toList();
    List<PlanColumn> made = node.getMadeList();
    Relation counted = AggregateCutter.totals(chain, union(chain, tagged), made, counts);
    SetOperation operation = node.getSetOperation();
    Stream<String> each =
        counts.stream()
            .map(count -> operation.getAll() ? count.name() : "least(1, " + count.name() + ")");
    String copies =
        operation.getType() == SetOperation.Type.EXCEPT
            ? each.collect(joining(" - "))
            : each.collect(joining(", ", "least(", ")"));
    PlanColumn left = chain.column(Kind.BIGINT);
    String batches = "unnest(range(%s, 0, -%s))".formatted(copies, COPIES_AT_ONCE);
    String rows =
        "unnest(range(least(%s, %s)))".formatted(ExpressionPrinter.name(left), COPIES_AT_ONCE);
    return counted
        .select(made, List.of(left), List.of(batches), "")
        .select(made, List.of(chain.column(Kind.BIGINT)), List.of(rows), "");
  }

  /** Keeps the first row for each value of the keys. */
  static Relation distinct(
      StageChain chain, Relation rows, List<PlanColumn> keys, List<SortKey> order)
      throws UncommittedException {
    String on = "DISTINCT ON (" + ExpressionPrinter.names(keys) + ") ";
    String by = ExpressionPrinter.orderBy(order);
    Relation first = rows.choose(on, by);
    return rows.partitioning().groups(keys) ? first : chain.group(first, keys).choose(on, by);
  }

  /** An input's rows, as the columns that the node makes. */
  static Relation operand(Relation input, PlanNode node, PlanNode.Expressions columns) {
    return input.project(
        node.getMadeList(), columns.getItemsList().stream().map(ExpressionPrinter::print).toList());
  }

  /** Of relations with the same columns. It needs no exchange, since each keeps its own maps. */
  static Relation union(StageChain chain, List<Relation> operands) throws UncommittedException {
    List<Relation> placed = inOneTaskOrMaps(chain, operands);
    return areSingle(placed)
        ? combined(placed, "UNION ALL")
        : new Relation(branches(placed), placed.getFirst().columns(), Partitioning.ANYWHERE, null);
  }

  private static List<Relation> inOneTaskOrMaps(StageChain chain, List<Relation> operands)
      throws UncommittedException {
    return areSingle(operands) ? operands : chain.inMaps(operands);
  }

  private static boolean areSingle(List<Relation> operands) {
    return operands.stream().allMatch(Relation::isSingle);
  }

  private static Relation combined(List<Relation> alike, String word) {
    return new Relation(
        List.of(SelectText.joined(branches(alike), word)),
        alike.getFirst().columns(),
        alike.getFirst().partitioning(),
        null);
  }

  private static List<SelectText> branches(List<Relation> operands) {
    return operands.stream().flatMap(each -> each.branches().stream()).toList();
  }
}
