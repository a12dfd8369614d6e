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
  private static final byte FLAGS = Table.NO_QUOTES | Table.NO_QUOTED_ROWS;

  /** More than the table's header, or a column's size, kind and numeral, take. */
  private static final int PART_OVERHEAD = 32;

  private static final long[] POWERS = new long[Digits.MOST + 1];

  static {
    Arrays.setAll(POWERS, exponent -> Math.powExact(10L, exponent));
  }

  private final ColumnCodec codec = new ColumnCodec();
  private final LineShape shape;
  private final long[][] columns;

  // For each column, Fletcher's checksum: the sum of its numbers, and the sum of those sums.
  private final long[] sums;
  private final long[] sumsOfSums;

  private ByteBuffer out = ByteBuffer.allocate(0);
  private long[] lineHashes = {};
  private int rows;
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
    return textLength + lines.length() + lines.count() * (Digits.MOST + 1) <= Table.MOST_TEXT_BYTES;
  }

  /** Adds lines that fit. */
  public void add(UnspelledText lines) {
    int count = lines.count() / columns.length;
    lineHashes = lineHashes.length < count ? new long[count] : lineHashes;
    Arrays.fill(lineHashes, 0);
    for (int column = 0; column < columns.length; column++) {
      if (columns[column].length < rows + count) {
        columns[column] = Arrays.copyOf(columns[column], 2 * (rows + count));
      }
      addColumn(lines.numbers(), column, count);
    }
    linesDigest += sumOfLines(count);
    textLength += lines.length();
    rows += count;
  }

  public int rows() {
    return rows;
  }

  public int textLength() {
    return textLength;
  }

  /** What {@link LineDigest} would make of the rows' text. */
  public long linesDigest() {
    return linesDigest;
  }

  /** Of the rows as they were added. */
  public long digest() {
    long digest = mix(mix(mix(shape.delimiter, FLAGS), rows), textLength);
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
    int leastDigits = shape.numerals[column].leastDigits();
    long padded = POWERS[leastDigits - 1];
    long sum = sums[column];
    long sumOfSums = sumsOfSums[column];
    long gap = shape.gaps[column];
    long moreIfNegative = LineDigest.extendGap(gap, '-') - gap;
    long[] hashes = lineHashes;
    long length = 0;
    for (int i = 0, first = rows, width = columns.length; i < count; i++) {
      long number = numbers[i * width + column];
      into[first + i] = number;
      sum += number;
      sumOfSums += sum;
      long magnitude = Math.abs(number);
      long digits = digits(Math.max(magnitude, padded));
      long negative = number >> 63;
      length += digits - negative;
      hashes[i] =
          LineDigest.extendLine(hashes[i], gap + (moreIfNegative & negative), magnitude, digits);
    }
    sums[column] = sum;
    sumsOfSums[column] = sumOfSums;
    textLength += (int) length;
  }

  private long sumOfLines(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += LineDigest.finishLine(lineHashes[i]);
    }
    return sum;
  }

  /** 1233 / 4096 is just under the logarithm of two, so the guess is right or one too few. */
  private static long digits(long positive) {
    int guess = (Bits.length(positive) * 1233) >>> 12;
    return guess + ((POWERS[guess] - 1 - positive) >>> 63);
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
