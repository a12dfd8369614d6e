package org.deskfarm.api;

import java.util.Objects;

/**
 * Consecutive rows of a CSV file: at least one. It and its columns can be read only until {@code
 * map} returns.
 *
 * <p>A column holds what {@link Row}'s accessor gives for each row, and is as strict. Read texts,
 * and columns in which some values may be empty or bad, through {@link #row}.
 */
public abstract class Batch {
  protected Batch() {}

  static Batch of(Row only) {
    return new Batch() {
      @Override
      public int size() {
        return 1;
      }

      @Override
      public Row row(int index) {
        Objects.checkIndex(index, 1);
        return only;
      }
    };
  }

  public abstract int size();

  /** One of the rows, from 0. It stands for that row until the next call on this batch. */
  public abstract Row row(int index);

  public Longs getLongs(Column column) {
    long[] values = new long[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getLong(column);
    }
    return Longs.of(values);
  }

  public Longs getLongs(Serial serial) {
    long[] values = new long[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getLong(serial);
    }
    return Longs.of(values);
  }

  public Longs getScaled(Column column, int decimals) {
    long[] values = new long[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getScaled(column, decimals);
    }
    return Longs.of(values);
  }

  public Longs getEpochDays(Column column) {
    long[] values = new long[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getEpochDay(column);
    }
    return Longs.of(values);
  }

  public Longs getYears(Column column) {
    long[] values = new long[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getYear(column);
    }
    return Longs.of(values);
  }

  /** A new array, which is the job's to change or keep. */
  public double[] getDoubles(Column column) {
    double[] values = new double[size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row(i).getDouble(column);
    }
    return values;
  }

  /** For readers: a column that is the start of an array. */
  protected final Longs column(long[] values) {
    return new Longs(values, size());
  }
}
