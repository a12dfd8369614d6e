package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/** Carries orders through a UNION ALL: operand follows operand, and each keeps its own. */
final class UnionOrder {
  /** A hidden column, which the operands share whose keys at that place are of one kind. */
  private record Slot(int place, SortKey blank) {}

  private UnionOrder() {}

  /** Gives every operand the same further columns, and returns how each is to be sorted. */
  static List<SortKey> appendKeys(List<Output> operands) {
    List<Slot> slots =
        operands.stream()
            .flatMap(each -> slots(each).stream())
            .distinct()
            .sorted(Comparator.comparingInt(Slot::place))
            .toList();
    if (slots.isEmpty()) {
      return List.of();
    }
    for (int number = 0; number < operands.size(); number++) {
      Output rows = operands.get(number);
      List<Slot> own = slots(rows);
      List<PlanExpression> keys = new ArrayList<>();
      keys.add(PlanExpressions.constant(SqlTypes.of(Kind.INTEGER), Integer.toString(number)));
      for (Slot slot : slots) {
        keys.add((own.contains(slot) ? rows.order.get(slot.place) : slot.blank).getValue());
      }
      rows.append(rows.asColumns(keys));
    }
    return Stream.concat(Stream.of(SortKey.getDefaultInstance()), slots.stream().map(Slot::blank))
        .toList();
  }

  private static List<Slot> slots(Output rows) {
    return IntStream.range(0, rows.order.size())
        .mapToObj(place -> new Slot(place, blank(rows.order.get(place))))
        .toList();
  }

  private static SortKey blank(SortKey key) {
    return key.toBuilder()
        .setValue(PlanExpressions.form(key.getValue().getType(), Form.NULL, List.of()))
        .build();
  }
}
