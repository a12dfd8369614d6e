package org.deskfarm.engine.input.infer;

import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.TextOptions;

/** Refuses whatever looks like a total in a file with no verdict, such as one that 0.3.0 stored. */
final class GuessedTotals implements TotalCheck {
  private final RowSplitter splitter;
  private final TotalLooks looks;
  private final Margins margins;

  GuessedTotals(Header header, RowSplitter splitter, TextOptions options) {
    this.splitter = splitter;
    looks = new TotalLooks(header, splitter, options);
    margins = new Margins(header, splitter, options);
  }

  @Override
  public void checkRow() {
    int end = looks.labelEnd();
    if (end != TotalLooks.NONE) {
      throw TotalCheck.refusal(splitter.window, end);
    }
    margins.checkRow();
  }

  @Override
  public boolean canSkip(Table table) {
    return margins.canSkip(table);
  }

  @Override
  public void skipTable() {
    margins.skipTable();
  }

  @Override
  public void checkEnd() {
    Margins.Suspect margin = margins.suspect();
    if (margin != null) {
      splitter.window.line = margin.line();
      throw margin.refusal();
    }
  }

  @Override
  public boolean mayBeLabel(Text text, int from) {
    return looks.mayBeLabel(text, from);
  }

  @Override
  public boolean mayLackLabel() {
    return looks.mayLackLabel();
  }
}
