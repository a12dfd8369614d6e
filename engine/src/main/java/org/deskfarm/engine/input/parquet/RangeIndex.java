package org.deskfarm.engine.input.parquet;

import org.deskfarm.api.Text;

/** A column of evenly spaced whole numbers, of which pandas stores only the ends and the step. */
public record RangeIndex(String name, long start, long stop, long step) {
  /** As pandas has it, a note that was copied to a part of its table counts for nothing. */
  boolean fits(long rows) {
    return step != 0 && Math.max(0, Math.ceilDiv(stop - start, step)) == rows;
  }

  public ParquetValues after(long rowsBefore) {
    return new ParquetValues() {
      private long value;

      @Override
      public int seek(long row) {
        value = start + step * (rowsBefore + row);
        return 0;
      }

      @Override
      public boolean isNull(int at) {
        return false;
      }

      @Override
      public Text text(int at) {
        return Text.of(Long.toString(value));
      }

      @Override
      public long number(int at) {
        return value;
      }

      @Override
      public boolean isScaledBy(int decimals) {
        return decimals == 0;
      }
    };
  }
}
