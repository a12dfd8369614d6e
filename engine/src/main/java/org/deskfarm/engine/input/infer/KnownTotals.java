package org.deskfarm.engine.input.infer;

import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.infer.totals.TotalFinder;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.FileVerdict;

/** Refuses the rows that a file's verdict lists as totals, unless an option has settled them. */
final class KnownTotals implements TotalCheck {
  private final RowSplitter splitter;
  private final long[] lines;
  private final boolean hasMore;
  private int next;

  KnownTotals(FileVerdict verdict, RowSplitter splitter) {
    this.splitter = splitter;
    lines = verdict.getTotalLinesList().stream().mapToLong(line -> line).toArray();
    hasMore = verdict.getMoreTotals();
  }

  @Override
  public void checkRow() {
    Window window = splitter.window;
    if (firstFrom(window.line) != window.line) {
      return;
    } else if (next == lines.length) {
      throw new BadRecordException(
          "the file has over %d totals of other rows, so only its put can see that none is left; give --skip-prefix to put, or give --allow totals"
              .formatted(lines.length));
    }
    // With its delimiter, the label Total isn't the start of "Total loss".
    List<String> values = Header.values(splitter);
    int label = (int) values.stream().takeWhile(String::isEmpty).count();
    boolean labelled = label + 1 < values.size() && TotalFinder.hasWordForTotal(values.get(label));
    throw TotalCheck.refusal(window, labelled ? splitter.start(label + 1) : window.end);
  }

  @Override
  public boolean canSkip(Table table) {
    return firstFrom(splitter.window.nextLine) >= splitter.window.nextLine + table.lines();
  }

  /** The first line from this one on that may have a total. */
  private long firstFrom(long line) {
    while (next < lines.length && lines[next] < line) {
      next++;
    }
    return next < lines.length ? lines[next] : hasMore ? line : Long.MAX_VALUE;
  }
}
