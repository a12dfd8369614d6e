package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's built-in reducer, {@code aggregate}. A key names its function, as in {@code
 * LongValueSum:paid}. Strings here hold one byte in each character, so that any bytes survive.
 */
final class Aggregate {
  /** Takes keys and values. */
  interface Pairs {
    void accept(byte[] key, byte[] value) throws IOException;
  }

  private final boolean combining;
  private final Pairs output;
  private String key = "";
  private @Nullable Aggregator aggregator;

  /** When combining, keys keep their functions, and values can be aggregated again. */
  Aggregate(boolean combining, Pairs output) {
    this.combining = combining;
    this.output = output;
  }

  /** Takes pairs in the order of their keys. */
  void add(byte[] keyBytes, byte[] value) throws IOException {
    String next = new String(keyBytes, ISO_8859_1);
    if (!next.equals(key)) {
      finishKey();
      key = next;
    }
    try {
      if (aggregator == null) {
        aggregator = Aggregator.named(key.substring(0, Math.max(0, key.indexOf(':'))));
      }
      aggregator.add(new String(value, ISO_8859_1));
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new TaskException(
          Blame.PROGRAM,
          "aggregate can't take the key '%.100s' with the value '%.100s': %.200s"
              .formatted(new String(keyBytes, UTF_8), new String(value, UTF_8), e.getMessage()));
    }
  }

  void finishKey() throws IOException {
    if (aggregator != null && combining) {
      for (String value : aggregator.partial()) {
        emit(key, value);
      }
    } else if (aggregator != null) {
      emit(key.substring(key.indexOf(':') + 1), report(aggregator));
    }
    aggregator = null;
  }

  private String report(Aggregator finished) {
    try {
      return finished.report();
    } catch (ArithmeticException e) {
      throw new TaskException(
          Blame.PROGRAM,
          "aggregate can't take the key '%.100s': %.200s"
              .formatted(new String(key.getBytes(ISO_8859_1), UTF_8), e.getMessage()));
    }
  }

  private void emit(String name, String value) throws IOException {
    output.accept(name.getBytes(ISO_8859_1), value.getBytes(ISO_8859_1));
  }
}
