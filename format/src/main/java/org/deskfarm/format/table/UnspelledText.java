package org.deskfarm.format.table;

/**
 * Text whose whole numbers have been kept apart from it, and not spelled.
 *
 * @param places for each number: its position in the text, above {@code digitsBits} bits that give
 *     the least number of digits to spell it with
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record UnspelledText(
    byte[] text, int length, long[] numbers, int[] places, int count, int digitsBits) {
  /** With its line feed, which it must have, and without its numbers. */
  public int firstLineLength() {
    int end = 0;
    while (text[end] != '\n') {
      end++;
    }
    return end + 1;
  }

  int position(int number) {
    return places[number] >>> digitsBits;
  }

  int leastDigits(int number) {
    return places[number] & ((1 << digitsBits) - 1);
  }
}
