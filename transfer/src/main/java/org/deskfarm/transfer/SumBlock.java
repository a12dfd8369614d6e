package org.deskfarm.transfer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.parity.Galois;

/**
 * One block of a term or a sum, with a checksum that survives the arithmetic.
 *
 * <p>The checksum is the block's fold: the XOR of its runs of {@link #FOLD_BYTES}. Folding is
 * linear over GF(256), so the fold of a sum is the same sum of its terms' folds. Each term is
 * folded while its object's checksums still cover it, and the sum is checked once it has been
 * passed on.
 */
final class SumBlock {
  static final int FOLD_BYTES = 1024;

  private static final byte[] ZEROS = new byte[FOLD_BYTES];

  final byte[] bytes = new byte[Bytes.BLOCK_BYTES];

  /** What the fold of the bytes must be. */
  final byte[] fold = new byte[FOLD_BYTES];

  void clear() {
    // The quick compiler would fill them a byte at a time.
    for (int at = 0; at < bytes.length; at += FOLD_BYTES) {
      System.arraycopy(ZEROS, 0, bytes, at, FOLD_BYTES);
    }
    System.arraycopy(ZEROS, 0, fold, 0, FOLD_BYTES);
  }

  /** Takes the first {@code length} bytes to be right. */
  void takeFold(int length) {
    System.arraycopy(actualFold(length), 0, fold, 0, FOLD_BYTES);
  }

  void add(int coefficient, SumBlock term, int length) {
    Galois.multiplyAndAdd(coefficient, term.bytes, bytes, length);
    Galois.multiplyAndAdd(coefficient, term.fold, fold, FOLD_BYTES);
  }

  ByteBuffer view(int length) {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  void verify(int length) throws CorruptionException {
    if (!Arrays.equals(actualFold(length), fold)) {
      throw new CorruptionException("a sum of parity");
    }
  }

  private byte[] actualFold(int length) {
    // Copied in runs: a peer's quick compiler would make a call of each word read from bytes.
    LongBuffer words = words(bytes);
    long[] run = new long[FOLD_BYTES / Long.BYTES];
    long[] total = new long[run.length];
    for (int runs = length / FOLD_BYTES; runs > 0; runs--) {
      words.get(run);
      for (int i = 0; i < run.length; i++) {
        total[i] ^= run[i];
      }
    }
    byte[] actual = new byte[FOLD_BYTES];
    words(actual).put(total);
    for (int at = length - length % FOLD_BYTES; at < length; at++) {
      actual[at % FOLD_BYTES] ^= bytes[at];
    }
    return actual;
  }

  private static LongBuffer words(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
  }
}
