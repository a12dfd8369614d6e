package org.deskfarm.engine.input.infer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.infer.totals.TotalFinder;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.values.Currencies;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * Notes the rows that look like totals while a file is judged. Each is one, whatever its figures,
 * unless the whole file shows that records look so too.
 */
final class ApparentTotals implements TotalCheck {
  /** A grand total may follow the last subtotal, so once shows nothing. */
  private static final int REPEATS_OF_RECORDS = 2;

  private static final int MOST_SHAPES = 2_000;

  /** The rows that are the same but for their figures. */
  private static final class RowShape {
    final List<Long> lines = new ArrayList<>();
    long likeTotals;
    long likeRecords;

    /** How often one came straight after another, with nothing between them to add up. */
    long repeats;

    boolean isOfTotals() {
      return repeats < REPEATS_OF_RECORDS && likeRecords <= likeTotals;
    }
  }

  private final RowSplitter splitter;
  private final TotalLooks looks;
  private final Map<List<String>, RowShape> shapes = new HashMap<>();
  private final Text value = new Text();
  private @Nullable RowShape previous;

  ApparentTotals(Header header, RowSplitter splitter, TextOptions options) {
    this.splitter = splitter;
    looks = new TotalLooks(header, splitter, options);
  }

  @Override
  public void checkRow() {
    RowShape shape = null;
    if (looks.labelEnd() != TotalLooks.NONE) {
      shape = shapeOf(withoutFigures());
      shape.likeTotals++;
      shape.repeats += shape.equals(previous) ? 1 : 0;
      if (shape.lines.size() <= TotalFinder.MOST_TOTALS) {
        shape.lines.add(splitter.window.line);
      }
    } else if (looks.mayLackLabel() && splitter.value(0, value).isEmpty()) {
      List<String> values = withoutFigures();
      if (values.stream().allMatch(each -> each.isEmpty() || each.equals("0"))) {
        shapeOf(values).likeRecords++;
      }
    }
    previous = shape;
  }

  @Override
  public List<Long> noted() {
    return shapes.values().stream()
        .filter(RowShape::isOfTotals)
        .flatMap(shape -> shape.lines.stream())
        .toList();
  }

  @Override
  public boolean canSkip(Table table) {
    return true;
  }

  @Override
  public void skipTable() {
    previous = null;
  }

  @Override
  public boolean mayBeLabel(Text text, int from) {
    return looks.mayBeLabel(text, from);
  }

  @Override
  public boolean mayLackLabel() {
    return looks.mayLackLabel();
  }

  private List<String> withoutFigures() {
    return Header.values(splitter).stream()
        .map(each -> HeaderCheck.isFigure(Currencies.without(each)) ? "0" : each)
        .toList();
  }

  private RowShape shapeOf(List<String> values) {
    return shapes.computeIfAbsent(
        shapes.size() < MOST_SHAPES || shapes.containsKey(values) ? values : List.of(),
        _ -> new RowShape());
  }
}
