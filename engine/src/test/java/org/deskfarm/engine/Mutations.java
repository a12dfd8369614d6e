package org.deskfarm.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Feeds a decoder seeded changes of sound bytes. */
public final class Mutations {
  private static final int SEEDS = Boolean.getBoolean("slow") ? 1_000_000 : 10_000;
  private static final Duration PATIENCE = Duration.ofMillis(10L * SEEDS);
  private static final byte[] EDGES = {0, 1, 8, 56, 57, 64, 127, -128, -1};
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Mutations() {}

  /** Each must end soon, in a result or in {@code refusal} with a message, and allocate little. */
  public static void tryEach(
      byte[] sound,
      long mostAllocated,
      Class<? extends Exception> refusal,
      ThrowingConsumer<byte[]> decoder) {
    Assertions.assertTimeoutPreemptively(
        PATIENCE,
        () -> {
          decoder.accept(sound);
          int refused = 0;
          for (int seed = 0; seed < SEEDS; seed++) {
            byte[] changed = change(sound, new Random(seed * 0x9e3779b97f4a7c15L));
            long before = THREADS.getCurrentThreadAllocatedBytes();
            Throwable thrown = outcome(decoder, changed);
            long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
            if (thrown != null && (thrown.getClass() != refusal || thrown.getMessage() == null)) {
              throw new AssertionError("seed " + seed + " gave no clear error", thrown);
            }
            assertThat(allocated)
                .as("bytes allocated with seed %d", seed)
                .isLessThan(mostAllocated);
            refused += thrown == null ? 0 : 1;
          }
          assertThat(refused).as("changes that were refused").isStrictlyBetween(0, SEEDS);
        });
  }

  private static Throwable outcome(ThrowingConsumer<byte[]> decoder, byte[] bytes) {
    try {
      decoder.accept(bytes);
      return null;
    } catch (Throwable thrown) {
      return thrown;
    }
  }

  private static byte[] change(byte[] sound, Random random) {
    int length = random.nextInt(8) == 0 ? 1 + random.nextInt(sound.length + 8) : sound.length;
    byte[] bytes = Arrays.copyOf(sound, length);
    for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
      // Sizes and counts come first.
      int at = random.nextInt(random.nextInt(4) == 0 ? Math.min(32, length) : length);
      switch (random.nextInt(4)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        case 1 -> bytes[at] = EDGES[random.nextInt(EDGES.length)];
        case 2 -> bytes[at] = (byte) random.nextInt();
        default -> {
          int from = random.nextInt(length);
          int count = Math.min(random.nextInt(16), length - Math.max(from, at));
          System.arraycopy(bytes, from, bytes, at, count);
        }
      }
    }
    return bytes;
  }
}
