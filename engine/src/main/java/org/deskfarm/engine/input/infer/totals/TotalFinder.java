package org.deskfarm.engine.input.infer.totals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a table's rows in order, and finds those whose figures are the sums of the rows that they
 * follow: since the table's start, a gap in it, or an earlier total.
 *
 * <p>Some sums are chance. So each is weighed in bits, by how seldom an ordinary row would match so
 * well, and a run of subtotals pools its evidence. journal/totals.md has the false alarms and the
 * misses that these weights give.
 */
public final class TotalFinder {
  /** So many are listed at most. Every seat holds the list. */
  public static final int MOST_TOTALS = 200;

  private static final double ENOUGH = 12;

  /** Many rows are tried, so each match must pay for that. */
  private static final double EACH_MATCH = -4;

  /** Only one row is last, and that is where totals are. */
  private static final double LAST_ROW = 11;

  private static final double FIRST_ROW = 6;
  private static final double HOPELESS = -9;

  /**
   * What earlier totals say for a row that isn't labelled as they are. Their terms coincide too.
   */
  private static final double MOST_FOR_PLAIN_ROW = 3;

  /** Such sums make a total even of a row that is labelled as records are. */
  static final double BEYOND_DOUBT = 20;

  /**
   * A record may be the sum of a few others, as a recovery is of its claim's payments. It takes so
   * many to doubt one at either end of a table, and so many elsewhere.
   */
  private static final int TERMS_AT_AN_END = 5;

  private static final int TERMS_ANYWHERE = 100;

  static final int MOST_LEVELS = 4;
  static final int SAMPLE_ROWS = 256;
  private static final int LABEL_COLUMNS = 16;

  // The places in `starts`. Those up to MOST_LEVELS follow the latest total of so many levels, and
  // the first follows the last but one of one level.
  private static final int TABLE = MOST_LEVELS + 1;
  private static final int GAPS = TABLE + 1;
  private static final int MATCHES = GAPS + 2;
  private static final int STARTS = MATCHES + 4;

  /** A place from which a total may count. */
  private record SumStart(List<RunningSum.Mark> marks, double score, @Nullable SumMatch after) {}

  private final RunningSum[] sums;
  private final @Nullable SumStart[] starts = new SumStart[STARTS];

  // By column, the bounds of the starts' sums.
  private final double[] lowest;
  private final double[] highest;

  private final List<SeenRow> sample = new ArrayList<>();
  private final List<double[]> sampleFigures = new ArrayList<>();
  private final NavigableMap<Long, SumMatch> found = new TreeMap<>();

  /** The columns that may hold figures. */
  private int[] summed;

  /** That of the latest row with a figure other than zero. */
  private @Nullable SumMatch latest;

  /** The line of that row, if it is labelled as records are, but is a sum beyond doubt; or 0. */
  private long control;

  private long gaps;

  private final List<LeadingTotals> leading;

  /** Those of them that later rows can matter to. */
  private final List<LeadingTotals> watched;

  public TotalFinder(int columns) {
    sums = new RunningSum[columns];
    Arrays.setAll(sums, _ -> new RunningSum());
    lowest = new double[columns];
    highest = new double[columns];
    summed = IntStream.range(0, columns).toArray();
    leading =
        IntStream.range(0, Math.min(columns, LABEL_COLUMNS))
            .mapToObj(column -> new LeadingTotals(column, sums))
            .toList();
    watched = new ArrayList<>(leading);
    start(TABLE, TABLE + 1, 0, null);
  }

  /** Gives the text of rows, which is seldom needed. */
  public interface RowTexts {
    /** A new copy. */
    SeenRow current();

    /** Null if it is no longer to be had. */
    @Nullable SeenRow previous();
  }

  /** Whether a label has a word for a total, in one of some twenty languages. */
  public static boolean hasWordForTotal(String label) {
    return RowLabel.hasWord(label);
  }

  /** The only columns whose figures {@link #add} looks at. The caller leaves it unchanged. */
  public int[] summedColumns() {
    return summed;
  }

  /** Something was left out before the next row, such as a blank row or a second header. */
  public void gap() {
    start(GAPS, MATCHES, -RunningSum.log2((double) ++gaps), null);
  }

  /** Takes the next row's figures by column, with NaN for each value that is none. */
  public void add(double[] figures, RowTexts texts) {
    boolean possible = latest != null || control != 0;
    for (int column : summed) {
      possible |= sums[column].mayMatch(figures[column], lowest[column], highest[column]);
    }
    if (possible || sample.size() < SAMPLE_ROWS) {
      addWithCare(figures, texts);
    } else {
      addUp(figures, texts);
    }
  }

