package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.format.column.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Finds values' codes in a {@link SerialTable}. Splits' values may interleave, as the ids of
 * writers that take turns do. So they are looked up by a position, in which each split's lie side
 * by side: the value divided by the stride, as the arithmetic of 64 bits has it.
 */
final class SerialEncoder {
  record Stretch(long smallest, long largest) {}

  /** So many rows tell whether a block's order has left the values close together anyway. */
  private static final int SAMPLE = 32;

  /** The step between two random values is shorter than they are by about this. */
  private static final int SHORTER_STEP_BITS = 2;

  final SerialTable table;
  private final long least;

  // The stride is an odd number, which has an inverse, times a power of two.
  private final long odd;
  private final long inverse;
  private final int twos;

  private final int plainBits;
  private final int codeBits;

  // For each stretch of positions, in order.
  private final long[] firsts;
  private final long[] lasts;
  private final long[] firstCodes;

  private final int[] found = new int[PieceHeader.BLOCK_ROWS];

  private SerialEncoder(int field, long stride, List<Stretch> ofSplits, Stretch all) {
    least = all.smallest;
    twos = Long.numberOfTrailingZeros(stride);
    odd = stride >>> twos;
    inverse = inverse(odd);
    plainBits = Bits.length(all.largest - least);
    List<Stretch> positions = joinedPositions(ofSplits);
    firsts = positions.stream().mapToLong(Stretch::smallest).toArray();
    lasts = positions.stream().mapToLong(Stretch::largest).toArray();
    int countBits =
        Bits.length(
            positions.stream().mapToLong(each -> each.largest - each.smallest).max().orElse(0));
    long[] bases = Arrays.stream(firsts).map(this::value).sorted().toArray();
    firstCodes =
        Arrays.stream(firsts)
            .map(first -> (long) Arrays.binarySearch(bases, value(first)) << countBits)
            .toArray();
    codeBits = Bits.length(bases.length - 1) + countBits;
    table = new SerialTable(field, stride, countBits, bases);
  }

  /** Null if codes would be no shorter than the values, or these are too far apart. */
  static @Nullable SerialEncoder of(int field, long stride, List<Stretch> ofSplits) {
    var all =
        new Stretch(
            ofSplits.stream().mapToLong(Stretch::smallest).min().orElseThrow(),
            ofSplits.stream().mapToLong(Stretch::largest).max().orElseThrow());
    if (Bits.length(all.largest - all.smallest) > Bits.WIDEST) {
      return null;
    }
    var encoder = new SerialEncoder(field, stride, ofSplits, all);
    return encoder.codeBits < encoder.plainBits && encoder.firsts.length <= SerialTable.MOST_BASES
        ? encoder
        : null;
  }

  /** Whether a piece of so many records would save more than the table takes. */
  boolean repaysTable(long records) {
    return records * (plainBits - codeBits) > (firsts.length + 2L) * (plainBits + Byte.SIZE);
  }

  /** Whether a block's codes would be shorter than the steps between its values. */
  boolean suits(Rows block) {
    long[] values = block.columns[table.field];
    int steps = Math.min(block.size, SAMPLE) - 1;
    return Prediction.bits(values, values, 0, steps + 1) >= steps * (codeBits - SHORTER_STEP_BITS);
  }

  /** Returns false if a value has no code, as after a fold. */
  boolean encode(Rows block, long[] codes) {
    long[] values = block.columns[table.field];
    for (int row = 0; row < block.size; row++) {
      codes[row] = position(values[row]);
    }
    return lookUp(codes, block.size);
  }

  private boolean lookUp(long[] positions, int count) {
    Arrays.fill(found, 0, count, 0);
    BatchSearch.narrow(firsts, firsts.length, positions, 0, count, found);
    long outside = 0;
    for (int row = 0; row < count; row++) {
      long position = positions[row];
      int at = found[row];
      outside |= (position - firsts[at]) | (lasts[at] - position);
      positions[row] = firstCodes[at] + position - firsts[at];
    }
    return outside >= 0;
  }

  private long position(long value) {
    return Long.rotateRight((value - least) * inverse, twos);
  }

  private long value(long position) {
    return least + Long.rotateLeft(position, twos) * odd;
  }

  /**
   * By Newton's method. An odd number is its own inverse in three bits, and each step doubles that.
   */
  private static long inverse(long odd) {
    long inverse = odd;
    for (int bits = 3; bits < Long.SIZE; bits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  private List<Stretch> joinedPositions(List<Stretch> ofSplits) {
    List<Stretch> joined = new ArrayList<>();
    for (Stretch next :
        ofSplits.stream()
            .map(each -> new Stretch(position(each.smallest), position(each.largest)))
            .sorted(Comparator.comparingLong(Stretch::smallest))
            .toList()) {
      Stretch before =
          joined.isEmpty() || joined.getLast().largest < next.smallest ? next : joined.removeLast();
      joined.add(new Stretch(before.smallest, Math.max(before.largest, next.largest)));
    }
    return joined;
  }
}
