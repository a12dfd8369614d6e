package org.deskfarm.api;

import java.time.LocalDate;

/**
 * Where a map sends its records: set the fields, then {@link #emit}. A field that is not set is
 * zero, empty or 1970-01-01. Text is copied when it is set.
 *
 * <p>Several threads may emit. Each has the emitter to itself from a record's first {@code set}
 * until it calls {@link #emit} or {@link #discard}.
 */
public abstract class Emitter {
  protected Emitter() {}

  protected abstract void setNumber(int field, long value);

  protected abstract void setText(int field, Text value);

  /**
   * Sends the record on and starts a new one. In a run with no reducers, the record becomes a line
   * of the job's output, with tabs between its fields.
   */
  public abstract void emit();

  /** Unsets the fields that have been set since the last record, for a job that skips this one. */
  public void discard() {
    throw new UnsupportedOperationException();
  }

  /** Starts so many records, whose fields are then set a column at a time. */
  public final Records records(int count) {
    return new Records(this, count);
  }

  /**
   * Emits whole columns at once, or returns false to be given their records one by one. A field
   * whose column is null, or lies past the last, is not set.
   */
  protected boolean emitColumns(long[][] columns, int count) {
    return false;
  }

  /** The job's output, which a map may write only if the job runs with no reducers. */
  public abstract Output output();

  public final Emitter set(LongField field, long value) {
    setNumber(field.index, value ^ field.flip);
    return this;
  }

  public final Emitter set(DoubleField field, double value) {
    setNumber(field.index, held(field, value));
    return this;
  }

  public final Emitter set(SumField field, double value) {
    setText(field.index, DoubleSum.held(value));
    return this;
  }

  /** For a map that has added some values up itself. */
  public final Emitter set(SumField field, DoubleSum sum) {
    setText(field.index, sum.held());
    return this;
  }

  public final Emitter set(DateField field, LocalDate value) {
    return setEpochDay(field, value.toEpochDay());
  }

  public final Emitter set(TextField field, Text value) {
    setText(field.index, value);
    return this;
  }

  public final Emitter set(TextField field, String value) {
    return set(field, Text.of(value));
  }

  /** Sets a date from its days since 1970-01-01, as {@link Row#getEpochDay} gives them. */
  public final Emitter setEpochDay(DateField field, long epochDay) {
    setNumber(field.index, epochDay ^ field.flip);
    return this;
  }

  /** A double as the engine holds it. */
  static long held(DoubleField field, double value) {
    // Adding zero turns -0.0 into 0.0, and changes nothing else.
    double stored = field.isKey ? value + 0.0 : value;
    return Field.ordered(Double.doubleToLongBits(stored)) ^ field.flip;
  }
}
