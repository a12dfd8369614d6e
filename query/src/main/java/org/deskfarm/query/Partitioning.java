package org.deskfarm.query;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;

/**
 * How a relation's rows lie among the runs of its fragment.
 *
 * @param single the fragment runs exactly once
 * @param keys for each value that was hashed to route the rows, the columns that equal it. Empty if
 *     rows lie anywhere
 * @param clustered in the first branch, the columns that equal the cluster key of the table that
 *     its runs share out
 */
record Partitioning(boolean single, List<Set<PlanColumn>> keys, Set<PlanColumn> clustered) {
  static final Partitioning ANYWHERE = new Partitioning(false, List.of(), Set.of());
  static final Partitioning SINGLE = new Partitioning(true, List.of(), Set.of());

  static Partitioning hashed(List<PlanColumn> keys) {
    return new Partitioning(false, keys.stream().map(Set::of).toList(), Set.of());
  }

  static Partitioning clusteredBy(PlanColumn key) {
    return new Partitioning(false, List.of(), Set.of(key));
  }

  /** Whether rows that agree in these columns are sure to be in one run. */
  boolean groups(List<PlanColumn> columns) {
    return single || !places(columns).isEmpty();
  }

  /** Where each key is among these columns. Empty unless all are there. */
  List<Integer> places(List<PlanColumn> columns) {
    ToIntFunction<PlanColumn> placeOf = PlanColumns.places(columns);
    List<Integer> places =
        keys.stream()
            .flatMapToInt(
                key -> key.stream().mapToInt(placeOf).filter(at -> at >= 0).min().stream())
            .boxed()
            .toList();
    return places.size() == keys.size() ? places : List.of();
  }

  /** The next node may give their ids to other columns. */
  Partitioning withoutTemporaries() {
    return with(key -> key.stream().filter(each -> each.getId() >= 0).collect(toSet()));
  }

  /** Given that two columns of one type are equal in every row. */
  Partitioning equating(PlanColumn one, PlanColumn other) {
    WorkBudget.spend(clustered.size() + keys.stream().mapToLong(Set::size).sum());
    return with(
        key ->
            key.contains(one) || key.contains(other)
                ? Stream.concat(key.stream(), Stream.of(one, other)).collect(toSet())
                : key);
  }

  private Partitioning with(UnaryOperator<Set<PlanColumn>> change) {
    return new Partitioning(single, keys.stream().map(change).toList(), change.apply(clustered));
  }
}
