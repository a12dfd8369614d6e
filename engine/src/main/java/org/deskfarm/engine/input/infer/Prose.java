package org.deskfarm.engine.input.infer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.DateWords;
import org.deskfarm.format.table.Cells;
import org.jspecify.annotations.Nullable;

/**
 * What a judge needs of one table's column of free text. Most of its fields are prose: they open
 * with a word that no date or amount does, and are no marker of a missing value. Those are only
 * counted.
 *
 * @param others the remaining fields, as they were written, each with one more byte
 */
record Prose(int count, boolean hasDigits, List<byte[]> others) {
  /** A column isn't free text if it has more other fields than these, and a quarter of all. */
  private static final int FEW_OTHERS = 16;

  /** Null unless most of the fields are prose. */
  static @Nullable Prose in(Cells cells, int rows) {
    byte[] bytes = cells.bytes();
    var value = new Text();
    List<byte[]> others = new ArrayList<>();
    boolean hasDigits = false;
    for (int row = 0; row < rows; row++) {
      int start = cells.start(row);
      int end = cells.end(row);
      // Doubled quotes within it change neither of the two tests.
      int quotes = bytes[start] == '"' && end - start > 1 ? 1 : 0;
      value.wrap(bytes, start + quotes, end - start - 2 * quotes);
      if (DateWords.opensWithOther(value) && MissingMarkers.surelyExclude(value)) {
        hasDigits = hasDigits || ColumnSurvey.mayHaveDigit(value);
      } else if (others.size() > FEW_OTHERS + row / 4) {
        return null;
      } else {
        others.add(Arrays.copyOfRange(bytes, start, end + 1));
      }
    }
    return new Prose(rows - others.size(), hasDigits, others);
  }
}
