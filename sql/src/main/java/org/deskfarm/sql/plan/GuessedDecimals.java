package org.deskfarm.sql.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.CastSite.Slot;
import org.deskfarm.sql.plan.GuessedValues.Source;
import org.deskfarm.sql.plan.GuessedValues.Value;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a guessed DECIMAL from giving a worse answer than a DOUBLE would, by adding casts to one
 * statement until its plan has no {@link DecimalLosses}.
 */
final class GuessedDecimals {
  /**
   * A statement with its casts.
   *
   * @param guessedResults the places of the answer's columns whose types nobody chose
   */
  record Rewritten(String statement, List<Integer> guessedResults) {}

  private static final String INCURABLE =
      "The statement would round a column of decimals whose type was guessed from its file. Cast"
          + " the column to DOUBLE, or to a DECIMAL of your choice, where it is multiplied or"
          + " meets other numbers.";

  private final String written;
  private final LabelledStatement statement;
  private final List<QueryTable> tables;
  private final Consumer<List<QueryTable>> viewMaker;
  private final Function<String, QueryPlan> planner;
  private final DecimalCasts casts;

  /** The slots that can bear a label. None can if DuckDB's print gives another plan. */
  private @Nullable List<Slot> bearable;

  private GuessedDecimals(
      String written,
      SyntaxTrees trees,
      List<QueryTable> tables,
      Consumer<List<QueryTable>> viewMaker,
      Function<String, QueryPlan> planner) {
    this.written = written;
    statement =
        new LabelledStatement(
            trees,
            written,
            tables.stream()
                .flatMap(each -> each.getColumnsList().stream())
                .filter(SqlColumn::getGuessed)
                .map(SqlColumn::getName)
                .collect(Collectors.toCollection(TreeSet::new)));
    this.tables = tables;
    this.viewMaker = viewMaker;
    this.planner = planner;
    casts = new DecimalCasts(tables);
  }

  /**
   * Leaves the views as the statement needs them.
   *
   * @param viewMaker changes how later plans see the tables
   */
  static Rewritten rewrite(
      String written,
      SyntaxTrees trees,
      List<QueryTable> tables,
      Consumer<List<QueryTable>> viewMaker,
      Function<String, QueryPlan> planner) {
    return tables.stream()
            .flatMap(each -> each.getColumnsList().stream())
            .anyMatch(SqlColumn::getGuessed)
        ? new GuessedDecimals(written, trees, tables, viewMaker, planner).rewrite()
        : new Rewritten(written, List.of());
  }

  private Rewritten rewrite() {
    showDoubles();
    Optional<GuessedValues> onDoubles = tried(written).map(GuessedValues::new);
    while (true) {
      viewMaker.accept(casts.tables());
      QueryPlan plan;
      try {
        plan = planner.apply(current());
      } catch (RefusedStatementException refusal) {
        if (isTooFine(refusal) && castFinestProducts()) {
          continue;
        }
        // Planning it in earnest explains the refusal.
        return new Rewritten(current(), List.of());
      }
      var plain = new GuessedValues(plan);
      Map<PlanExpression, SqlType> constants =
          RoundedConstants.find(plain, onDoubles.orElse(plain));
      boolean uncast = casts.ofSlots().isEmpty();
      if (uncast
          && plain.results().isEmpty()
          && !new DecimalLosses(plain, constants, casts).exist()) {
        return new Rewritten(written, List.of());
      }
      // Without a trial the written casts pass for DuckDB's.
      GuessedValues values = trial(Set.of()).orElse(plain);
      var losses = new DecimalLosses(values, constants, casts);
      losses.widenColumns();
      if (casts.apply()) {
        continue;
      }
      if (losses.exist() || !uncast) {
        GuessedValues labelled = withSlots(values);
        if (casts.fitTo(labelled.slotTypes())) {
          continue;
        }
        new DecimalLosses(labelled, constants, casts).cure();
        if (casts.apply()) {
          continue;
        }
      }
      if (losses.areGrave()) {
        throw new RefusedStatementException(INCURABLE);
      }
      return new Rewritten(current(), values.results());
    }
  }

  private String current() {
    return casts.ofSlots().isEmpty() ? written : statement.with(casts.ofSlots());
  }

  /**
   * A product with more decimals than any DECIMAL leaves no plan to look at. So all that may be to
   * blame take doubles, and then each that can do without, from the innermost, is exact again.
   */
  private boolean castFinestProducts() {
    showDoubles();
    Optional<GuessedValues> onDoubles = trial(Set.of()).map(this::withSlots);
    viewMaker.accept(casts.tables());
    if (onDoubles.isEmpty()) {
      return false;
    }
    GuessedValues values = onDoubles.get();
    Set<CastSite> factors = new HashSet<>();
    for (Value product : values.all()) {
      if (DecimalLosses.PRODUCTS.contains(product.expression().getFunction())) {
        product.arguments().stream()
            .flatMap(each -> values.sources(each).stream())
            .filter(each -> each.type().getKind() == Kind.DOUBLE && !each.shared())
            .map(Source::site)
            .forEach(factors::add);
      }
    }
    List<Slot> added =
        statement.slots().stream()
            .filter(factors::contains)
            .filter(slot -> casts.setDouble(slot, true))
            .toList();
    for (Slot slot : added.reversed()) {
      var _ = casts.setDouble(slot, false);
      var _ = casts.setDouble(slot, tried(current()).isEmpty());
    }
    return !added.isEmpty() && tried(current()).isPresent();
  }

  /** The plan with every label that the statement can bear, or else the given one. */
  private GuessedValues withSlots(GuessedValues without) {
    if (bearable == null) {
      bearable =
          tried(statement.with(Map.of())).equals(tried(written)) ? statement.slots() : List.of();
    }
    // A cast may make a label unbearable. None comes back, so that the rounds end.
    Set<Slot> labelled = new HashSet<>();
    Optional<GuessedValues> values = label(bearable, labelled);
    bearable = bearable.stream().filter(labelled::contains).toList();
    return values.orElse(without);
  }

  /** Some expressions must stand bare, such as those in GROUPING. Halving finds them. */
  private Optional<GuessedValues> label(List<Slot> more, Set<Slot> labelled) {
    labelled.addAll(more);
    Optional<GuessedValues> values = trial(labelled);
    if (values.isPresent()) {
      return values;
    }
    more.forEach(labelled::remove);
    if (more.size() < 2) {
      return values;
    }
    Optional<GuessedValues> first = label(more.subList(0, more.size() / 2), labelled);
    return label(more.subList(more.size() / 2, more.size()), labelled).or(() -> first);
  }

  private Optional<GuessedValues> trial(Set<Slot> labelled) {
    try {
      return tried(statement.trial(casts.ofSlots(), labelled)).map(GuessedValues::new);
    } catch (RefusedStatementException _) {
      return Optional.empty();
    }
  }

  private Optional<QueryPlan> tried(String text) {
    try {
      return Optional.of(planner.apply(text));
    } catch (RefusedStatementException _) {
      return Optional.empty();
    }
  }

  private static boolean isTooFine(RefusedStatementException refusal) {
    return String.valueOf(refusal.getMessage()).contains("Needed scale");
  }

  private void showDoubles() {
    List<QueryTable.Builder> seen = tables.stream().map(QueryTable::toBuilder).toList();
    seen.stream()
        .flatMap(each -> each.getColumnsBuilderList().stream())
        .filter(SqlColumn.Builder::getGuessed)
        .forEach(each -> each.setOriginal(SqlTypes.of(Kind.DOUBLE)));
    viewMaker.accept(seen.stream().map(QueryTable.Builder::build).toList());
  }
}
