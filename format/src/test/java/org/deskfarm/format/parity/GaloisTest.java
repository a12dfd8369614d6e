package org.deskfarm.format.parity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class GaloisTest {
  @Test
  void everyProductAndInverseMatchesLongMultiplication() {
    for (int a = 0; a < 256; a++) {
      for (int b = 0; b < 256; b++) {
        assertThat(Galois.multiply(a, b)).isEqualTo(longMultiply(a, b));
      }
      if (a > 0) {
        assertThat(longMultiply(a, Galois.inverse(a))).isEqualTo(1);
      }
    }
  }

  @Test
  void theKernelMatchesLongMultiplicationAndStopsAtItsLength() {
    Random random = new Random(1);
    for (int coefficient = 0; coefficient < 256; coefficient++) {
      byte[] term = new byte[4096];
      byte[] sum = new byte[4096];
      random.nextBytes(term);
      random.nextBytes(sum);
      int length = random.nextInt(4097);
      byte[] expected = sum.clone();
      for (int i = 0; i < length; i++) {
        expected[i] ^= (byte) longMultiply(coefficient, term[i] & 0xff);
      }

      Galois.multiplyAndAdd(coefficient, term, sum, length);

      assertThat(sum).isEqualTo(expected);
    }
  }

  /** Multiplies the polynomials, then divides by the modulus, with no tables. */
  private static int longMultiply(int a, int b) {
    int product = 0;
    for (int bit = 0; bit < 8; bit++) {
      product ^= ((b >> bit) & 1) * (a << bit);
    }
    for (int bit = 14; bit >= 8; bit--) {
      product ^= ((product >> bit) & 1) * (0x11d << (bit - 8));
    }
    return product;
  }
}
