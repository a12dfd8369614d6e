package org.deskfarm.api;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a job makes of one segment of a {@linkplain DivisibleGroups divisible group}: a few values,
 * which are read back in the order that they were added.
 */
public final class Summary {
  /** A number takes 9 bytes, and a text 5 more than its length. */
  public static final int MAX_BYTES = 4096;

  private enum Type {
    LONG,
    DOUBLE,
    TEXT,
    SUM
  }

  private final byte[] content;
  private final ByteBuffer values;

  Summary(byte[] content) {
    this.content = content;
    values = ByteBuffer.wrap(content);
  }

  public Summary add(long value) {
    start(Type.LONG, Long.BYTES).putLong(value);
    return this;
  }

  public Summary add(double value) {
    start(Type.DOUBLE, Double.BYTES).putDouble(value);
    return this;
  }

  public Summary add(Text value) {
    return add(Type.TEXT, value);
  }

  /** Without rounding it, so the total doesn't depend on where the group was cut. */
  public Summary add(DoubleSum value) {
    return add(Type.SUM, value.stored());
  }

  private Summary add(Type type, Text value) {
    start(type, (long) Integer.BYTES + value.length())
        .putInt(value.length())
        .put(value.bytes(), value.offset(), value.length());
    return this;
  }

  public boolean hasNext() {
    return values.hasRemaining();
  }

  public long nextLong() {
    return next(Type.LONG).getLong();
  }

  public double nextDouble() {
    return next(Type.DOUBLE).getDouble();
  }

  public Text nextText() {
    return nextBytes(Type.TEXT).copy(true);
  }

  /** Adds the next value, which was a {@link DoubleSum}, to a total. Returns that total. */
  public DoubleSum addNextTo(DoubleSum total) {
    return total.addStored(nextBytes(Type.SUM));
  }

  byte[] added() {
    return Arrays.copyOf(content, values.position());
  }

  private ByteBuffer start(Type type, long bytes) {
    if (bytes >= values.remaining()) {
      throw new IllegalStateException("A summary holds " + MAX_BYTES + " bytes at most.");
    }
    return values.put((byte) type.name().charAt(0));
  }

  private ByteBuffer next(Type type) {
    if (!hasNext() || values.get() != type.name().charAt(0)) {
      throw new IllegalStateException(
          "The summary's next value is no " + type + ". Read its values as they were added.");
    }
    return values;
  }

  private Text nextBytes(Type type) {
    int length = next(type).getInt();
    values.position(values.position() + length);
    return new Text().wrap(content, values.position() - length, length);
  }
}
