package org.deskfarm.api;

import java.time.LocalDate;

/** One record on its way from a map to a reducer. The engine reuses it: keep values, not it. */
public abstract class Tuple {
  protected Tuple() {}

  protected abstract long number(int field);

  /** May be a view that is reused. */
  protected abstract Text text(int field);

  public final long get(LongField field) {
    return number(field.index) ^ field.flip;
  }

  public final long get(CombinerField field) {
    return field.index < 0 ? 0 : number(field.index);
  }

  public final double get(DoubleField field) {
    return Double.longBitsToDouble(Field.ordered(number(field.index) ^ field.flip));
  }

  /** Rounded. To add up several records' sums, use {@link DoubleSum#add(Tuple, SumField)}. */
  public final double get(SumField field) {
    return new DoubleSum().add(this, field).value();
  }

  public final LocalDate get(DateField field) {
    return LocalDate.ofEpochDay(epochDay(field));
  }

  public final Text get(TextField field) {
    return text(field.index).copy(true);
  }

  /** The date as days since 1970-01-01, with no object made. */
  public final long epochDay(DateField field) {
    return number(field.index) ^ field.flip;
  }
}
