package org.deskfarm.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text in aligned columns. */
public final class TextTable {
  private final String alignment;
  private final List<List<String>> rows = new ArrayList<>();

  /** Takes one letter for each column: {@code l} aligns it left, and {@code r} right. */
  public TextTable(String alignment) {
    this.alignment = alignment;
  }

  public void row(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> Escapes.line(cell.toString())).toList());
  }

  @Override
  public String toString() {
    int[] widths = new int[alignment.length()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    var text = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        String padding = " ".repeat(widths[column] - cell.length());
        boolean last = column == widths.length - 1;
        if (alignment.charAt(column) == 'r') {
          text.append(padding).append(cell);
        } else {
          text.append(cell).append(last ? "" : padding);
        }
        text.append(last ? "\n" : "  ");
      }
    }
    return text.toString();
  }
}