  /**
   * Takes so many rows at once, by column, unless one of them needs a closer look. Then it takes
   * none, and returns false.
   */
  public boolean addIfPlain(double[][] columns, int rows) {
    if (latest != null || control != 0 || sample.size() < SAMPLE_ROWS || !watched.isEmpty()) {
      return false;
    }
    for (int column : summed) {
      if (sums[column].anyMayMatch(columns[column], rows, lowest[column], highest[column])) {
        return false;
      }
    }
    for (int column : summed) {
      sums[column].addAll(columns[column], rows);
    }
    return true;
  }

  /**
   * The lines of the totals, in order. There may be more than are listed if they are over {@link
   * #MOST_TOTALS}.
   *
   * @param last the row that was last added, and its figures
   */
  public List<Long> finish(@Nullable SeenRow beforeLast, @Nullable SeenRow last, double[] figures) {
    if (latest != null && latest.score() + LAST_ROW >= ENOUGH) {
      confirm(latest);
    }
    Map<Map<Integer, String>, Long> labelled =
        found.values().stream()
            .collect(Collectors.groupingBy(match -> match.label().cells(), Collectors.counting()));
    var lines = new TreeSet<Long>();
    for (SumMatch match : found.values()) {
      if (standsOut(match, labelled.getOrDefault(match.label().cells(), 0L))) {
        lines.add(match.line());
      }
    }
    if (control != 0) {
      lines.add(control);
    }
    leading.forEach(each -> lines.addAll(each.finish()));
    for (int row = 0; row < sample.size() && lines.isEmpty(); row++) {
      if (sumsUpAllOthers(row)) {
        lines.add(sample.get(row).line());
      }
    }
    if (last != null && new ClosingRow(last, figures, sums).sumsUp(sample)) {
      lines.add(last.line());
    }
    if (last != null
        && beforeLast != null
        && new OuterRow(last, figures, beforeLast).standsApart(sample)) {
      lines.add(last.line());
    }
    if (sample.size() > 1
        && new OuterRow(sample.getFirst(), sampleFigures.getFirst(), sample.get(1))
            .standsApart(sample)) {
      lines.add(sample.getFirst().line());
    }
    return List.copyOf(lines);
  }

  private void addUp(double[] figures, RowTexts texts) {
    for (int column : summed) {
      sums[column].add(figures[column]);
    }
    if (!watched.isEmpty()) {
      SeenRow early = sample.size() < SAMPLE_ROWS ? texts.current() : null;
      watched.removeIf(
          each -> !each.add(figures, () -> early != null ? early : texts.current(), early != null));
    }
  }

  private void addWithCare(double[] given, RowTexts texts) {
    double[] figures = new double[sums.length];
    Arrays.fill(figures, Double.NaN);
    boolean any = false;
    for (int column : summed) {
      figures[column] = given[column];
      any |= Math.abs(given[column]) > 0;
    }
    control = any ? 0 : control;
    SumMatch best = null;
    int bestLevels = 0;
    // A total of subtotals comes straight after the last of them.
    for (int levels = 1; any && levels <= (latest == null ? 1 : MOST_LEVELS); levels++) {
      for (SumStart start : starts) {
        SumMatch match = start == null ? null : match(figures, texts, start, levels);
        if (match != null && match.score() > (best == null ? HOPELESS : best.score())) {
          best = match;
          bestLevels = levels;
        }
      }
    }
    addUp(figures, texts);
    latest = any ? best : latest;
    if (best != null && best.score() >= ENOUGH) {
      confirm(best);
      latest = new SumMatch(best.line(), figures, best.label(), best.sums(), ENOUGH, null);
      start(bestLevels == 1 ? 0 : bestLevels, bestLevels + 1, ENOUGH, latest);
    } else if (best != null) {
      start(MATCHES, STARTS, best.score(), best);
    }
    if (sample.size() < SAMPLE_ROWS) {
      sample.add(texts.current());
      sampleFigures.add(figures);
      if (sample.size() == SAMPLE_ROWS) {
        summed = Arrays.stream(summed).filter(this::mayHoldFigures).toArray();
      }
    }
  }

