package org.deskfarm.api;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Adds doubles with no rounding until the end, so that their order never changes the result.
 *
 * <pre>{@code
 * DoubleSum total = new DoubleSum();
 * while (group.next()) {
 *   total.add(group, amount);
 * }
 * out.append(total.value()).endLine();
 * }</pre>
 */
public final class DoubleSum {
  /** Parts stay below this, so that adding two can't overflow. */
  private static final double CARRY = 0x1p1022;

  /** The sum is that of these, whose bits don't overlap (Shewchuk's expansion), and the carries. */
  private double[] parts = new double[4];

  private int size;
  private long carries;

  /** The sum of the infinities and NaNs, if there were any. */
  private double infinite;

  public DoubleSum() {}

  public DoubleSum add(double value) {
    if (!Double.isFinite(value)) {
      infinite += value;
      return this;
    }
    double rest = carry(value);
    int kept = 0;
    for (int i = 0; i < size; i++) {
      double rounded = rest + parts[i];
      double taken = rounded - rest;
      double lost = (rest - (rounded - taken)) + (parts[i] - taken);
      if (lost != 0) {
        parts[kept++] = lost;
      }
      rest = carry(rounded);
    }
    if (kept == parts.length) {
      parts = Arrays.copyOf(parts, 2 * kept);
    }
    parts[kept] = rest;
    size = rest == 0 ? kept : kept + 1;
    return this;
  }

  /** Adds a record's sum, unrounded. */
  public DoubleSum add(Tuple record, SumField field) {
    Text held = record.text(field.index);
    if (held.length() == Long.BYTES) {
      long first = ByteBuffer.wrap(held.bytes()).getLong(held.offset());
      return add(Double.longBitsToDouble(Field.ordered(first ^ Long.MIN_VALUE)));
    } else if (held.isEmpty()) {
      return this;
    }
    return addStored(
        new Text().wrap(held.bytes(), held.offset() + Long.BYTES, held.length() - Long.BYTES));
  }

  DoubleSum addStored(Text text) {
    ByteBuffer stored = ByteBuffer.wrap(text.bytes(), text.offset(), text.length());
    if (text.length() % Double.BYTES != 0) {
      stored.get();
      carries += stored.getLong();
    }
    while (stored.hasRemaining()) {
      add(stored.getDouble());
    }
    return this;
  }

  /** The double that is nearest to the exact sum. */
  public double value() {
    if (infinite != 0) {
      return infinite;
    }
    if (carries == 0 && size <= 2) {
      return (size > 0 ? parts[0] : 0) + (size > 1 ? parts[1] : 0);
    }
    BigDecimal sum = BigDecimal.ZERO;
    if (carries != 0) {
      sum = new BigDecimal(CARRY).multiply(BigDecimal.valueOf(carries));
    }
    for (int i = 0; i < size; i++) {
      sum = sum.add(new BigDecimal(parts[i]));
    }
    return sum.doubleValue();
  }

  /** Starts again from zero. */
  public DoubleSum clear() {
    size = 0;
    carries = 0;
    infinite = 0;
    return this;
  }

  /**
   * As a {@link SumField} holds it: its value, in bytes that sort as numbers do, and then its
   * {@link #stored} form if that value may be rounded.
   */
  Text held() {
    if (infinite != 0 || (carries == 0 && size <= 1)) {
      return held(value());
    }
    Text exact = stored();
    ByteBuffer held = ByteBuffer.allocate(Long.BYTES + exact.length());
    return text(held.putLong(sortable(value())).put(exact.bytes(), 0, exact.length()));
  }

  static Text held(double value) {
    return text(ByteBuffer.allocate(Long.BYTES).putLong(sortable(value)));
  }

  /** A byte and the carries, if there are any, and then doubles. */
  Text stored() {
    if (infinite != 0) {
      return text(ByteBuffer.allocate(Double.BYTES).putDouble(infinite));
    }
    int carryBytes = carries == 0 ? 0 : 1 + Long.BYTES;
    ByteBuffer stored = ByteBuffer.allocate(carryBytes + size * Double.BYTES);
    if (carries != 0) {
      stored.put((byte) 0).putLong(carries);
    }
    for (int i = 0; i < size; i++) {
      stored.putDouble(parts[i]);
    }
    return text(stored);
  }

  private static long sortable(double value) {
    // Adding zero turns -0.0 into 0.0, as reading the sum does.
    return Field.ordered(Double.doubleToLongBits(value + 0.0)) ^ Long.MIN_VALUE;
  }

  private static Text text(ByteBuffer full) {
    return new Text().wrap(full.array(), full.arrayOffset(), full.capacity());
  }

  /** Each subtraction is exact, since it leaves a smaller multiple of the value's last bit. */
  private double carry(double value) {
    double rest = value;
    while (Math.abs(rest) >= CARRY) {
      carries += rest > 0 ? 1 : -1;
      rest -= Math.copySign(CARRY, rest);
    }
    return rest;
  }
}
