package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.SetOperation;
import org.deskfarm.query.StageChain.UncommittedException;

/** Cuts UNION ALL, EXCEPT and INTERSECT. */
final class SetCutter {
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
