package org.deskfarm.engine.input.infer.totals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.infer.totals.RunningSum.Mark;
import org.deskfarm.format.wire.ColumnSums;
import org.deskfarm.format.wire.PartialSum;
import org.deskfarm.format.wire.PlacedFigure;
import org.jspecify.annotations.Nullable;

/** Adds up the columns of one split, for {@link SpanningTotals}. */
public final class SplitAdder {
  private final RunningSum[] sums;
  private final double[] peaks;
  private final long[] peakLines;
  private final Mark[] beforePeaks;
  private final double[] lasts;
  private long lastLine;
  private Mark @Nullable [] beforeGap;

  public SplitAdder(int columns) {
    sums = new RunningSum[columns];
    Arrays.setAll(sums, _ -> new RunningSum());
    peaks = new double[columns];
    peakLines = new long[columns];
    beforePeaks = marks();
    lasts = new double[columns];
  }

  /** Takes the next row's figures in these columns, with NaN for each value that is none. */
  public void add(double[] figures, int[] places, long line) {
    lastLine = line;
    for (int place : places) {
      double figure = figures[place];
      if (Math.abs(figure) > Math.abs(peaks[place])) {
        peaks[place] = figure;
        peakLines[place] = line;
        beforePeaks[place] = sums[place].mark();
      }
      lasts[place] = figure;
      sums[place].add(figure);
    }
  }

  /** Something was left out before the next row. */
  public void gap() {
    beforeGap = marks();
  }

  public List<ColumnSums> finish() {
    return IntStream.range(0, sums.length)
        .filter(place -> sums[place].mark().terms() > 0)
        .mapToObj(this::column)
        .toList();
  }

  private ColumnSums column(int place) {
    Mark all = sums[place].mark();
    var column =
        ColumnSums.newBuilder()
            .setPlace(place)
            .setAll(partial(all))
            .setUnit(sums[place].unit())
            .setPeak(placed(peaks[place], peakLines[place], beforePeaks[place]));
    double last = lasts[place];
    if (Math.abs(last) > 0) {
      var before = new Mark(all.sum() - last, all.size() - Math.abs(last), all.terms() - 1);
      column.setLast(placed(last, lastLine, before));
    }
    return (beforeGap == null ? column : column.setBeforeGap(partial(beforeGap[place]))).build();
  }

  private Mark[] marks() {
    return Arrays.stream(sums).map(RunningSum::mark).toArray(Mark[]::new);
  }

  private static PlacedFigure placed(double figure, long line, Mark before) {
    return PlacedFigure.newBuilder()
        .setFigure(figure)
        .setLine(line)
        .setBefore(partial(before))
        .build();
  }

  private static PartialSum partial(Mark mark) {
    return PartialSum.newBuilder()
        .setSum(mark.sum())
        .setSize(mark.size())
        .setTerms(mark.terms())
        .build();
  }
}
