package org.deskfarm.engine.input.infer.totals;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.engine.input.infer.totals.RunningSum.Mark;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.ColumnSums;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.PartialSum;
import org.deskfarm.format.wire.PlacedFigure;

/**
 * Joins the sums of a file's splits, to tell whether the file is worth judging in one piece. A
 * false alarm costs only that reading.
 */
public final class SpanningTotals {
  /** Fewer are too often a sum by chance, and a split has more. */
  private static final int FEWEST_TERMS = 5;

  /** A figure that outweighs so many of its neighbours is seldom a record's. */
  private static final int MANY_TERMS = 100;

  private static final Mark START = new Mark(0, 0, 0);

  private SpanningTotals() {}

  /** Whether a file with these splits, in order, may have a total or a note that is not listed. */
  public static boolean mayBeUnlisted(List<FoundSchema> splits, FileVerdict listed) {
    Map<Integer, List<ColumnSums>> columns =
        splits.stream()
            .flatMap(split -> split.getSumsList().stream())
            .collect(Collectors.groupingBy(ColumnSums::getPlace));
    return splits.stream()
            .map(split -> Judgements.unlisted(split.getSummary().getVerdict(), listed))
            .anyMatch(own -> own.getTotalLinesCount() + own.getNoteLinesCount() > 0)
        || columns.values().stream()
            .anyMatch(column -> leads(column.getFirst(), listed) || follows(column, listed));
  }

  /** A total above terms that run on past the split is at least the sum of those in it. */
  private static boolean leads(ColumnSums first, FileVerdict listed) {
    PlacedFigure peak = first.getPeak();
    Mark before = after(START, peak.getBefore()).with(peak.getFigure());
    return !isListed(peak, listed)
        && before.terms() <= TotalFinder.SAMPLE_ROWS
        && first.getAll().getTerms() - before.terms() >= MANY_TERMS
        && Math.abs(peak.getFigure()) >= (first.getAll().getSize() - before.size()) / 2;
  }

  /** Whether a split's peak or last figure is the sum since the start, a gap or a listed total. */
  private static boolean follows(List<ColumnSums> column, FileVerdict listed) {
    Mark passed = START;
    Mark gap = START;
    Mark total = START;
    for (ColumnSums split : column) {
      for (PlacedFigure each : List.of(split.getPeak(), split.getLast())) {
        Mark at = after(passed, each.getBefore());
        if (isListed(each, listed)) {
          total = at.with(each.getFigure());
        } else if (Stream.of(START, gap, total)
            .anyMatch(since -> isSum(each.getFigure(), since, at, split.getUnit()))) {
          return true;
        }
      }
      gap = split.hasBeforeGap() ? after(passed, split.getBeforeGap()) : gap;
      passed = after(passed, split.getAll());
    }
    return false;
  }

  private static boolean isListed(PlacedFigure figure, FileVerdict listed) {
    return listed.getTotalLinesList().contains(figure.getLine());
  }

  private static boolean isSum(double figure, Mark from, Mark to, double unit) {
    long terms = to.terms() - from.terms();
    double error = Math.abs(to.sum() - from.sum() - figure);
    return figure != 0
        && terms >= FEWEST_TERMS
        && (error <= RunningSum.noise(to.size())
            || RunningSum.isWithinRounding(figure, error, terms, unit));
  }

  private static Mark after(Mark mark, PartialSum more) {
    return new Mark(
        mark.sum() + more.getSum(), mark.size() + more.getSize(), mark.terms() + more.getTerms());
  }
}
