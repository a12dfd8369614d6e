package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;

/** Lists of a plan's columns. */
final class PlanColumns {
  private PlanColumns() {}

  /** One that the cutter makes for itself, and drops before the next node. */
  static PlanColumn temporary(int number, Kind kind) {
    return PlanColumn.newBuilder().setId(-number).setType(SqlTypes.of(kind)).build();
  }

  static List<PlanColumn> both(List<PlanColumn> first, List<PlanColumn> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** The items of a SELECT that passes some columns on, and makes others from these values. */
  static String items(List<PlanColumn> kept, List<PlanColumn> made, List<String> values) {
    return Stream.concat(
            kept.stream().map(ExpressionPrinter::name),
            IntStream.range(0, made.size())
                .mapToObj(at -> values.get(at) + " AS " + ExpressionPrinter.name(made.get(at))))
        .collect(joining(", "));
  }

  /** As the runtime sees them. No columns stand for the dummy of {@link SelectText#select}. */
  static List<SqlColumn> described(List<PlanColumn> columns) {
    return (columns.isEmpty() ? List.of(temporary(1, Kind.BOOLEAN)) : columns)
        .stream()
            .map(
                each ->
                    SqlColumn.newBuilder()
                        .setName(ExpressionPrinter.name(each))
                        .setType(each.getType())
                        .build())
            .toList();
  }
}