  private @Nullable SumMatch match(double[] figures, RowTexts texts, SumStart start, int levels) {
    SumMatch earlier = levels > 1 ? latest : start.after;
    double[] bits = new double[figures.length];
    boolean any = false;
    long terms = 0;
    boolean repeats = earlier != null && levels == 1;
    for (int column = 0; column < bits.length; column++) {
      double figure = figures[column];
      bits[column] =
          Double.isNaN(figure) || figure == 0
              ? Double.NaN
              : sums[column].evidence(figure, start.marks.get(column), levels);
      any |= bits[column] >= 0;
      if (bits[column] > 0) {
        terms = Math.max(terms, sums[column].mark().terms() - start.marks.get(column).terms());
      }
      repeats &= !(bits[column] >= 0) || (earlier != null && earlier.figures()[column] == figure);
    }
    if (!any) {
      return null;
    }
    SeenRow row = texts.current();
    SeenRow previous = texts.previous();
    for (int column = 0; column < bits.length && previous != null; column++) {
      // A subtotal may repeat its group's year.
      if (bits[column] < 0 && row.value(column).equals(previous.value(column))) {
        bits[column] = Double.NaN;
      }
    }
    double evidence = SumMatch.weigh(bits);
    if (Double.isNaN(evidence)) {
      return null;
    }
    var label = RowLabel.of(row, figures, previous, earlier == null ? null : earlier.label());
    if (!label.saysTotal() && previous != null && RowLabel.isOfRecord(row, figures, previous)) {
      if (evidence < BEYOND_DOUBT || terms < TERMS_AT_AN_END) {
        return null;
      }
      control = row.line();
      if (terms < TERMS_ANYWHERE) {
        return null;
      }
    }
    double before = levels > 1 && earlier != null ? earlier.score() : start.score;
    if (label.bits() <= 0) {
      before = Math.min(before, MOST_FOR_PLAIN_ROW);
    }
    // Rows that go 1, 2, 3, 1, 2, 3 are one coincidence, not many.
    double score =
        label.saysTotal()
            ? Math.max(0, before) + evidence + label.bits()
            : before + (repeats ? 0 : evidence + label.bits());
    return new SumMatch(row.line(), figures, label, evidence, score + EACH_MATCH, earlier);
  }

  /** As a total does that was put, or sorted, above its terms. */
  private boolean sumsUpAllOthers(int row) {
    double[] figures = sampleFigures.get(row);
    double[] bits = new double[figures.length];
    Arrays.setAll(
        bits, c -> Double.isNaN(figures[c]) ? Double.NaN : sums[c].evidenceAmongOthers(figures[c]));
    double evidence = SumMatch.weigh(bits);
    if (!(evidence > 0)) {
      return false;
    }
    var label = RowLabel.of(sample.get(row), figures, null, null);
    double score = evidence + label.bits() + EACH_MATCH + (row == 0 ? FIRST_ROW : 0);
    return score >= ENOUGH
        && (label.saysTotal()
            || (row == 0 && evidence >= BEYOND_DOUBT && sample.size() > TERMS_AT_AN_END)
            || !RowLabel.isOfRecord(sample.get(row), figures, sample.get(row == 0 ? 1 : row - 1)))
        && standsOut(
            new SumMatch(sample.get(row).line(), figures, label, evidence, score, null), 1);
  }

  /** "Total" is also a kind of loss. Then most of the rows that have it are no sums. */
  private boolean standsOut(SumMatch match, long totalsSoLabelled) {
    return match.sums() >= (match.label().saysTotal() ? BEYOND_DOUBT / 2 : BEYOND_DOUBT)
        || IntStream.range(0, sample.size())
                // A group that adds up to nothing has a total too, but no telling one.
                .filter(
                    row ->
                        Arrays.stream(sampleFigures.get(row)).anyMatch(each -> Math.abs(each) > 0))
                .mapToObj(sample::get)
                .filter(row -> row.line() != match.line() && !found.containsKey(row.line()))
                .filter(match.label()::isOn)
                .count()
            < totalsSoLabelled;
  }

  private void confirm(SumMatch last) {
    // Some may yet prove to be records.
    for (SumMatch each = last;
        each != null && found.size() < 10 * MOST_TOTALS;
        each = each.earlier()) {
      found.putIfAbsent(each.line(), each);
    }
  }

  /** Adds a start here, and drops the oldest of those in some places. */
  private void start(int from, int to, double score, @Nullable SumMatch after) {
    System.arraycopy(starts, from, starts, from + 1, to - from - 1);
    starts[from] = new SumStart(Arrays.stream(sums).map(RunningSum::mark).toList(), score, after);
    Arrays.fill(lowest, 0);
    Arrays.fill(highest, 0);
    for (SumStart start : starts) {
      for (int column = 0; column < sums.length && start != null; column++) {
        lowest[column] = Math.min(lowest[column], start.marks.get(column).sum());
        highest[column] = Math.max(highest[column], start.marks.get(column).sum());
      }
    }
  }

  private boolean mayHoldFigures(int column) {
    return sampleFigures.stream().anyMatch(figures -> !Double.isNaN(figures[column]))
        || sample.stream()
            .allMatch(row -> row.value(column).equals(sample.getFirst().value(column)));
  }
}
