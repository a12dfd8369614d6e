package org.deskfarm.engine.input.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.text.DatePattern;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates: YYYY-MM-DD fast, and other spellings where only one reading is possible. A date is
 * passed around as a long, with its year above its epoch day.
 */
public final class Dates {
  private static final int FIRST_YEAR = 1900;
  private static final int YEARS = 256;
  private static final int LAST_YEAR = 9999;

  /** A {@link Digits#date} has four bits for its month. */
  private static final int MONTH_CODES = 16;

  private static final int MONTH_BITS = Integer.numberOfTrailingZeros(MONTH_CODES * YEARS);

  /**
   * For each month from {@link #FIRST_YEAR}: the epoch day before its first, above five bits of its
   * length. A code that is no month has no days.
   */
  private static final int[] MONTHS = new int[MONTH_CODES * YEARS];

  static {
    int before = (int) LocalDate.of(FIRST_YEAR, 1, 1).toEpochDay() - 1;
    for (int i = 0; i < MONTHS.length; i++) {
      int month = i % MONTH_CODES;
      boolean leap = Year.isLeap(FIRST_YEAR + i / MONTH_CODES);
      int days = month >= 1 && month <= 12 ? Month.of(month).length(leap) : 0;
      MONTHS[i] = before << 5 | days;
      before += days;
    }
  }

  /** The years of two digits that Excel, POSIX and Python all put in the same century. */
  private static final int FIRST_UNDISPUTED = 1969;

  private static final int LAST_UNDISPUTED = 2029;

  private static final int MOST_LAYOUTS = 16;
  private static final int KEY_BYTES = 3 * Long.BYTES;
  private static final int SHORTEST = "1/1/24".length();
  private static final int LONGEST = 64;

  // What the given pattern may be like.
  private static final Pattern ALL_DIGITS = Pattern.compile("[yuMd]+(\\W[Hhk].*)?");
  private static final Pattern FIRST_SEPARATOR = Pattern.compile("(?:dd?|MM?|[yu]+)([-/. ])");
  private static final Pattern WORDS = Pattern.compile(".*(MMM|[LEe']|[^\\p{ASCII}]).*");
  private static final Pattern CLOCK_AT_END = Pattern.compile("(,? +|'T'|:)[Hhk]+:[^yuMd]*$");
  private static final Pattern DAY_MONTH_AND_YEAR = Pattern.compile("[yuMd\\W]*");
  private static final Pattern QUOTED = Pattern.compile("'[^']*'");
  private static final Pattern HOURS_OR_COUNTS = Pattern.compile(".*[HhkKDw].*");

  /** Built only if a file has a date that isn't plain. */
  private static final class Spellings {
    static final List<DatePattern> CERTAIN =
        Stream.of(
                "yyyy-M-d",
                "yyyy/M/d",
                "yyyy.M.d",
                "yyyyMMdd",
                "d-MMM-y",
                "dMMMy",
                "d/MMM/yyyy",
                "yyyy-MMM-d",
                "[EEEE, ][EEE, ]d MMMM yyyy",
                "[EEEE, ][EEE, ]d MMM yyyy",
                "[EEEE, ][EEE, ]MMMM d[,] yyyy",
                "[EEEE, ][EEE, ]MMM [ ]d[,] yyyy",
                "EEE MMM [ ]d HH:mm:ss [zzz ]yyyy")
            .map(DatePattern::new)
            .toList();

    /** As Unix writes a time. */
    static final DatePattern YEAR_LAST = CERTAIN.getLast();

    /** With slashes between their parts, those whose order or century an option must settle. */
    static final List<DatePattern> DOUBTFUL =
        Stream.of("d/M/y", "M/d/y", "d/MMM/y", "MMM/d/y", "dMMMy", "d MMM y")
            .map(DatePattern::new)
            .toList();

    static final Pattern YEAR_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  }

  private final String pattern;
  private final @Nullable DatePattern given;
  private final int firstYear;
  private final boolean allDigits;
  private final boolean hasWords;

  /** What follows the given pattern's first number; 0 if it starts in some other way. */
  private final byte separator;

  /** False if the given pattern has the year, then the day, and then the month. */
  private final boolean plainIsIso;

  /** The given pattern has only a day, a month and a year, before any time that has colons. */
  private final boolean dayMonthAndYear;

  /**
   * The given pattern has a time that {@link TimesOfDay#lengthBefore} can't find, or counts days.
   */
  private final boolean readWhole;

