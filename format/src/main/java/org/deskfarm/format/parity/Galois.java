package org.deskfarm.format.parity;

/** Arithmetic in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. Elements are 0 to 255; + is XOR. */
public final class Galois {
  static final int POLYNOMIAL = 0x11d;

  /** Powers of x, twice over so that a sum of two logarithms needs no reducing. */
  private static final int[] POWERS = new int[510];

  private static final int[] LOGARITHMS = new int[256];

  static {
    int power = 1;
    for (int exponent = 0; exponent < 255; exponent++) {
      POWERS[exponent] = power;
      POWERS[exponent + 255] = power;
      LOGARITHMS[power] = exponent;
      power = power < 128 ? power << 1 : (power << 1) ^ POLYNOMIAL;
    }
  }

  private Galois() {}

  public static int multiply(int a, int b) {
    return a == 0 || b == 0 ? 0 : POWERS[LOGARITHMS[a] + LOGARITHMS[b]];
  }

  public static int inverse(int a) {
    if (a == 0) {
      throw new ArithmeticException("0 has no inverse");
    }
    return POWERS[255 - LOGARITHMS[a]];
  }
}
