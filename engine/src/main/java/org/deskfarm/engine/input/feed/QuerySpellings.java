package org.deskfarm.engine.input.feed;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.ColumnType;

/** Reads those of DuckDB's spellings in a query's output that other files don't have. */
final class QuerySpellings {
  private static final Pattern MOMENT =
      Pattern.compile(
          "(?:(?<year>\\d+)-(?<month>\\d\\d)-(?<day>\\d\\d)(?<era> \\(BC\\))?)? ?"
              + "(?:(?<hour>\\d\\d):(?<minute>\\d\\d):(?<second>[\\d.]+)(?:\\+00)?)?");

  private QuerySpellings() {}

  /** Returns false if the field is spelled as in any file. */
  static boolean add(Text field, FedColumn into) {
    ColumnType type = into.type.getType();
    try {
      switch (type) {
        case UUID -> into.add(UUID.fromString(field.toString()));
        case BLOB -> addBlob(field.toString(), into);
        case FLOAT -> into.addReal(Float.parseFloat(asInJava(field)));
        case DOUBLE -> into.addReal(JavaDoubleParser.parseDouble(asInJava(field)));
        case DECIMAL -> {
          // A HUGEINT is stored as a DECIMAL(38,0), and may have one digit more.
          if (into.type.getScale() > 0 || field.length() <= ColumnTypes.LONG_PRECISION) {
            return false;
          }
          into.add(new BigInteger(field.toString()));
        }
        case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> {
          if (isOfOurTime(field)) {
            return false;
          }
          into.add(moment(field.toString(), type == ColumnType.DATE));
        }
        default -> {
          return false;
        }
      }
      return true;
    } catch (IllegalArgumentException
        | DateTimeException
        | ArithmeticException
        | IndexOutOfBoundsException e) {
      throw new BadRecordException(BadRecordException.quote(field.toString()) + " is no " + type);
    }
  }

  private static String asInJava(Text real) {
    String written = real.toString();
    return written.endsWith("nan") ? "NaN" : written.replace("inf", "Infinity");
  }

  private static boolean isOfOurTime(Text moment) {
    return moment.length() > 4
        && moment.byteAt(0) == '2'
        && moment.byteAt(1) == '0'
        && moment.byteAt(4) == '-'
        && (moment.length() <= Digits.DATE_LENGTH + 1
            || moment.byteAt(Digits.DATE_LENGTH + 1) != '(');
  }

  private static long moment(String written, boolean inDays) {
    if (written.endsWith("infinity")) {
      return (written.startsWith("-") ? -1 : 1) * (inDays ? Integer.MAX_VALUE : Long.MAX_VALUE);
    }
    Matcher parts = MOMENT.matcher(written);
    if (!parts.matches()) {
      throw new IllegalArgumentException(written);
    }
    ToIntFunction<String> part = name -> Integer.parseInt(parts.group(name));
    long day = 0;
    if (parts.group("year") != null) {
      int year = part.applyAsInt("year");
      day =
          LocalDate.of(
                  parts.group("era") == null ? year : 1 - year,
                  part.applyAsInt("month"),
                  part.applyAsInt("day"))
              .toEpochDay();
    }
    if (inDays || parts.group("hour") == null) {
      return inDays ? day : Math.multiplyExact(day, ValueRange.MICROS_PER_DAY);
    }
    return day * ValueRange.MICROS_PER_DAY
        + TimeUnit.MINUTES.toMicros(60L * part.applyAsInt("hour") + part.applyAsInt("minute"))
        + new BigDecimal(parts.group("second")).movePointRight(6).longValue();
  }

  /** A byte that isn't printable is written as \xAB. */
  private static void addBlob(String written, FedColumn into) {
    byte[] bytes = new byte[written.length()];
    int length = 0;
    for (int at = 0; at < written.length(); length++) {
      boolean escaped = written.charAt(at) == '\\';
      bytes[length] =
          (byte) (escaped ? HexFormat.fromHexDigits(written, at + 2, at + 4) : written.charAt(at));
      at += escaped ? 4 : 1;
    }
    into.addBytes(bytes, 0, length, false);
  }
}