  private final DateCache known = new DateCache();
  private final DateCache knownAsGiven = new DateCache();
  private final Map<String, LearntDates> byLayout = new HashMap<>();
  private final byte[] key = new byte[KEY_BYTES];
  private final byte[] buffer = new byte[Digits.DATE_LENGTH + LONGEST];
  private final Text respelled = new Text();

  /**
   * The certain spelling that last fitted, which is tried first. No two read one text differently.
   */
  private int lastSpelling;

  public Dates(TextOptions options) {
    pattern = options.getDateFormat();
    firstYear = options.getFirstYear();
    allDigits = ALL_DIGITS.matcher(pattern).matches();
    Matcher start = FIRST_SEPARATOR.matcher(pattern);
    separator = start.lookingAt() ? (byte) start.group(1).charAt(0) : 0;
    hasWords = WORDS.matcher(pattern).matches();
    String date = CLOCK_AT_END.matcher(pattern).replaceFirst("");
    dayMonthAndYear = DAY_MONTH_AND_YEAR.matcher(date).matches();
    readWhole = HOURS_OR_COUNTS.matcher(QUOTED.matcher(date).replaceAll("")).matches();
    given = pattern.isEmpty() ? null : new DatePattern(pattern);
    plainIsIso = given == null || !pattern.matches("[^dM]*[yu].*d.*M.*");
  }

  public static int epochDay(long date) {
    return (int) date;
  }

  public static int year(long date) {
    return (int) (date >> Integer.SIZE);
  }

  /** Within its year. */
  public static long plusDays(long date, int days) {
    return pack(year(date), epochDay(date) + days);
  }

  /** A real date as YYYY-MM-DD, or else {@code NOT_PLAIN}. */
  public long plain(byte[] bytes, int from, int to) {
    long written = Digits.date(bytes, from, to);
    return written == NOT_PLAIN ? NOT_PLAIN : inCalendar(written);
  }

  /** The real date that a {@link Digits#date} stands for, or else {@code NOT_PLAIN}. */
  public long inCalendar(long written) {
    int index = ((int) written >>> 5) - MONTH_CODES * FIRST_YEAR;
    int day = Digits.day(written);
    if (index < 0 || index >= MONTH_CODES * YEARS || day == 0 || !plainIsIso) {
      return NOT_PLAIN;
    }
    int month = MONTHS[index];
    return day <= (month & 31) ? pack(Digits.year(written), (month >> 5) + day) : NOT_PLAIN;
  }

  /**
   * Writes a half of what {@link #inCalendar(long)} gives for each of some dates, from a bit up.
   * Returns false if any is not plain.
   */
  public boolean inCalendar(long[] written, int count, int shift, long[] halves) {
    if (!arePlain(written, count, halves)) {
      return false;
    } else if (shift == 0) {
      addDays(written, halves, count);
    } else {
      takeYears(written, halves, count);
    }
    return true;
  }

  /** Whether {@link #inCalendar(long)} takes each of them. It writes over {@code months}. */
  public boolean arePlain(long[] written, int count, long[] months) {
    for (int row = 0; row < count; row++) {
      months[row] = MONTHS[(int) monthIndex(written[row]) & (MONTHS.length - 1)];
    }
    return plainIsIso && areReal(written, months, count);
  }

  // These three are apart from the look-up, and so get vectors.
  private static boolean areReal(long[] written, long[] months, int count) {
    long outside = 0;
    for (int row = 0; row < count; row++) {
      long day = written[row] & 31;
      outside |=
          -(monthIndex(written[row]) >>> MONTH_BITS) | (day - 1) | ((months[row] & 31) - day);
    }
    return outside >= 0;
  }

  private static void addDays(long[] written, long[] months, int count) {
    for (int row = 0; row < count; row++) {
      months[row] = (months[row] >> 5) + (written[row] & 31);
    }
  }

  private static void takeYears(long[] written, long[] years, int count) {
    for (int row = 0; row < count; row++) {
      years[row] = written[row] >>> 9;
    }
  }

  private static long monthIndex(long written) {
    return (written >>> 5) - MONTH_CODES * FIRST_YEAR;
  }

