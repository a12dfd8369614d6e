package org.deskfarm.api;

import java.time.LocalDate;

/** The record that a {@link Combiner} folds others into. Only its values can be set. */
public abstract class Total extends Tuple {
  private final DoubleSum sum = new DoubleSum();

  protected Total() {}

  protected abstract void setNumber(int field, long value);

  protected abstract void setText(int field, Text value);

  public final void set(LongField field, long value) {
    setNumber(field.index, value);
  }

  public final void set(CombinerField field, long value) {
    setNumber(field.index, value);
  }

  public final void set(DoubleField field, double value) {
    setNumber(field.index, Field.ordered(Double.doubleToLongBits(value)));
  }

  /** Adds another record's sum to this one's, exactly. */
  public final void add(SumField field, Tuple next) {
    setText(field.index, sum.clear().add(this, field).add(next, field).held());
  }

  public final void set(DateField field, LocalDate value) {
    setNumber(field.index, value.toEpochDay());
  }

  /** Sets a date from its days since 1970-01-01. */
  public final void setEpochDay(DateField field, long epochDay) {
    setNumber(field.index, epochDay);
  }

  public final void set(TextField field, Text value) {
    setText(field.index, value);
  }
}
