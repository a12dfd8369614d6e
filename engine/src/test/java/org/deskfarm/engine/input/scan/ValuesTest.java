package org.deskfarm.engine.input.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  private static final Column VALUE = Column.named("value");

  @Test
  void wholeNumbersOfEveryLengthAgreeWithTheJdk() throws IOException {
    var random = new Random(1);
    List<Long> numbers =
        Stream.concat(
                Stream.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L),
                Stream.generate(() -> random.nextLong() >> random.nextInt(64)).limit(20_000))
            .toList();
    assertReads(numbers, row -> row.getLong(VALUE));
  }

  @Test
  void decimalsAgreeWithTheJdk() throws IOException {
    var random = new Random(2);
    assertReads(
        Stream.generate(
                () -> (random.nextLong() >> random.nextInt(64)) / Math.pow(10, random.nextInt(12)))
            .limit(20_000)
            .toList(),
        row -> row.getDouble(VALUE));
  }

  @Test
  void everyDayOfFourCenturiesAgreesWithTheJdk() throws IOException {
    List<LocalDate> days = LocalDate.of(1800, 1, 1).datesUntil(LocalDate.of(2200, 1, 1)).toList();
    assertReads(days, row -> row.getDate(VALUE).withYear(row.getYear(VALUE)));
  }

  @Test
  void noOtherBytePassesForADigit() {
    for (char other = 1; other < 0x180; other++) {
      if (Character.isDigit(other) || "\". \u00a0".indexOf(other) >= 0) {
        continue;
      }
      for (int at = 1; at < 10; at++) {
        String number = new StringBuilder("1234567891234").insert(at, other).toString();
        assertThatThrownBy(() -> read("9" + number + "5", DEFAULTS, row -> row.getLong(VALUE)))
            .isInstanceOf(BadRecordException.class);
        var date = new StringBuilder("2024-11-11");
        if (date.charAt(at) != other && !Character.isWhitespace(other) && other != '-') {
          date.setCharAt(at, other);
          assertThatThrownBy(() -> read(date.toString(), DEFAULTS, row -> row.getDate(VALUE)))
              .isInstanceOf(BadRecordException.class);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "' 12 '||12",
        "+12||12",
        "1e+05||100000",
        "2.5104E+04||25104",
        "0012||12",
        "1.0E7||10000000",
        "3.305E+03||3305",
        "200-||-200",
        "' -   '||0",
        "$1,234.00||1234",
        "1.234,00 €|,|1234",
        "11,23,592|.|1123592",
        "12.00||12",
        "(12)||-12",
        "−12||-12",
        "1 234 567||1234567",
        "1,234|.|1234",
        "1.234,00|,|1234",
        "1.000|.|1"
      })
  void wholeNumbersAsPeopleWriteThem(String written, String mark, long value) throws IOException {
    long read = read(written, decimalMark(mark), row -> row.getLong(VALUE));
    assertThat(read).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|is empty",
        "-|not a number",
        "-1-|not a number",
        "1-2|not a number",
        "(12|not a number",
        "NULL|not a number",
        "12.5|not a whole number",
        "1.234,00|--decimal-mark",
        "1,234|--decimal-mark",
        "1.000|--decimal-mark",
        "1.23E+15|exponent",
        "9223372036854775808|64 bits",
        "-9223372036854775809|64 bits",
        "18446744073709551617|64 bits"
      })
  void doubtfulWholeNumbersAreRefused(String written, String cause) {
    assertThatThrownBy(() -> read(written, DEFAULTS, row -> row.getLong(VALUE)))
        .hasMessageContaining(cause);
  }

  @Test
  void decimalsFollowTheDecimalMark() throws IOException {
    Function<Row, Double> decimal = row -> row.getDouble(VALUE);
    assertThat(read("1.234", DEFAULTS, decimal)).isEqualTo(1.234);
    assertThat(read("1.234", decimalMark(","), decimal)).isEqualTo(1234);
    assertThat(read("-1,5", decimalMark(","), decimal)).isEqualTo(-1.5);
    assertThatThrownBy(() -> read("1,5", DEFAULTS, decimal)).hasMessageContaining("--decimal-mark");
    for (String bad : List.of("NaN", "Infinity", "1e999", "0x10", "1d", ".", "1.2.3")) {
      assertThatThrownBy(() -> read(bad, DEFAULTS, decimal)).isInstanceOf(BadRecordException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-2-1",
        " 2024-02-01",
        "2024/02/01",
        "20240201",
        "01-FEB-2024",
        "1 February 2024",
        "Feb 1, 2024",
        "01FEB2024",
        "01FEB24:13:45:00",
        "1-Feb-24",
        "Feb  1 2024 12:00AM",
        "Thursday, February 1, 2024",
        "Thu Feb 01 13:45:00 UTC 2024",
        "2024-02-01 23:59:59.123456+01",
        "2024-02-01 00:00:00",
        "2024-02-01 24:00",
        "2024-02-01 1:05 p.m. EST",
        "2024-02-01 13:45:00 -0500 EST",
        "2024-02-01T13:45:00,5-05:00",
        "2024-02-01 00:00:00+00:53:28",
        "Feb  1 2024 12:00:00:000AM",
        "2024-02-01T00:00:00.000Z"
      })
  void datesWithOneReading(String written) throws IOException {
    LocalDate date = read(written, DEFAULTS, row -> row.getDate(VALUE));
    assertThat(date).isEqualTo("2024-02-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2023-02-29",
        "2024-04-31",
        "2024-13-01",
        "2024-00-10",
        "2024-01-00",
        "1900-02-29"
      })
  void impossibleDatesAreRefused(String written) {
    assertThatThrownBy(() -> read(written, DEFAULTS, row -> row.getYear(VALUE)))
        .hasMessageContaining("not a date in the calendar");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-01-01 99:99",
        "2024-01-01 10:305",
        "2024-01-01 00:00 - 2024-03-01 00:00",
        "2024-01-01T00:00-2024-03-01T00:00",
        "2024-01-01 00:00,2024-03-01",
        "2024-01-01 00:00 to 1 March"
      })
  void onlyATimeAndItsZoneAreDropped(String written) {
    assertThatThrownBy(() -> read(written, DEFAULTS, row -> row.getYear(VALUE)))
        .hasMessageContaining("is not a date");
  }

  @Test
  void ambiguousDatesNeedTheirFormat() throws IOException {
    Function<Row, LocalDate> date = row -> row.getDate(VALUE);
    assertThatThrownBy(() -> read("01/02/2024", DEFAULTS, date))
        .hasMessageContaining("--date-format");
    assertThat(read("01/02/2024", dateFormat("dd/MM/yyyy"), date)).isEqualTo("2024-02-01");
    assertThat(read("01/02/2024", dateFormat("M/d/yyyy"), date)).isEqualTo("2024-01-02");
    assertThat(read("2024-01-02", dateFormat("dd/MM/yyyy"), date)).isEqualTo("2024-01-02");
    assertThat(read("2024-01-02", dateFormat("yyyy-dd-MM"), date)).isEqualTo("2024-02-01");
    assertThatThrownBy(() -> read("31/02/2024", dateFormat("dd/MM/yyyy"), date))
        .isInstanceOf(BadRecordException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "MM/dd/yy,   0,    05/07/98,         1998-05-07",
    "M/d/y,      0,    5/7/24,           2024-05-07",
    "M/d/y,      0,    5/7/2024,         2024-05-07",
    "yyMMdd,     0,    000229,           2000-02-29",
    "dd.MM.yy,   1930, 07.05.45,         1945-05-07",
    "dd.MM.yy,   2000, 07.05.98,         2098-05-07",
    "MM/dd/yyyy, 0,    5/7/2024 1:05 PM, 2024-05-07",
    "dd/MM/yyyy HH:mm, 0, 7/5/2024,      2024-05-07"
  })
  void patternsReadAsPeopleMeanThem(String pattern, int firstYear, String written, LocalDate date)
      throws IOException {
    var options = dateFormat(pattern).toBuilder().setFirstYear(firstYear).build();
    LocalDate read = read(written, options, row -> row.getDate(VALUE));
    assertThat(read).isEqualTo(date);
  }

  @Test
  void moneyIsReadExactly() throws IOException {
    Function<Row, Long> cents = row -> row.getScaled(VALUE, 2);
    Function<Row, BigDecimal> decimal = row -> row.getDecimal(VALUE);
    assertThat(read("-12.5", DEFAULTS, cents)).isEqualTo(-1250);
    assertThat(read("1.234,560", decimalMark(","), cents)).isEqualTo(123456);
    assertThat(read("0.10", DEFAULTS, decimal)).isEqualTo("0.10");
    assertThat(read("12345678901234567890.1", DEFAULTS, decimal))
        .isEqualTo("12345678901234567890.1");
    assertThatThrownBy(() -> read("0.125", DEFAULTS, cents)).hasMessageContaining("2 decimals");
    assertThatThrownBy(() -> read("999999999999999999", DEFAULTS, cents))
        .hasMessageContaining("64 bits");
  }

  @Test
  void aDisputedCenturyIsRefused() {
    assertThatThrownBy(() -> read("5/7/45", dateFormat("M/d/yy"), row -> row.getYear(VALUE)))
        .hasMessageContainingAll("1945 or 2045", "--first-year");
  }

  @Test
  void plainRowsCostNoAllocation() throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Column day = Column.named("day");
    int rows = 200_000;
    Source source = Records.local("value,day\n" + "-12,\"2024-02-29\"\n".repeat(rows)).getFirst();
    try (var row = Inference.rows(source, DEFAULTS)) {
      long before = 0;
      long sum = 0;
      while (row.next()) {
        sum += row.getLong(VALUE) + row.getYear(day) + row.peekText(day).length();
        // By half-way, the buffers have stopped growing.
        before = row.lineNumber() == rows / 2 ? threads.getCurrentThreadAllocatedBytes() : before;
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(rows / 2);
      assertThat(sum).isEqualTo(rows * (-12L + 2024 + 10));
    }
  }

  private static TextOptions decimalMark(String mark) {
    return TextOptions.newBuilder().setDecimalMark(mark == null ? "" : mark).build();
  }

  private static TextOptions dateFormat(String pattern) {
    return TextOptions.newBuilder().setDateFormat(pattern).build();
  }

  private static <T> T read(String value, TextOptions options, Function<Row, T> getter)
      throws IOException {
    Source source = Records.local("id,value\n1,\"" + value + "\"").getFirst();
    try (var row = Inference.rows(source, options)) {
      assertThat(row.next()).isTrue();
      return getter.apply(row);
    }
  }

  private static <T> void assertReads(List<T> values, Function<Row, T> getter) throws IOException {
    String text = values.stream().map(String::valueOf).collect(Collectors.joining("\n"));
    try (var row = Inference.rows(Records.local("value\n" + text).getFirst(), DEFAULTS)) {
      for (T value : values) {
        assertThat(row.next()).isTrue();
        assertThat(getter.apply(row)).isEqualTo(value);
      }
      assertThat(row.next()).isFalse();
    }
  }
}
