package org.deskfarm.engine.input.scan;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.Batch;
import org.deskfarm.api.Column;
import org.deskfarm.api.Longs;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.table.Figures;
import org.jspecify.annotations.Nullable;

/**
 * A stored table as a batch. A column that is stored in the form that is asked for is given as it
 * was decoded. Any other is read row by row, which is also where bad values are put into words.
 */
final class TableBatch extends Batch {
  private static final int MOST_DERIVED = 64;

  private final TableRows rows;
  private final Dates dates;

  /** Arrays for columns that are worked out from stored ones. The first so many are in use. */
  private final List<long[]> derived = new ArrayList<>();

  private int used;
  private long sumOfDerived;

  TableBatch(TableRows rows, Dates dates) {
    this.rows = rows;
    this.dates = dates;
  }

  @Override
  public int size() {
    return rows.table.rows();
  }

  @Override
  public Row row(int index) {
    return rows.moveTo(index);
  }

  @Override
  public Longs getLongs(Column column) {
    long[] stored = rows.isDense(column) ? rows.wholeNumbers(column) : null;
    return stored != null ? column(stored) : super.getLongs(column);
  }

  @Override
  public Longs getLongs(Serial serial) {
    long[] stored = rows.isDense(serial.column()) ? rows.serials(serial) : null;
    return stored != null ? column(stored) : super.getLongs(serial);
  }

  @Override
  public Longs getScaled(Column column, int decimals) {
    Figures stored = rows.isDense(column) ? rows.figures(column) : null;
    return stored != null && stored.scale() == decimals
        ? column(stored.values())
        : super.getScaled(column, decimals);
  }

  @Override
  public Longs getEpochDays(Column column) {
    long[] days = inCalendar(column, 0);
    return days != null ? column(days) : super.getEpochDays(column);
  }

  @Override
  public Longs getYears(Column column) {
    long[] years = inCalendar(column, Integer.SIZE);
    return years != null ? column(years) : super.getYears(column);
  }

  void start() {
    used = 0;
    sumOfDerived = 0;
  }

  /** Whether the derived columns are as they were. A job can only read them. */
  boolean isIntact() {
    long sum = 0;
    for (int i = 0; i < used; i++) {
      sum += Sums.check(derived.get(i), size());
    }
    return sum == sumOfDerived;
  }

  /** One half of each row's date, as {@link Dates} holds it; or null. */
  private long @Nullable [] inCalendar(Column column, int shift) {
    if (used == MOST_DERIVED) {
      return null;
    } else if (used == derived.size()) {
      derived.add(new long[0]);
    }
    if (derived.get(used).length < size()) {
      derived.set(used, new long[size() + size() / 8]);
    }
    long[] halves = derived.get(used);
    long[] written = rows.storedDates(column);
    if (written == null || !dates.inCalendar(written, size(), shift, halves)) {
      rows.readDates(column, shift, halves);
    }
    used++;
    sumOfDerived += Sums.check(halves, size());
    return halves;
  }
}
