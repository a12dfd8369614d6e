package org.deskfarm.engine.input.values;

import java.time.DayOfWeek;
import java.time.Month;
import org.deskfarm.api.Text;

/** Finds the names of months and days in text, by their first three letters, in either case. */
public final class DateWords {
  private static final int MIXER = 0x9e3779b1;
  private static final int LOWER_CASE = 0x202020;
  private static final int EACH_BYTE = 0x01010101;
  private static final int THREE_BYTES = 0xffffff;

  /** Longer than the name of a currency. */
  private static final int WORD_LETTERS = 4;

  // Each name is at a slot that no other in its table has.
  private static final int[] MONTHS = table(Month.values());
  private static final int[] DAYS = table(DayOfWeek.values());

  private DateWords() {}

  /** Whether it has letters, but no word that starts as a month does, and no time. */
  static boolean areAllStray(Text text) {
    byte[] bytes = text.bytes();
    int start = text.offset();
    int end = start + text.length();
    int last = 0;
    for (int at = start; at < end; at++) {
      last = last << Byte.SIZE | (bytes[at] & 0xff);
      if ((isIn(MONTHS, last) && (byte) (last >>> 24) < 'A')
          || (bytes[at] == ':' && isDigit((byte) (last >>> Byte.SIZE)))) {
        return false;
      }
    }
    for (int at = start; at < end; at++) {
      if (bytes[at] >= 'A') {
        return true;
      }
    }
    return false;
  }

  /** Whether it starts with four letters, and not as a month or a day does. */
  public static boolean opensWithOther(Text text) {
    if (text.length() < WORD_LETTERS) {
      return false;
    }
    byte[] bytes = text.bytes();
    int at = text.offset();
    int first =
        bytes[at] << 24
            | (bytes[at + 1] & 0xff) << 16
            | (bytes[at + 2] & 0xff) << 8
            | (bytes[at + 3] & 0xff);
    int lower = first | EACH_BYTE * ' ';
    int letters = (lower + EACH_BYTE * (0x80 - 'a')) & ~(lower + EACH_BYTE * (0x7f - 'z')) & ~lower;
    return (~letters & EACH_BYTE << 7) == 0
        && !isIn(MONTHS, first >>> Byte.SIZE)
        && !isIn(DAYS, first >>> Byte.SIZE);
  }

  private static int[] table(Enum<?>[] names) {
    int[] table = new int[1 << Byte.SIZE];
    for (Enum<?> name : names) {
      int three = name.name().chars().limit(3).reduce(0, (all, next) -> all << Byte.SIZE | next);
      if (table[slot(three | LOWER_CASE)] != 0) {
        throw new AssertionError(name);
      }
      table[slot(three | LOWER_CASE)] = three | LOWER_CASE;
    }
    return table;
  }

  private static boolean isIn(int[] table, int bytes) {
    int three = (bytes & THREE_BYTES) | LOWER_CASE;
    return table[slot(three)] == three;
  }

  private static int slot(int three) {
    return (three * MIXER) >>> (Integer.SIZE - Byte.SIZE);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
