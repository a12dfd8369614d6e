package org.deskfarm.sql.plan;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/** Reads a join. One that preserves its right side becomes its mirror image. */
final class JoinReader {
  private static final Map<String, String> MIRRORED =
      Map.of("<", ">", ">", "<", "<=", ">=", ">=", "<=");

  private JoinReader() {}

  static Output read(PlanDraft draft, PlanJson json, Output left, Output right) {
    json.ignore("delim_flipped", "mark_index");
    String kind = json.has("join_type") ? json.text("join_type") : "INNER";
    boolean mirror = kind.startsWith("RIGHT");
    var join =
        Join.newBuilder()
            .setType(type(kind))
            .setBuildLeft(mirror)
            .setAsof(json.text("type").equals("LOGICAL_ASOF_JOIN"));
    if (mirror && join.getAsof()) {
      throw RefusedStatementException.unsupported("ASOF RIGHT JOIN");
    }
    // Only this kind counts its condition's places among the columns that it keeps.
    boolean picksFirst = json.text("type").equals("LOGICAL_ANY_JOIN");
    if (picksFirst) {
      pick(json, left, right);
    }
    var ofBoth =
        new ExpressionReader(
            draft, Stream.concat(left.columns.stream(), right.columns.stream()).toList());
    for (PlanJson condition : json.objects("conditions")) {
      if (condition.has("right")) {
        join.addComparisons(comparison(condition, left, right, mirror));
      } else {
        condition.ignore("comparison");
        join.addConditions(ofBoth.read(condition.object("left")));
      }
    }
    if (json.has("condition")) {
      join.addConditions(ofBoth.read(json.object("condition")));
    }
    var node = PlanNode.newBuilder().setJoin(join);
    if (join.getType() == Join.Type.MARK) {
      checkCorrelation(join, json.items("mark_types").size());
      node.addMade(draft.column(SqlTypes.of(Kind.BOOLEAN)));
      draft.bind(json.number("mark_index"), node.getMadeList());
    }
    json.ignore("mark_types");
    if (!picksFirst) {
      pick(json, left, right);
    }
    List<Output> sides = mirror ? List.of(right, left) : List.of(left, right);
    Output joined = draft.over(sides, node);
    boolean givesBoth =
        !Set.of(Join.Type.SEMI, Join.Type.ANTI, Join.Type.MARK).contains(join.getType());
    joined.columns = givesBoth ? left.columns : sides.getFirst().columns;
    joined.append(givesBoth ? right.columns : node.getMadeList());
    // Either side may be the sorted one, since the optimiser swaps them.
    joined.order =
        givesBoth
            ? Stream.concat(sides.getFirst().order.stream(), sides.getLast().order.stream())
                .toList()
            : sides.getFirst().order;
    return joined;
  }

  private static void pick(PlanJson json, Output left, Output right) {
    left.pick(json.numbers("left_projection_map"));
    right.pick(json.numbers("right_projection_map"));
  }

  private static Join.Type type(String kind) {
    return switch (kind) {
      case "INNER", "LEFT", "FULL", "SEMI", "ANTI", "MARK", "SINGLE" -> Join.Type.valueOf(kind);
      case "RIGHT" -> Join.Type.LEFT;
      case "RIGHT_SEMI" -> Join.Type.SEMI;
      case "RIGHT_ANTI" -> Join.Type.ANTI;
      default -> throw RefusedStatementException.unsupported("a " + kind + " join");
    };
  }

  private static Comparison comparison(PlanJson json, Output left, Output right, boolean mirror) {
    PlanColumn first = operand(json.object("left"), left);
    PlanColumn second = operand(json.object("right"), right);
    String operator = ExpressionReader.operator(json.text("comparison"));
    return Comparison.newBuilder()
        .setLeft(mirror ? second : first)
        .setOperator(mirror ? MIRRORED.getOrDefault(operator, operator) : operator)
        .setRight(mirror ? first : second)
        .build();
  }

  private static PlanColumn operand(PlanJson json, Output side) {
    return side.asColumns(List.of(side.expressions().read(json))).getFirst();
  }

  /**
   * A task takes the leading IS NOT DISTINCT FROM, and nothing else, as a subquery's correlation.
   */
  private static void checkCorrelation(Join.Builder join, int correlated) {
    List<Boolean> nullSafe =
        join.getComparisonsList().stream()
            .map(each -> each.getOperator().equals(PlanExpressions.NOT_DISTINCT))
            .toList();
    boolean exists = !nullSafe.contains(false);
    boolean plain = correlated == 0 && !nullSafe.contains(true);
    boolean grouped = nullSafe.indexOf(false) == correlated && nullSafe.size() == correlated + 1;
    if (!exists && !plain && !grouped) {
      throw new RefusedStatementException(
          "A query can't use this correlated IN, ANY or ALL. Write it with EXISTS.");
    }
  }
}
