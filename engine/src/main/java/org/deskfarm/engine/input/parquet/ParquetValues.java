package org.deskfarm.engine.input.parquet;

import org.deskfarm.api.Text;

/** One column of a split of a Parquet file. Values are asked for by the place that seek gave. */
public interface ParquetValues {
  /** Returns where a row of the split is. Rows are passed in order, a batch at a time. */
  int seek(long row);

  boolean isNull(int at);

  /** The value's plain spelling. Empty for a null. */
  Text text(int at);

  long number(int at);

  /** Whether {@link #number} is the value times ten to this power. */
  boolean isScaledBy(int decimals);

  /** Whether {@link #number} is a day since 1970. */
  default boolean isDate() {
    return false;
  }

  default boolean isText() {
    return false;
  }

  /** The value if it is stored as a double, or else NaN. */
  default double real(int at) {
    return Double.NaN;
  }

  /** Ends the reading, and tells whether the values that were used are the file's. */
  default boolean wasIntact() {
    return true;
  }
}
