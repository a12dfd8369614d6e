package org.deskfarm.format.table;

import java.util.Arrays;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.LineDigest;
import org.jspecify.annotations.Nullable;

/** What lines have in common if each field of theirs is a {@link Numeral}: all but the numbers. */
final class LineShape {
  private static final String DELIMITERS = ",;\t|";

  /** A field has at most a prefix, a minus, its digits and a delimiter. */
  private static final int MOST_COLUMNS = LineDigest.LONGEST_LINE / (Long.BYTES + Digits.MOST + 2);

  final byte delimiter;
  final Numeral[] numerals;

  /** One line without its numbers. */
  private final byte[] text;

  /** For each column, {@link LineDigest}'s hash of what lies before its number. */
  final long[] gaps;

  private final int[] places;

  private LineShape(byte delimiter, Numeral[] numerals, byte[] text, int[] places) {
    this.delimiter = delimiter;
    this.numerals = numerals;
    this.text = text;
    this.places = places;
    gaps = new long[numerals.length];
    for (int column = 0, at = 0; column < gaps.length; column++) {
      for (int end = at + Math.min(column, 1) + numerals[column].prefixLength(); at < end; at++) {
        gaps[column] = LineDigest.extendGap(gaps[column], text[at]);
      }
    }
  }

  /** The shape of the first line, or null if it isn't two or more numerals and a line feed. */
  static @Nullable LineShape of(UnspelledText lines) {
    byte[] text = lines.text();
    int end = 0;
    while (end < lines.length() && text[end] != '\n') {
      end++;
    }
    int columns = 0;
    while (columns < lines.count() && lines.position(columns) <= end) {
      columns++;
    }
    if (end == lines.length()
        || columns < 2
        || columns > MOST_COLUMNS
        || lines.position(columns - 1) != end) {
      return null;
    }
    byte delimiter = text[lines.position(0)];
    var numerals = new Numeral[columns];
    for (int column = 0, start = 0; column < columns; column++) {
      int position = lines.position(column);
      Numeral numeral = numeral(text, start, position, lines.leastDigits(column));
      if (numeral == null || (column < columns - 1 && text[position] != delimiter)) {
        return null;
      }
      numerals[column] = numeral;
      start = position + 1;
    }
    return DELIMITERS.indexOf(delimiter) < 0
        ? null
        : new LineShape(
            delimiter,
            numerals,
            Arrays.copyOf(text, end + 1),
            Arrays.copyOf(lines.places(), columns));
  }

  /** Whether the text is whole lines, all of this shape. */
  boolean fits(UnspelledText lines) {
    int columns = places.length;
    int rows = lines.count() / columns;
    int length = lines.length();
    if (rows * columns != lines.count() || rows * text.length != length) {
      return false;
    }
    int[] found = lines.places();
    int step = text.length << lines.digitsBits();
    int differences = 0;
    for (int i = columns, count = lines.count(); i < count; i++) {
      differences |= found[i] - found[i - columns] - step;
    }
    return differences == 0
        && Arrays.equals(places, 0, columns, found, 0, columns)
        && Arrays.equals(text, 0, text.length, lines.text(), 0, text.length)
        && Arrays.equals(lines.text(), 0, length - text.length, lines.text(), text.length, length);
  }

  private static @Nullable Numeral numeral(byte[] text, int start, int end, int leastDigits) {
    if (end < start || end - start > Long.BYTES || leastDigits > Digits.MOST) {
      return null;
    }
    long prefix = 0;
    for (int at = end - 1; at >= start; at--) {
      byte next = text[at];
      if (next < ' ' || next == '"' || DELIMITERS.indexOf(next) >= 0 || Template.isDigit(next)) {
        return null;
      }
      prefix = prefix << Byte.SIZE | next;
    }
    return new Numeral(prefix, end - start, leastDigits);
  }
}
