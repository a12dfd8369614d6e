package org.deskfarm.engine.input.infer.totals;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.deskfarm.api.Text;

/** A copy of a row's values. Few are ever looked at, so they are kept as bytes. */
public final class SeenRow {
  private final int[] ends;
  private byte[] bytes = {};
  private long line;

  public SeenRow(int columns) {
    ends = new int[columns];
  }

  /** Forgets the row that it had. */
  public SeenRow copy(long line, IntFunction<Text> values) {
    this.line = line;
    for (int column = 0, at = 0; column < ends.length; column++) {
      Text value = values.apply(column);
      if (bytes.length < at + value.length()) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length + 64, at + value.length()));
      }
      System.arraycopy(value.bytes(), value.offset(), bytes, at, value.length());
      at += value.length();
      ends[column] = at;
    }
    return this;
  }

  long line() {
    return line;
  }

  String value(int column) {
    int start = column == 0 ? 0 : ends[column - 1];
    return new String(bytes, start, ends[column] - start, UTF_8).strip();
  }
}
