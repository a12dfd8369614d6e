import java.nio.file.*;
import jdk.incubator.vector.*;
import org.deskfarm.format.text.Words;

public class Micro {
  static final long LOW = Words.LOW_BITS,
      HIGH = Words.HIGH_BITS,
      LF = Words.repeat(10),
      CR = Words.repeat(13),
      G = 0x0002040810204081L;
  static long D = Words.repeat(','), Q = Words.repeat('"');
  static byte[] bits = new byte[512], flags = new byte[4096];
  static long[] tmp = new long[512], sets = new long[64];
  static int[] marks = new int[8192];

  static void swar(byte[] b, int from) {
    long d = D, q = Q;
    byte[] o = bits;
    for (int i = 0; i < 512; i++) {
      long w = Words.at(b, from + i * 8), l = w & LOW;
      long x = ((l ^ d) + LOW) & ((l ^ q) + LOW) & ((l ^ LF) + LOW) & ((l ^ CR) + LOW);
      o[i] = (byte) (((~(x | w) & HIGH) * G) >>> 56);
    }
  }

  static void two(byte[] b, int from) {
    long d = D, q = Q;
    long[] t = tmp;
    byte[] o = bits;
    for (int i = 0; i < 512; i++) {
      long w = Words.at(b, from + i * 8), l = w & LOW;
      long x = ((l ^ d) + LOW) & ((l ^ q) + LOW) & ((l ^ LF) + LOW) & ((l ^ CR) + LOW);
      t[i] = ((~(x | w) & HIGH) * G) >>> 56;
    }
    for (int i = 0; i < 512; i++) o[i] = (byte) t[i];
  }

  static void one(byte[] b, int from) {
    long d = D, q = Q;
    long[] t = tmp;
    for (int i = 0; i < 512; i++) {
      long w = Words.at(b, from + i * 8), l = w & LOW;
      long x = ((l ^ d) + LOW) & ((l ^ q) + LOW) & ((l ^ LF) + LOW) & ((l ^ CR) + LOW);
      t[i] = ((~(x | w) & HIGH) * G) >>> 56;
    }
  }

  static final VectorSpecies<Byte> S = ByteVector.SPECIES_512;

  static void vec(byte[] b, int from) {
    for (int i = 0; i < 64; i++) {
      var v = ByteVector.fromArray(S, b, from + i * 64);
      sets[i] =
          v.eq((byte) ',').or(v.eq((byte) '"')).or(v.eq((byte) 10)).or(v.eq((byte) 13)).toLong();
    }
  }

  static int list(int from, int U) {
    return U == 8 ? l8(from) : l0(from);
  }

  static int l8(int from) {
    int[] m = marks;
    int c = 0;
    for (int g = 0; g < 64; g++) {
      long s = Words.at(bits, g * 8);
      int base = from + g * 64, n = c;
      c += Long.bitCount(s);
      do {
        for (int i = 0; i < 8; i++) {
          m[n + i] = base + Long.numberOfTrailingZeros(s);
          s &= s - 1;
        }
        n += 8;
      } while (s != 0);
    }
    return c;
  }

  static int l12(int from) {
    int[] m = marks;
    int c = 0;
    for (int g = 0; g < 64; g++) {
      long s = Words.at(bits, g * 8);
      int base = from + g * 64, n = c;
      c += Long.bitCount(s);
      for (int i = 0; i < 12; i++) {
        m[n + i] = base + Long.numberOfTrailingZeros(s);
        s &= s - 1;
      }
      n += 12;
      for (; s != 0; s &= s - 1) m[n++] = base + Long.numberOfTrailingZeros(s);
    }
    return c;
  }

  static int lm(int from) {
    int[] m = marks;
    int c = 0;
    for (int g = 0; g < 64; g++) {
      long s = Words.at(bits, g * 8);
      int base = from + g * 64, n = c;
      c += Long.bitCount(s);
      do {
        s = four(m, n, base, s);
        s = four(m, n + 4, base, s);
        s = four(m, n + 8, base, s);
        n += 12;
      } while (s != 0);
    }
    return c;
  }

  static long four(int[] m, int n, int base, long s) {
    m[n] = base + Long.numberOfTrailingZeros(s);
    s &= s - 1;
    m[n + 1] = base + Long.numberOfTrailingZeros(s);
    s &= s - 1;
    m[n + 2] = base + Long.numberOfTrailingZeros(s);
    s &= s - 1;
    m[n + 3] = base + Long.numberOfTrailingZeros(s);
    return s & (s - 1);
  }

  static int l0(int from) {
    int[] m = marks;
    int c = 0;
    for (int g = 0; g < 64; g++) {
      int base = from + g * 64;
      for (long s = Words.at(bits, g * 8); s != 0; s &= s - 1)
        m[c++] = base + Long.numberOfTrailingZeros(s);
    }
    return c;
  }

  public static void main(String[] a) throws Exception {
    byte[] b = Files.readAllBytes(Path.of(a[1]));
    byte[] w = new byte[1 << 18];
    var th = java.lang.management.ManagementFactory.getThreadMXBean();
    double best = 1e9, first = 0;
    for (int p = 0; p < 10; p++) {
      long t = th.getCurrentThreadCpuTime();
      for (int o = 0; o + w.length < b.length; o += w.length) {
        System.arraycopy(b, o, w, 0, w.length);
        run(a[0], w);
      }
      t = th.getCurrentThreadCpuTime() - t;
      if (p == 0) first = t / 1e6;
      best = Math.min(best, t / 1e6);
    }
    System.out.printf("%s first %.0f best %.1f ms%n", a[0], first, best);
  }

  static void run(String m, byte[] w) {
    for (int f = 0; f < w.length; f += 4096)
      switch (m) {
        case "swar" -> swar(w, f);
        case "two" -> two(w, f);
        case "one" -> one(w, f);
        case "vec" -> vec(w, f);
        case "l8" -> {
          swar(w, f);
          l8(f);
        }
        case "l12" -> {
          swar(w, f);
          l12(f);
        }
        case "lm" -> {
          swar(w, f);
          lm(f);
        }
        case "l0" -> {
          swar(w, f);
          l0(f);
        }
        default -> {}
      }
  }
}
