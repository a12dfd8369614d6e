package org.deskfarm.format.scan;

import static org.deskfarm.format.scan.Words.HIGH_BITS;

/** Reads and spells decimal digits eight at a time, with no branch on how many there are. */
public final class Digits {
  public static final long NOT_PLAIN = Long.MIN_VALUE;

  /** The most digits in a plain number. So many bytes must be readable before a number's end. */
  public static final int MOST = 2 * Long.BYTES;

  public static final int DATE_LENGTH = "YYYY-MM-DD".length();

  /** The first number that is more than a word of digits. */
  public static final long WORD_LIMIT = 100_000_000;

  private static final long ZEROS = Words.repeat('0');

  /** Added to a byte of 0 to 9, this leaves the high bit clear. */
  private static final long ABOVE_NINE = Words.repeat(0x7f - 9);

  /** "0000-00-" as a word, and where its dashes are. */
  private static final long DATE_TEMPLATE = 0x2d30302d30303030L;

  private static final long DASHES = 0xff0000ff00000000L;

  /** A power of two, so that no look-up needs a check. */
  private static final int LENGTHS = 2 * MOST;

  /** By a number's length, which bytes of the word that ends where it does are its own. */
  private static final long[] LAST_WORD = new long[LENGTHS];

  private static final long[] WORD_BEFORE = new long[LENGTHS];

  static {
    for (int digits = 1; digits <= MOST; digits++) {
      LAST_WORD[digits] = -1L << (Byte.SIZE * Math.max(0, Long.BYTES - digits));
      WORD_BEFORE[digits] = digits > Long.BYTES ? LAST_WORD[digits - Long.BYTES] : 0;
    }
  }

  private Digits() {}

  /** An optional minus and up to 16 digits, or else {@link #NOT_PLAIN}. */
  public static long number(byte[] bytes, int start, int end) {
    int minus = minus(bytes[start]);
    int digits = end - start - minus;
    if (digits < 1 || digits > MOST) {
      return NOT_PLAIN;
    }
    long last = lastWord(bytes, end, digits);
    long before = wordBefore(bytes, end, digits);
    if ((((last + ABOVE_NINE) | last | (before + ABOVE_NINE) | before) & HIGH_BITS) != 0) {
      return NOT_PLAIN;
    }
    long value = join(before) * WORD_LIMIT + join(last);
    return (value ^ -minus) + minus;
  }

  /** A byte for each of the last eight of so many digits, of 0 to 9 if that is what they are. */
  public static long lastWord(byte[] bytes, int end, int digits) {
    return (Words.at(bytes, end - Long.BYTES) ^ ZEROS) & LAST_WORD[digits & (LENGTHS - 1)];
  }

  /** The same for the eight before those. */
  public static long wordBefore(byte[] bytes, int end, int digits) {
    return (Words.at(bytes, end - MOST) ^ ZEROS) & WORD_BEFORE[digits & (LENGTHS - 1)];
  }

  /** Turns each such word into its number, in vector code. False unless all were digits. */
  public static boolean joinAll(long[] words, int count) {
    long all = 0;
    for (int i = 0; i < count; i++) {
      all |= (words[i] + ABOVE_NINE) | words[i];
      words[i] = joinPairs(words[i]);
    }
    for (int i = 0; i < count; i++) {
      words[i] = joinRest(words[i]);
    }
    return (all & HIGH_BITS) == 0;
  }

  /**
   * Turns the first eight bytes of each date into what {@link #date} gives, with the help of its
   * last eight. False unless all are plain.
   */
  public static boolean joinDates(long[] fronts, long[] backs, int count) {
    long wrong = 0;
    for (int i = 0; i < count; i++) {
      long front = fronts[i] ^ DATE_TEMPLATE;
      wrong |= front & DASHES;
      long day = (backs[i] ^ ZEROS) & 0xffff000000000000L;
      fronts[i] = (front & 0xffffffffL) | (front >>> Byte.SIZE & 0xffff00000000L) | day;
    }
    long all = 0;
    for (int i = 0; i < count; i++) {
      all |= (fronts[i] + ABOVE_NINE) | fronts[i];
      fronts[i] = joinPairs(fronts[i]);
    }
    long pairs = 0;
    for (int i = 0; i < count; i++) {
      long each = fronts[i];
      pairs |= each;
      fronts[i] = date(100 * (each & 0xff) + (each >>> 16 & 0xff), each >>> 32 & 0xff, each >>> 48);
    }
    return (wrong | (all & HIGH_BITS) | (pairs >>> 32 & 0xf0) | pairs >>> 53) == 0;
  }

  /** 1 for a minus sign, and otherwise 0. */
  public static int minus(byte character) {
    return (((character & 0xff) ^ '-') - 1) >>> 31;
  }

