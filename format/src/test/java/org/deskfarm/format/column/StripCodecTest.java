package org.deskfarm.format.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StripCodecTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final StripCodec codec = new StripCodec();

  @Test
  void anyValuesComeBackFromStripsThatStartAtAnyBit() {
    for (int trial = 0; trial < 3000; trial++) {
      long[] values = new long[random.nextInt(1, 1 << random.nextInt(1, 12))];
      int usualShift = random.nextInt(64);
      int rarity = 1 << random.nextInt(10);
      for (int i = 0; i < values.length; i++) {
        int shift = random.nextInt(rarity) == 0 ? random.nextInt(trial % 12, 64) : usualShift;
        values[i] = trial % 2 == 0 ? random.nextLong() >>> shift : random.nextLong() >> shift;
      }
      if (trial % 5 == 0) {
        Arrays.sort(values);
      }
      roundTrip(values, random.nextInt(1, 70), random.nextInt(8));
    }
  }

  @Test
  void aHeavyTailTakesLittleMoreThanItsEntropy() {
    long[] values = new long[2048];
    Arrays.setAll(values, _ -> (long) Math.exp(12 + 2 * random.nextGaussian()));
    double entropy = (12 + Math.log(2 * Math.sqrt(2 * Math.PI * Math.E))) / Math.log(2);

    assertThat((double) roundTrip(values, 64, 0) / values.length).isLessThan(entropy + 0.5);
  }

  /** Leaves a gap of so many bits before each strip, and returns the bits that it all took. */
  private int roundTrip(long[] values, int strip, int gap) {
    int count = values.length;
    int room = StripCodec.MAX_HEADER_BYTES + count * (StripCodec.MAX_VALUE_BYTES + 2);
    byte[] bytes = new byte[room + ColumnCodec.SLACK];
    int written = codec.start(values, count, bytes, 0) * Byte.SIZE;
    for (int from = 0; from < count; from += strip) {
      written = codec.write(from, Math.min(from + strip, count), bytes, written + gap);
    }
    long[] state = new long[StripCodec.STATE_WORDS];
    long[] decoded = new long[count];
    int bit = StripCodec.readHeader(bytes, 0, state, 0) * Byte.SIZE;
    for (int from = 0; from < count; from += strip) {
      bit =
          StripCodec.read(bytes, bit + gap, state, 0, decoded, from, Math.min(from + strip, count));
      StripCodec.undo(state, 0, decoded, from, Math.min(from + strip, count));
    }
    assertThat(decoded).isEqualTo(values);
    assertThat(bit).isEqualTo(written);
    return bit;
  }
}
