package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlSource;
import org.jspecify.annotations.Nullable;

/**
 * A node's rows, as fragments that further nodes may still be added to.
 *
 * @param branches map fragments that give the rows between them, or else one reduce fragment
 * @param ceiling set only if the fragment works row by row on one source of known size, or on none.
 *     Running it again is then cheap, and gives the same rows
 */
record Relation(
    List<SelectText> branches,
    List<PlanColumn> columns,
    Partitioning partitioning,
    @Nullable Ceiling ceiling) {
  /**
   * The size of a source.
   *
   * @param small enough to broadcast
   * @param filtered the rows that are left may be far fewer
   * @param guessed their values may be far longer
   */
  record Ceiling(long rows, long bytes, boolean small, boolean filtered, boolean guessed) {}

  boolean isRepeatable() {
    return ceiling != null;
  }

  boolean isSmall() {
    return ceiling != null && ceiling.small;
  }

  /** Whether storing it would tell nothing more of use about its size. */
  boolean isMeasured() {
    return ceiling != null && (ceiling.small || !ceiling.filtered);
  }

  long mostBytes() {
    return ceiling == null ? Long.MAX_VALUE : ceiling.bytes;
  }

  boolean isSingle() {
    return partitioning.single();
  }

  boolean isReduce() {
    return branches.getFirst().inputs().stream()
        .anyMatch(FragmentInput.Exchanged.class::isInstance);
  }

  boolean readsTable() {
    return storedSources().anyMatch(SqlSource::hasTable);
  }

  Stream<SqlSource> storedSources() {
    return branches.stream().flatMap(SelectText::storedSources);
  }

  /** Has each run select from its own rows. */
  Relation select(
      List<PlanColumn> kept, List<PlanColumn> made, List<String> values, String clauses) {
    String items = PlanColumns.items(kept, made, values);
    return new Relation(
        branches.stream().map(each -> each.select(items, clauses)).toList(),
        PlanColumns.both(kept, made),
        partitioning,
        null);
  }

  /** The same columns, of the rows that these words around them leave in each run. */
  Relation choose(String before, String clauses) {
    String items = before + ExpressionPrinter.names(columns);
    return new Relation(
        branches.stream().map(each -> each.select(items, clauses)).toList(),
        columns,
        partitioning,
        null);
  }

  /** Adds columns whose values depend on their own row alone. */
  Relation compute(List<PlanColumn> made, List<String> values) {
    return made.isEmpty() ? this : select(columns, made, values, "").within(ceilingWith(values));
  }

  /** Adds a column whose value also reads a broadcast. */
  Relation with(PlanColumn made, SelectText value) {
    String before = "SELECT " + (columns.isEmpty() ? "" : ExpressionPrinter.names(columns) + ", ");
    SelectText items = value.between(before, " AS " + ExpressionPrinter.name(made));
    return new Relation(
        branches.stream().map(each -> items.then(each.between(" FROM (", ")"))).toList(),
        PlanColumns.both(columns, List.of(made)),
        partitioning,
        null);
  }

  Relation filter(String condition) {
    return choose("", " WHERE " + condition)
        .within(
            ceiling == null
                ? null
                : new Ceiling(ceiling.rows, ceiling.bytes, ceiling.small, true, ceiling.guessed));
  }

  /** As {@link #compute}, but it gives no other columns. */
  Relation project(List<PlanColumn> made, List<String> values) {
    return select(List.of(), made, values, "").within(ceilingWith(values));
  }

  /** With other ids for some of its columns. */
  Relation renamed(List<PlanColumn> old, List<PlanColumn> own) {
    return compute(own, old.stream().map(ExpressionPrinter::name).toList())
        .keep(PlanColumns.among(old).negate());
  }

  /** Lets a task take each source's rows in any parts, as {@code SqlSource.divisible} says. */
  Relation divisible() {
    return new Relation(
        branches.stream().map(SelectText::divisible).toList(),
        columns,
        Partitioning.ANYWHERE,
        ceiling);
  }

  Relation keep(Predicate<PlanColumn> needed) {
    WorkBudget.spend(columns.size());
    List<PlanColumn> kept = columns.stream().filter(needed).toList();
    return kept.size() == columns.size()
        ? this
        : select(kept, List.of(), List.of(), "").within(ceiling);
  }

  /** What each run gives if it stops after so many rows of its source. */
  Relation ofFirstRows(int rows) {
    return new Relation(
        branches.stream().map(each -> each.ofFirstRows(rows)).toList(),
        columns,
        partitioning,
        null);
  }

  /** About one in so many rows of a relation with a ceiling, for that part of the cost. */
  Relation thinned(int part) {
    Ceiling whole = requireNonNull(ceiling);
    return new Relation(
        branches.stream()
            .map(each -> each.withSources(source -> source.setThinning(part)))
            .toList(),
        columns,
        partitioning,
        new Ceiling(whole.rows / part, whole.bytes / part, false, whole.filtered, true));
  }

  Relation lying(Partitioning how) {
    return new Relation(branches, columns, how, ceiling);
  }

  /** All the rows, for each run of another fragment. */
  SelectText broadcast() {
    if (!isRepeatable()) {
      throw new IllegalStateException("two tasks could see different rows of a broadcast");
    }
    return branches.getFirst().broadcast();
  }

  /** Of stored rows: their source, for a function that reads it whole. */
  FragmentInput whole() {
    return broadcast().inputs().getFirst();
  }

  private @Nullable Ceiling ceilingWith(List<String> values) {
    return ceiling == null || values.stream().allMatch(ExpressionPrinter::isName)
        ? ceiling
        : new Ceiling(ceiling.rows, ceiling.bytes, ceiling.small, ceiling.filtered, true);
  }

  private Relation within(@Nullable Ceiling known) {
    return new Relation(branches, columns, partitioning, known);
  }
}
