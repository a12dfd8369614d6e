package org.deskfarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A column of ids that are a fixed prefix and a fixed number of digits, such as {@code INV-00042}.
 * Their numbers read, sort and pack far better than their text. Keep it in a constant.
 *
 * <pre>{@code
 * static final Serial INVOICE = Serial.of(Column.named("invoice"), "INV-", 5);
 * long invoice = row.getLong(INVOICE);
 * }</pre>
 */
public final class Serial {
  private static final int MAX_DIGITS = 18;

  private final Column column;
  private final byte[] prefix;
  private final int digits;

  private Serial(Column column, byte[] prefix, int digits) {
    this.column = column;
    this.prefix = prefix;
    this.digits = digits;
  }

  public static Serial of(Column column, String prefix, int digits) {
    if (digits < 1 || digits > MAX_DIGITS) {
      throw new IllegalArgumentException("A serial has between 1 and 18 digits.");
    }
    return new Serial(column, prefix.getBytes(UTF_8), digits);
  }

  public Column column() {
    return column;
  }

  public String prefix() {
    return new String(prefix, UTF_8);
  }

  public int digits() {
    return digits;
  }

  long parse(Text id) {
    int start = id.offset();
    if (id.length() != prefix.length + digits
        || !Arrays.equals(prefix, 0, prefix.length, id.bytes(), start, start + prefix.length)) {
      return parsePadded(id);
    }
    long number = 0;
    for (int i = prefix.length; i < id.length(); i++) {
      int digit = id.byteAt(i) - '0';
      if (digit < 0 || digit > 9) {
        throw bad(id);
      }
      number = 10 * number + digit;
    }
    return number;
  }

  /** Fixed-width exports pad an id with spaces. */
  private long parsePadded(Text id) {
    Text bare = Text.of(id.toString().strip());
    if (bare.length() == id.length()) {
      throw bad(id);
    }
    return parse(bare);
  }

  private BadRecordException bad(Text id) {
    return new BadRecordException(
        "%s must be %s%d digits, not %s"
            .formatted(
                column,
                prefix.length == 0 ? "" : prefix() + " and ",
                digits,
                BadRecordException.quote(id.toString())));
  }
}
