package org.deskfarm.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Many records, set a field at a time: see {@link Emitter#records}. Each column must have a value
 * for each record, and must not change until they are emitted. A field that is not set is zero,
 * empty or 1970-01-01.
 */
public final class Records {
  private final Emitter out;
  private final int count;

  /** By field, the numbers as the engine holds them; null for a field that has none. */
  private long[][] numbers = new long[8][];

  /** Each sets a field that is held as bytes, for the record that it is given. */
  private final List<IntConsumer> others = new ArrayList<>();

  Records(Emitter out, int count) {
    if (count < 0) {
      throw new IllegalArgumentException("There can't be " + count + " records.");
    }
    this.out = out;
    this.count = count;
  }

  public Records set(LongField field, Longs values) {
    return setNumbers(field, values);
  }

  /** Sets dates from their days since 1970-01-01, as {@link Batch#getEpochDays} gives them. */
  public Records setEpochDays(DateField field, Longs epochDays) {
    return setNumbers(field, epochDays);
  }

  public Records set(DoubleField field, double[] values) {
    requireCount(values.length);
    long[] held = new long[count];
    for (int i = 0; i < count; i++) {
      held[i] = Emitter.held(field, values[i]);
    }
    return put(field, held);
  }

  public Records set(SumField field, double[] values) {
    requireCount(values.length);
    others.add(record -> out.set(field, values[record]));
    return this;
  }

  /** The function is asked for each record's text as that is emitted, and may reuse one view. */
  public Records set(TextField field, IntFunction<Text> values) {
    others.add(record -> out.set(field, values.apply(record)));
    return this;
  }

  /** Sends all the records on, in order. */
  public void emit() {
    if (!others.isEmpty() || !out.emitColumns(numbers, count)) {
      emitWhere(record -> true);
    }
  }

  /** Sends on those records whose numbers, from 0, pass a test. */
  public void emitWhere(IntPredicate wanted) {
    for (int record = 0; record < count; record++) {
      if (wanted.test(record)) {
        emitOne(record);
      }
    }
  }

  private void emitOne(int record) {
    for (int field = 0; field < numbers.length; field++) {
      if (numbers[field] != null) {
        out.setNumber(field, numbers[field][record]);
      }
    }
    for (int i = 0; i < others.size(); i++) {
      others.get(i).accept(record);
    }
    out.emit();
  }

  private Records setNumbers(Field field, Longs values) {
    requireCount(values.size());
    if (field.flip == 0) {
      return put(field, values.values);
    }
    long[] held = values.toArray();
    for (int i = 0; i < count; i++) {
      held[i] ^= field.flip;
    }
    return put(field, held);
  }

  private Records put(Field field, long[] held) {
    if (field.index >= numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * field.index);
    }
    numbers[field.index] = held;
    return this;
  }

  private void requireCount(int values) {
    if (values != count) {
      throw new IllegalArgumentException(
          "A column has " + values + " values, for " + count + " records.");
    }
  }
}