  public long parse(Column column, Text text) {
    int length = TimesOfDay.lengthBefore(text);
    long date = lookUp(known, column, text, length, true);
    if (date != NOT_PLAIN) {
      return date;
    }
    String written = text.toString().strip();
    if (written.isEmpty()) {
      throw new BadRecordException(column + " is empty, and a date is needed");
    }
    // The time may come before the year.
    date = read(column, written, true);
    if (date != NOT_PLAIN) {
      return date;
    } else if (Spellings.YEAR_FIRST.matcher(written).matches()) {
      throw Numbers.bad(column, written, "is not a date in the calendar");
    }
    throw Numbers.bad(
        column,
        written,
        pattern.isEmpty()
            ? "is not a date as YYYY-MM-DD; give its spelling, as in --date-format dd/MM/yyyy or"
                + " --date-format MM/dd/yyyy"
            : "is not a date as --date-format " + pattern);
  }

  /** The date that a text's first so many bytes are, or else {@code NOT_PLAIN}. */
  public long parseStart(Column column, Text text, int length) {
    return lookUp(known, column, text, length, true);
  }

  /** What is known of dates that were stored in this layout. */
  public LearntDates learnt(String layout) {
    if (byLayout.size() >= MOST_LAYOUTS) {
      byLayout.clear();
    }
    return byLayout.computeIfAbsent(layout, _ -> new LearntDates());
  }

  /** Whether the given pattern has nothing between its numbers. */
  public boolean mayBeDigitsAlone() {
    return allDigits;
  }

  /** Whether YYYY-MM-DD is read as just that. */
  public boolean readsIso() {
    return plainIsIso;
  }

  /** Whether a date of three numbers or words, before its time, has its day as one of them. */
  public boolean haveDaysApart() {
    return dayMonthAndYear;
  }

  /** A date in the given format as YYYY-MM-DD, with any time after it as it was; or else null. */
  public @Nullable Text respell(Column column, Text text) {
    if (text.length() < SHORTEST - (readWhole ? 1 : 0) || text.length() > LONGEST) {
      return null;
    }
    Text whole = readWhole ? respellWhole(given, column, text) : null;
    if (whole != null || text.length() < SHORTEST || !startsAsGiven(text)) {
      return whole;
    }
    int length = TimesOfDay.lengthBeforeAny(text);
    long date =
        mayBeGiven(text, length) ? lookUp(knownAsGiven, column, text, length, false) : NOT_PLAIN;
    if (date == NOT_PLAIN) {
      return null;
    }
    var day = LocalDate.ofEpochDay(epochDay(date));
    Digits.spellDate(
        Digits.date(day.getYear(), day.getMonthValue(), day.getDayOfMonth()), buffer, 0);
    int rest = text.length() - length;
    System.arraycopy(text.bytes(), text.offset() + length, buffer, Digits.DATE_LENGTH, rest);
    if (rest > 0 && buffer[Digits.DATE_LENGTH] == ':') {
      buffer[Digits.DATE_LENGTH] = ' ';
    }
    return respelled.wrap(buffer, 0, Digits.DATE_LENGTH + rest);
  }

  /** The same for a date whose time comes before its year. */
  @Nullable Text respellYearLast(Column column, Text text) {
    return respellWhole(Spellings.YEAR_LAST, column, text);
  }

  /** Whether it has letters, but no month, time or given pattern that could account for them. */
  public boolean hasStrayWords(Text text) {
    return !hasWords && !readWhole && DateWords.areAllStray(text);
  }

  /** Quick, and true only if it starts with a word that no date starts with. */
  public boolean startsWithStrayWord(Text text) {
    return knowsStrayWords() && DateWords.opensWithOther(text);
  }

  /** Whether no date that it reads starts with a word other than a month's or a day's name. */
  public boolean knowsStrayWords() {
    return !hasWords && !readWhole && (given == null || separator != 0);
  }

  /** Whether some option would make a date of the text, or of what comes before its time. */
  public static boolean mayBeDate(Text text) {
    int length = TimesOfDay.lengthBeforeAny(text);
    if (length < SHORTEST || text.length() > LONGEST) {
      return false;
    }
    if (!hasEnoughParts(start(text, text.length()))) {
      return false;
    }
    String slashed = start(text, length).replace('-', '/').replace('.', '/');
    String firstWord = slashed.split(" ", 2)[0];
    return Spellings.DOUBTFUL.stream()
            .anyMatch(each -> each.read(slashed) != null || each.read(firstWord) != null)
        || Spellings.YEAR_LAST.read(start(text, text.length())) != null;
  }

