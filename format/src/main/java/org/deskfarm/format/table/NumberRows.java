package org.deskfarm.format.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.deskfarm.format.column.Bits;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.LineDigest;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Table} of lines that differ only in their numbers, which are never spelled. It
 * takes checksums of the numbers before it holds them, so that the stored table can be checked.
 */
public final class NumberRows {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long LIMIT = Digits.WORD_LIMIT * Digits.WORD_LIMIT;
  private static final int MOST_NUMBER_BYTES = Digits.MOST + 1;
  private static final byte FLAGS = Table.NO_QUOTES | Table.NO_QUOTED_ROWS;

  /** More than the table's header, or a column's size, kind and numeral, take. */
  private static final int PART_OVERHEAD = 32;

  private static final int DIGITS_SHIFT = 56;

  /**
   * By a number's leading zeros: added to it, this gives its digits above {@link #DIGITS_SHIFT}.
   */
  private static final long[] TO_DIGITS = new long[Long.SIZE + 1];

  static {
    for (int bits = 1; bits <= Bits.length(LIMIT); bits++) {
      int fewest = Long.toString(1L << (bits - 1)).length();
      TO_DIGITS[Long.SIZE - bits] = ((fewest + 1L) << DIGITS_SHIFT) - Math.powExact(10L, fewest);
    }
  }

  private final ColumnCodec codec = new ColumnCodec();
  private final LineShape shape;
  private final long[][] columns;

  // For each column, Fletcher's checksum: the sum of its numbers, and the sum of those sums.
  private final long[] sums;
  private final long[] sumsOfSums;

  private ByteBuffer out = ByteBuffer.allocate(0);
  private long[] lineHashes = {};
  private long[] digits = {};
  private int rows;

  /** So many rows have their numbers counted in the text's length, and are in the digest. */
  private int measured;

  private int textLength;
  private long linesDigest;

  private NumberRows(LineShape shape) {
    this.shape = shape;
    columns = new long[shape.numerals.length][0];
    sums = new long[columns.length];
    sumsOfSums = new long[columns.length];
  }

  /** Empty rows that {@link #fit} these lines, if any do. */
  public static @Nullable NumberRows fitting(UnspelledText lines) {
    LineShape shape = LineShape.of(lines);
    return shape != null && fit(shape, lines) ? new NumberRows(shape) : null;
  }

  /** Whether these are whole lines like those that came before, with no number too long. */
  public boolean fit(UnspelledText lines) {
    return fit(shape, lines);
  }

  /** Whether the table would still be within its limit, however long these lines' numbers are. */
  public boolean haveRoomFor(UnspelledText lines) {
    int most = lines.length() + lines.count() * MOST_NUMBER_BYTES;
    int unmeasured = (rows - measured) * columns.length * MOST_NUMBER_BYTES;
    return textLength + unmeasured + most <= Table.MOST_TEXT_BYTES
        || textLength() + most <= Table.MOST_TEXT_BYTES;
  }

  /** Adds lines that fit. */
  public void add(UnspelledText lines) {
    int count = lines.count() / columns.length;
    for (int column = 0; column < columns.length; column++) {
      if (columns[column].length < rows + count) {
        columns[column] = Arrays.copyOf(columns[column], 2 * (rows + count));
      }
      addColumn(lines.numbers(), column, count);
    }
    textLength += lines.length();
    rows += count;
  }

  public int rows() {
    return rows;
  }

  public int textLength() {
    measure();
    return textLength;
  }

  /** What {@link LineDigest} would make of the rows' text. */
  public long linesDigest() {
    measure();
    return linesDigest;
  }

  /** Of the rows as they were added. */
  public long digest() {
    long digest = mix(mix(mix(shape.delimiter, FLAGS), rows), textLength());
    digest = mix(mix(digest, rows), rows - 1);
    for (int column = 0; column < columns.length; column++) {
      digest = mix(digest, shape.numerals[column], sums[column], sumsOfSums[column]);
    }
    return digest;
  }

  /** Decodes a stored table, and gives what {@link #digest} did if it has the same rows. */
  public static long digest(Table table) {
    int rows = table.rows();
    long digest = mix(table.delimiter(), table.flags());
    digest = mix(mix(digest, rows), table.textLength());
    digest = mix(mix(digest, table.lines()), table.linesBefore(rows - 1));
    for (int column = 0; column < table.columnCount(); column++) {
      Numeral numeral = table.column(column).asciiNumeral();
      digest = numeral == null ? 0 : mix(digest, numeral, table.column(column).part(0), rows);
    }
    return digest;
  }