  /**
   * YYYY-MM-DD as the bits of its year, month and day, or else {@link #NOT_PLAIN}. It needn't be in
   * the calendar.
   */
  public static long date(byte[] bytes, int start, int end) {
    if (end - start != DATE_LENGTH) {
      return NOT_PLAIN;
    }
    long front = Words.at(bytes, start) ^ DATE_TEMPLATE;
    long back = (Words.at(bytes, start + 2) ^ ZEROS) >>> 48;
    long tooHigh = (front + ABOVE_NINE) | front | (back + ABOVE_NINE) | back;
    // Each byte becomes ten times itself plus the next.
    long pairs = 10 * front + (front >>> 8);
    long year = 100 * (pairs & 0xff) + ((pairs >>> 16) & 0xff);
    long month = (pairs >>> 40) & 0xff;
    long day = (10 * back + (back >>> 8)) & 0xff;
    return ((tooHigh & HIGH_BITS) | (front & DASHES) | month >>> 4 | day >>> 5) != 0
        ? NOT_PLAIN
        : date(year, month, day);
  }

  public static long date(long year, long month, long day) {
    return year << 9 | month << 5 | day;
  }

  public static int year(long date) {
    return (int) date >>> 9;
  }

  public static int month(long date) {
    return (int) date >>> 5 & 15;
  }

  public static int day(long date) {
    return (int) date & 31;
  }

  /** Writes what {@link #date} read. */
  public static void spellDate(long date, byte[] into, int start) {
    long digits = intoDigits(intoPairs(intoYearAndRest(date)));
    Words.put(into, start + 2, digits ^ ZEROS);
    Words.put(into, start, yearAndMonth(digits));
  }

  /** Turns each {@link #date} into the eight digits of YYYYMMDD, as {@link #splitAll} would. */
  public static void splitDates(long[] dates, int count) {
    for (int i = 0; i < count; i++) {
      dates[i] = intoYearAndRest(dates[i]);
    }
    splitFours(dates, count);
  }

  /** "YYYY-MM-", from such digits. */
  public static long yearAndMonth(long digits) {
    return ((digits & 0xffffffffL) | (digits & 0xffff00000000L) << 8) ^ DATE_TEMPLATE;
  }

  private static long intoYearAndRest(long date) {
    return (date & 0xffffffffL) >>> 9 | (100 * (date >>> 5 & 15) + (date & 31)) << 32;
  }

  /**
   * Writes all 16 digits of a magnitude up to {@code end}, and returns how many are significant.
   */
  public static int spell(long magnitude, byte[] into, int end) {
    // Most columns are all short or all long, so the processor foresees this.
    if (magnitude < WORD_LIMIT) {
      Words.put(into, end - MOST, ZEROS);
      return spellWord(magnitude, into, end);
    }
    long upper = magnitude / WORD_LIMIT;
    spellWord(magnitude - upper * WORD_LIMIT, into, end);
    return Long.BYTES + spellWord(upper, into, end - Long.BYTES);
  }

  /**
   * Turns each number below {@link #WORD_LIMIT} into eight bytes of 0 to 9. The JIT makes vector
   * code of each of these loops, but not of the three as one.
   */
  public static void splitAll(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = intoFours(values[i]);
    }
    splitFours(values, count);
  }

  private static void splitFours(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = intoPairs(values[i]);
    }
    for (int i = 0; i < count; i++) {
      values[i] = intoDigits(values[i]);
    }
  }

  private static int spellWord(long value, byte[] into, int end) {
    long digits = split(value);
    Words.put(into, end - Long.BYTES, digits ^ ZEROS);
    return Long.BYTES - (Long.numberOfTrailingZeros(digits) >>> 3);
  }

  /** Joins neighbouring digits into pairs, then fours, then the whole. */
  private static long join(long digits) {
    return joinRest(joinPairs(digits));
  }

  private static long joinPairs(long digits) {
    return ((digits * (1 + (10 << 8))) >>> 8) & 0x00ff00ff00ff00ffL;
  }

  private static long joinRest(long pairs) {
    long fours = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000ffff0000ffffL;
    return (fours * (1 + (10_000L << 32))) >>> 32;
  }

  /** The reverse of {@link #join}. Each product and shift is an exact division in its range. */
  private static long split(long value) {
    return intoDigits(intoPairs(intoFours(value)));
  }

  private static long intoFours(long value) {
    long upper = (value * 109_951_163) >>> 40;
    return upper | (value - 10_000 * upper) << 32;
  }

  private static long intoPairs(long fours) {
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    return hundreds | (fours - 100 * hundreds) << 16;
  }

  private static long intoDigits(long pairs) {
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (pairs - 10 * tens) << 8;
  }
}
