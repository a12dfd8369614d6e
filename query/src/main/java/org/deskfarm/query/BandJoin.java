package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SqlType.Kind;

/**
 * Makes an equality of an inner join in which a value must lie between two of a small side's
 * columns. Each band lies in a grid whose cells are about as wide as it is, so in two cells at
 * most. A value then looks up its own cell in each grid that is in use, and needn't be sorted.
 */
record BandJoin(Join join, boolean bandsLeft, PlanColumn value, PlanColumn from, PlanColumn to) {
  /** With fewer, comparing every pair is as quick. */
  private static final int LEAST_BANDS = 32;

  private static final Set<Kind> NUMBERS = EnumSet.range(Kind.TINYINT, Kind.DECIMAL);
  private static final Set<Kind> MOMENTS = EnumSet.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  /** Of a join that has no equality. */
  static Optional<BandJoin> of(Join join, Relation left, Relation right) {
    if (join.getType() != Join.Type.INNER || join.getAsof()) {
      return Optional.empty();
    }
    return Stream.of(false, true)
        .filter(bandsLeft -> suits(bandsLeft ? left : right))
        .flatMap(bandsLeft -> withBands(join, bandsLeft).stream())
        .findFirst();
  }

  /** The rows lie as those with the values did. */
  Relation cut(StageChain chain, Relation left, Relation right) {
    Relation values = bandsLeft ? right : left;
    Relation bands = bandsLeft ? left : right;
    // Each pair is the value's, and then the band's.
    List<PlanColumn> widths = List.of(chain.column(Kind.DOUBLE), chain.column(Kind.DOUBLE));
    List<PlanColumn> cells = List.of(chain.column(Kind.DOUBLE), chain.column(Kind.DOUBLE));
    Join.Builder byCell = join.toBuilder().setBuildLeft(bandsLeft);
    for (List<PlanColumn> pair : List.of(widths, cells)) {
      byCell.addComparisons(
          0,
          Comparison.newBuilder()
              .setLeft(pair.get(bandsLeft ? 1 : 0))
              .setOperator("=")
              .setRight(pair.get(bandsLeft ? 0 : 1)));
    }
    SelectText inCells = inCells(bands, widths.getLast(), cells.getLast());
    SelectText grids =
        bands
            .broadcast()
            .select("DISTINCT " + width() + " AS " + name(widths.getFirst()), bounded());
    String cell =
        "*, floor(%s / %s) AS %s"
            .formatted(place(value), name(widths.getFirst()), name(cells.getFirst()));
    List<PlanColumn> passed = JoinPrinter.passed(join, left, right);
    List<SelectText> branches =
        values.branches().stream()
            .map(
                each ->
                    SelectText.joined(List.of(each, grids), "CROSS JOIN").selectFromJoin(cell, ""))
            .map(
                each ->
                    JoinPrinter.print(
                        byCell.build(),
                        bandsLeft ? inCells : each,
                        bandsLeft ? each : inCells,
                        passed,
                        List.of()))
            .toList();
    return new Relation(branches, passed, values.partitioning(), null);
  }

  private SelectText inCells(Relation bands, PlanColumn width, PlanColumn cell) {
    String cells =
        "CAST(unnest(generate_series(CAST(floor(%1$s / %3$s) AS BIGINT), CAST(floor(%2$s / %3$s) AS BIGINT))) AS DOUBLE)"
            .formatted(start(), end(), name(width));
    return bands
        .broadcast()
        .select("*, " + width() + " AS " + name(width), bounded())
        .select("*, " + cells + " AS " + name(cell), "");
  }

  /** Any other band holds nothing. */
  private String bounded() {
    return " WHERE " + name(from) + " <= " + name(to);
  }

  private String width() {
    return "pow(2, ceil(log2(greatest(%s - %s, 1e-100))))".formatted(end(), start());
  }

  // A band is widened by more than any rounding, since the join's own conditions decide.
  private String start() {
    return "(%1$s - abs(%1$s) * 1e-14)".formatted(place(from));
  }

  private String end() {
    return "(%1$s + abs(%1$s) * 1e-14)".formatted(place(to));
  }

  /** A finite double that rises with the value. NaN is the greatest, as in a comparison. */
  private static String place(PlanColumn column) {
    String number =
        MOMENTS.contains(column.getType().getKind())
            ? "coalesce(epoch(%1$s), if(%1$s > '1970-01-01', 1e150, -1e150))"
            : "CAST(%s AS DOUBLE)";
    return "greatest(least(" + number.formatted(name(column)) + ", 1e150), -1e150)";
  }

  private static String name(PlanColumn column) {
    return ExpressionPrinter.name(column);
  }

  private static boolean suits(Relation bands) {
    return bands.isSmall() && requireNonNull(bands.ceiling()).rows() >= LEAST_BANDS;
  }

  private static Optional<BandJoin> withBands(Join join, boolean bandsLeft) {
    Map<PlanColumn, PlanColumn> starts = new HashMap<>();
    Map<PlanColumn, PlanColumn> ends = new HashMap<>();
    for (Comparison each : join.getComparisonsList()) {
      PlanColumn value = bandsLeft ? each.getRight() : each.getLeft();
      PlanColumn bound = bandsLeft ? each.getLeft() : each.getRight();
      Kind kind = value.getType().getKind();
      if (each.getOperator().matches("[<>]=?")
          && value.getType().equals(bound.getType())
          && (NUMBERS.contains(kind) || MOMENTS.contains(kind))) {
        (each.getOperator().startsWith("<") == bandsLeft ? starts : ends).put(value, bound);
        PlanColumn from = starts.get(value);
        PlanColumn to = ends.get(value);
        if (from != null && to != null) {
          return Optional.of(new BandJoin(join, bandsLeft, value, from, to));
        }
      }
    }
    return Optional.empty();
  }
}