  private @Nullable Text respellWhole(@Nullable DatePattern spelling, Column column, Text text) {
    String written = start(text, text.length());
    DatePattern.Reading reading = spelling == null ? null : spelling.read(written);
    long date = reading == null ? NOT_PLAIN : inCentury(column, written, reading);
    if (reading == null || date == NOT_PLAIN) {
      return null;
    } else if (reading.time() == null) {
      throw Numbers.bad(
          column,
          written,
          "has a time that --date-format "
              + pattern
              + " doesn't settle; write the hour as HH, or as hh with an a for AM and PM");
    }
    return Text.of(LocalDate.ofEpochDay(epochDay(date)) + reading.time());
  }

  /** Most values that are no dates lack the separator that follows the first number. */
  private boolean startsAsGiven(Text text) {
    boolean found = separator == 0;
    for (int i = 1; i < SHORTEST; i++) {
      found |= text.byteAt(i) == separator;
    }
    return found;
  }

  /** Spares the formatter most of the values that are no dates. */
  private boolean mayBeGiven(Text text, int length) {
    int digits = 0;
    int others = 0;
    for (int i = 0; i < length; i++) {
      digits += isDigit(text.byteAt(i)) ? 1 : 0;
      others += text.byteAt(i) >= 'A' ? 1 : 0;
    }
    return digits >= 3 && (digits < length || allDigits) && (others == 0 || hasWords);
  }

  private long lookUp(DateCache cache, Column column, Text text, int length, boolean certainToo) {
    if (length == 0 || length >= KEY_BYTES) {
      return read(column, start(text, length), certainToo);
    }
    Words.put(key, 0, 0);
    Words.put(key, Long.BYTES, 0);
    Words.put(key, 2 * Long.BYTES, (long) length << (Long.SIZE - Byte.SIZE));
    System.arraycopy(text.bytes(), text.offset(), key, 0, length);
    long first = Words.at(key, 0);
    long second = Words.at(key, Long.BYTES);
    long third = Words.at(key, 2 * Long.BYTES);
    long date = cache.get(first, second, third);
    if (date == NOT_PLAIN) {
      date = read(column, start(text, length), certainToo);
      if (date != NOT_PLAIN) {
        cache.put(first, second, third, date);
      }
    }
    return date;
  }

  private static String start(Text text, int length) {
    return new String(text.bytes(), text.offset(), length, UTF_8).strip();
  }

  private long read(Column column, String written, boolean certainToo) {
    DatePattern.Reading reading = given == null ? null : given.read(written);
    if (reading == null && certainToo && plainIsIso && hasEnoughParts(written)) {
      for (int i = 0; reading == null && i < Spellings.CERTAIN.size(); i++) {
        int spelling = (lastSpelling + i) % Spellings.CERTAIN.size();
        reading = Spellings.CERTAIN.get(spelling).read(written);
        lastSpelling = reading == null ? lastSpelling : spelling;
      }
    }
    return reading == null ? NOT_PLAIN : inCentury(column, written, reading);
  }

  /** Each of the {@link Spellings} has two numbers at least, or is eight digits. */
  private static boolean hasEnoughParts(String written) {
    int numbers = 0;
    int digits = 0;
    boolean inNumber = false;
    for (int at = 0; at < written.length(); at++) {
      boolean digit = written.charAt(at) >= '0' && written.charAt(at) <= '9';
      numbers += digit && !inNumber ? 1 : 0;
      digits += digit ? 1 : 0;
      inNumber = digit;
    }
    return numbers > 1 || digits >= "yyyyMMdd".length();
  }

  private long inCentury(Column column, String written, DatePattern.Reading reading) {
    if (reading.date().getYear() > LAST_YEAR) {
      return NOT_PLAIN;
    }
    LocalDate date = reading.date();
    int year = reading.twoDigitYear() ? fullYear(column, written, date.getYear()) : date.getYear();
    LocalDate moved = date.withYear(year);
    return moved.getDayOfMonth() == date.getDayOfMonth()
        ? pack(year, (int) moved.toEpochDay())
        : NOT_PLAIN;
  }

  private int fullYear(Column column, String written, int lastDigits) {
    int first = firstYear == 0 ? FIRST_UNDISPUTED : firstYear;
    int year = first + Math.floorMod(lastDigits - first, 100);
    if (firstYear == 0 && year > LAST_UNDISPUTED) {
      throw Numbers.bad(
          column,
          written,
          "has a two-digit year that may be %d or %d; give the earliest that it can be, as in --first-year 1930, to settle the century"
              .formatted(year - 100, year));
    }
    return year;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static long pack(int year, int epochDay) {
    return (long) year << Integer.SIZE | Integer.toUnsignedLong(epochDay);
  }
}
