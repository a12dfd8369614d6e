package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;

/** Lists of a plan's columns. */
final class PlanColumns {
  private static final long DESCRIBED_BYTES = 80;

  private PlanColumns() {}

  /** One that the cutter makes for itself, and drops before the next node. */
  static PlanColumn temporary(int number, Kind kind) {
    return PlanColumn.newBuilder().setId(-number).setType(SqlTypes.of(kind)).build();
  }

  static List<PlanColumn> both(List<PlanColumn> first, List<PlanColumn> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Where each column first is. A table may have too many to search for each. */
  static ToIntFunction<PlanColumn> places(List<PlanColumn> columns) {
    Map<PlanColumn, Integer> places = new HashMap<>();
    for (int at = 0; at < columns.size(); at++) {
      places.putIfAbsent(columns.get(at), at);
    }
    return column -> places.getOrDefault(column, -1);
  }

  static Predicate<PlanColumn> among(List<PlanColumn> columns) {
    return new HashSet<>(columns)::contains;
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
    WorkBudget.make(DESCRIBED_BYTES * columns.size());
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