  /** The table, up to the buffer's position. The next call reuses the buffer. */
  public ByteBuffer encode() {
    int most = (columns.length + 1) * (ColumnCodec.maxBytes(rows) + PART_OVERHEAD);
    out = out.capacity() < most ? ByteBuffer.allocate(most + most / 8) : out.clear();
    out.put(Table.VERSION).put(shape.delimiter).put(FLAGS);
    out.putInt(columns.length).putInt(rows).putInt(rows);
    // No row has a line end inside it.
    pack(out.putInt(0).position(), new long[rows]);
    for (int column = 0; column < columns.length; column++) {
      int start = out.putInt(0).position();
      shape.numerals[column].write(out.put(TableColumn.NUMERALS));
      pack(start, columns[column]);
    }
    return out;
  }

  public void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(sumsOfSums, 0);
    rows = 0;
    measured = 0;
    textLength = 0;
    linesDigest = 0;
  }

  private static boolean fit(LineShape shape, UnspelledText lines) {
    long[] numbers = lines.numbers();
    long outside = 0;
    for (int i = 0, count = lines.count(); i < count; i++) {
      outside |= (LIMIT - 1 - numbers[i]) | (LIMIT - 1 + numbers[i]);
    }
    return outside >= 0 && shape.fits(lines);
  }

  private void addColumn(long[] numbers, int column, int count) {
    long[] into = columns[column];
    long sum = sums[column];
    long sumOfSums = sumsOfSums[column];
    for (int row = rows, end = rows + count, at = column; row < end; row++, at += columns.length) {
      long number = numbers[at];
      into[row] = number;
      sum += number;
      sumOfSums += sum;
    }
    sums[column] = sum;
    sumsOfSums[column] = sumOfSums;
  }

  /** It waits until it must, since these loops use vectors, and gain from being long. */
  private void measure() {
    if (measured == rows) {
      return;
    } else if (digits.length < rows) {
      digits = new long[columns[0].length];
      lineHashes = new long[digits.length];
    }
    Arrays.fill(lineHashes, measured, rows, 0);
    for (int column = 0; column < columns.length; column++) {
      pad(columns[column], Math.powExact(10L, shape.numerals[column].leastDigits() - 1));
      countDigits();
      textLength += (int) extendLines(columns[column], shape.gaps[column]);
    }
    for (int row = measured; row < rows; row++) {
      linesDigest += LineDigest.finishLine(lineHashes[row]);
    }
    measured = rows;
  }

  /** Writes for each row a positive number with as many digits as it is spelled with. */
  private void pad(long[] numbers, long least) {
    long[] digits = this.digits;
    for (int row = measured, end = rows; row < end; row++) {
      long beyond = Math.abs(numbers[row]) - least;
      digits[row] = least + (beyond & ~(beyond >> 63));
    }
  }

  private void countDigits() {
    long[] digits = this.digits;
    for (int row = measured, end = rows; row < end; row++) {
      digits[row] =
          (digits[row] + TO_DIGITS[Long.numberOfLeadingZeros(digits[row])]) >>> DIGITS_SHIFT;
    }
  }

  /** Returns the length of the numbers as they are spelled. */
  private long extendLines(long[] numbers, long gap) {
    long moreIfNegative = LineDigest.extendGap(gap, '-') - gap;
    long[] digits = this.digits;
    long[] hashes = lineHashes;
    long length = 0;
    for (int row = measured, end = rows; row < end; row++) {
      long negative = numbers[row] >> 63;
      length += digits[row] - negative;
      hashes[row] =
          LineDigest.extendLine(
              hashes[row], gap + (moreIfNegative & negative), Math.abs(numbers[row]), digits[row]);
    }
    return length;
  }

  private void pack(int start, long[] values) {
    codec.forget();
    codec.write(values, rows, out);
    out.putInt(start - Integer.BYTES, out.position() - start);
  }

  private static long mix(long digest, Numeral numeral, long[] values, int rows) {
    long sum = 0;
    long sumOfSums = 0;
    for (int row = 0; row < rows; row++) {
      sum += values[row];
      sumOfSums += sum;
    }
    return mix(digest, numeral, sum, sumOfSums);
  }

  private static long mix(long digest, Numeral numeral, long sum, long sumOfSums) {
    long form = mix(mix(numeral.prefix(), numeral.prefixLength()), numeral.leastDigits());
    return mix(mix(mix(digest, form), sum), sumOfSums);
  }

  private static long mix(long digest, long value) {
    return Long.rotateLeft(digest * MULTIPLIER, 29) + value;
  }
}
