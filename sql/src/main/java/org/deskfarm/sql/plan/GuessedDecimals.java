package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.DecimalLosses.Cure;
import org.deskfarm.sql.plan.GuessedValues.Origin;

/**
 * Keeps a guessed DECIMAL from giving a worse answer than a DOUBLE would. While the plan has {@link
 * DecimalLosses}, the statement is shown the columns that cause them with more digits, or as
 * doubles. A percentile gets a cast of its own first, so that a sum beside it stays exact.
 */
final class GuessedDecimals {
  /**
   * A statement with its casts.
   *
   * @param guessedResults the places of the answer's columns whose types nobody chose
   */
  record Rewritten(String statement, List<Integer> guessedResults) {}

  private final SyntaxTrees trees;
  private final List<QueryTable> tables;
  private final ObjIntConsumer<QueryTable> viewMaker;
  private final Function<String, QueryPlan> planner;
  private final List<Origin> guessed = new ArrayList<>();
  private final Map<Origin, Cure> applied = new HashMap<>();

  /**
   * @param viewMaker changes how later plans see the table at a place
   */
  GuessedDecimals(
      SyntaxTrees trees,
      List<QueryTable> tables,
      ObjIntConsumer<QueryTable> viewMaker,
      Function<String, QueryPlan> planner) {
    this.trees = trees;
    this.tables = tables;
    this.viewMaker = viewMaker;
    this.planner = planner;
    for (int table = 0; table < tables.size(); table++) {
      List<SqlColumn> columns = tables.get(table).getColumnsList();
      for (int at = 0; at < columns.size(); at++) {
        if (columns.get(at).getGuessed()) {
          guessed.add(new Origin(table, at, columns.get(at).getType().getScale()));
        }
      }
    }
  }

  /** Leaves the views as the statement needs them. */
  Rewritten rewrite(String written) {
    Optional<GuessedValues> onDoubles = guessed.isEmpty() ? Optional.empty() : onDoubles(written);
    String statement = written;
    boolean percentilesCast = false;
    while (!guessed.isEmpty()) {
      QueryPlan plain;
      try {
        plain = planner.apply(statement);
      } catch (RefusedStatementException refusal) {
        if (String.valueOf(refusal.getMessage()).contains("Needed scale")
            && apply(finestAsDoubles())) {
          continue;
        }
        // Planning it in earnest explains the refusal.
        break;
      }
      var values = new GuessedValues(plain);
      GuessedValues reference = onDoubles.orElse(values);
      if (values.results().isEmpty() && DecimalLosses.cures(values, reference).isEmpty()) {
        break;
      }
      var labelled = new LabelledStatement(trees, statement);
      Optional<GuessedValues> trial = tried(labelled, plain);
      values = trial.orElse(values);
      if (trial.isPresent() && !percentilesCast && hasPercentile(values)) {
        statement = labelled.withPercentilesOfDoubles(values);
        percentilesCast = true;
      } else if (!apply(DecimalLosses.cures(values, reference))) {
        return new Rewritten(statement, values.results());
      }
    }
    return new Rewritten(statement, List.of());
  }

  private Optional<GuessedValues> onDoubles(String statement) {
    show(guessed.stream().collect(Collectors.toMap(each -> each, _ -> Cure.DOUBLE)));
    try {
      return Optional.of(new GuessedValues(planner.apply(statement)));
    } catch (RefusedStatementException _) {
      return Optional.empty();
    } finally {
      show(applied);
    }
  }

  /** Without a trial the written casts pass for DuckDB's, which costs exactness but no digits. */
  private Optional<GuessedValues> tried(LabelledStatement statement, QueryPlan plain) {
    try {
      String trial = statement.trial();
      String unlabelled = statement.unlabelled();
      return !trial.equals(unlabelled) && planner.apply(unlabelled).equals(plain)
          ? Optional.of(new GuessedValues(planner.apply(trial)))
          : Optional.empty();
    } catch (RefusedStatementException _) {
      return Optional.empty();
    }
  }

  private static boolean hasPercentile(GuessedValues values) {
    return values.all().stream()
        .anyMatch(each -> each.guessed() && Interpolations.include(each.expression()));
  }

  /** For a product with more decimals than any DECIMAL, which leaves no plan to look at. */
  private Map<Origin, Cure> finestAsDoubles() {
    List<Origin> exact = guessed.stream().filter(each -> applied.get(each) != Cure.DOUBLE).toList();
    int scale = exact.stream().mapToInt(Origin::scale).max().orElse(0);
    return exact.stream()
        .filter(each -> each.scale() == scale)
        .collect(Collectors.toMap(each -> each, _ -> Cure.DOUBLE));
  }

  /** Returns whether anything has changed. A column that is wide in vain becomes a DOUBLE. */
  private boolean apply(Map<Origin, Cure> cures) {
    Map<Origin, Cure> before = Map.copyOf(applied);
    cures.forEach((origin, cure) -> applied.merge(origin, cure, (_, _) -> Cure.DOUBLE));
    if (applied.equals(before)) {
      return false;
    }
    show(applied);
    return true;
  }

  private void show(Map<Origin, Cure> cures) {
    List<QueryTable.Builder> seen = tables.stream().map(QueryTable::toBuilder).toList();
    cures.forEach(
        (origin, cure) -> {
          SqlColumn.Builder column = seen.get(origin.table()).getColumnsBuilder(origin.column());
          int digits = Math.max(column.getType().getPrecision(), ColumnTypes.SHORT_PRECISION + 1);
          column.setOriginal(
              cure == Cure.WIDE
                  ? SqlTypes.decimal(digits, origin.scale())
                  : SqlTypes.of(Kind.DOUBLE));
        });
    for (int place = 0; place < seen.size(); place++) {
      viewMaker.accept(seen.get(place).build(), place);
    }
  }
}
