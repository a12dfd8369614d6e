package org.deskfarm.format.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.scan.Digits;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever becomes a table must come back byte for byte. */
class TableTest {
  private static final int ROWS = 100;
  private static final int SEEDS = Boolean.getBoolean("slow") ? 200_000 : 3000;

  @AutoClose private final TableWriter writer = new TableWriter((byte) ',');
  private final Table table = new Table();

  @Test
  void numbersAndDatesAreStoredAsValues() {
    String text = rows(i -> "%d,\"%05d\",2024-02-%02d,INV-%04d".formatted(i - 50, i, i % 32, i));

    assertThat(roundTrip(text)).isEqualTo(text.length());

    assertThat(numbers(table.column(0))).startsWith(-50, -49);
    assertThat(numbers(table.column(1))).startsWith(0, 1);
    assertThat(table.column(2).dates()).isNotNull();
    assertThat(numbers(table.column(3))).as("a job must still see the prefix").isNull();
    assertThat(table.column(3).serials("INV-".getBytes(ISO_8859_1), 4)).startsWith(0, 1);
    assertThat(table.column(3).serials("INV".getBytes(ISO_8859_1), 4)).isNull();
    assertThat(table.column(1).serials(new byte[0], 5)).startsWith(0, 1);
    assertThat(table.column(0).serials(new byte[0], 1)).as("some are negative or longer").isNull();
    assertThat(writer.size()).isLessThan(text.length() / 10);
  }

  @Test
  void decimalsBlanksAndSpelledDatesAreStoredAsValues() {
    roundTrip(
        rows(
            i ->
                "%d.00,%s,%s,5/%d/2024,2024-05-31T13:%02d:00Z,%02d%s2024"
                    .formatted(
                        i - 50,
                        i / 4.0,
                        i % 3 == 0 ? "NULL" : i,
                        i,
                        i,
                        i,
                        i % 2 == 0 ? "MAY" : "JUN")));

    assertThat(numbers(table.column(0))).startsWith(-50, -49);
    assertThat(numbers(table.column(1))).startsWith(0, 25, 50);
    assertThat(numbers(table.column(2))).startsWith(Digits.NOT_PLAIN, 1, 2, Digits.NOT_PLAIN, 4);
    assertThat(table.column(3).part(1)).startsWith(0, 1, 2);
    assertThat(table.column(4).part(4)).startsWith(0, 1, 2);
    assertThat(table.column(5).layout()).isNotNull();
  }

  @Test
  void deadRowsAreFoundByTheirLinesAmongRowsOfSeveral() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int[] inner = random.ints(ROWS, -random.nextInt(20), 3).map(n -> Math.max(0, n)).toArray();
      int taken = roundTrip(rows(i -> i + ",\"a" + "\nb".repeat(inner[i]) + "\""));
      table.load(writer.size(), taken);
      List<Long> dead = new ArrayList<>();
      List<Long> live = new ArrayList<>();
      long line = 7;
      for (int row = 0; row < ROWS; line += 1 + inner[row++]) {
        var _ = random.nextInt(4) == 0 ? dead.add(line) : live.add((long) row);
      }
      table.leaveOut(new DeadLines(DeadLines.pack(dead.stream().mapToLong(n -> n).toArray())), 7);
      assertThat(Arrays.stream(table.column(0).part(0), 0, table.rows()))
          .containsExactlyInAnyOrderElementsOf(live);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"holes", "fillers"})
  void aFlippedBitInTheRowsThatAreLeftOutIsNoticed(String field) throws Exception {
    int taken = roundTrip(rows(i -> i + ",a"));
    table.load(writer.size(), taken);
    table.leaveOut(new DeadLines(DeadLines.pack(new long[] {3, 20})), 0);
    assertThat(table.isIntact()).isTrue();
    var rows = Table.class.getDeclaredField(field);
    rows.setAccessible(true);
    ((int[]) rows.get(table))[1] ^= 1;
    assertThat(table.isIntact()).isFalse();
  }

  private static long @Nullable [] numbers(TableColumn column) {
    Figures figures = column.figures();
    return figures == null ? null : figures.values();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-0",
        "007",
        "-07",
        "+7",
        "7 ",
        "",
        "-",
        "\"7\"",
        "7.0",
        "7\0001",
        "-0.0",
        "7.",
        ".7",
        "12345678901234567"
      })
  void oneNumberThatIsSpelledOtherwiseKeepsItsSpelling(String odd) {
    for (int at : new int[] {0, 50}) {
      String text = rows(i -> (i == at ? odd : i == 70 ? odd.replace('\0', '.') : "" + i) + ",x");
      assertThat(roundTrip(text)).isEqualTo(text.length());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ",", " ,\"\"", "1", "1,2,3", "1,2\r", "1\r,2", "1,a\"b", "1,\"a\"b", "1,\"a"})
  void aTableEndsBeforeAnIrregularRow(String row) {
    String regular = rows(i -> i + ",x");
    assertThat(roundTrip(regular + row + "\n" + regular)).isEqualTo(regular.length());
  }

  @Test
  void aBitThatFlipsWhileATableIsInUseIsNoticed() {
    roundTrip(rows(i -> i + ",x"));
    long[] numbers = Objects.requireNonNull(numbers(table.column(0)));
    assertThat(table.isIntact()).isTrue();

    numbers[ROWS - 1] ^= 1L << 36;
    assertThat(table.isIntact()).isFalse();
    numbers[ROWS - 1] ^= 1L << 36;
    table.buffer(0)[writer.size() - 1] ^= 1;
    assertThat(table.isIntact()).isFalse();
  }

  @Test
  void linesInsideQuotesAreCounted() {
    roundTrip(rows(i -> i + (i == 1 ? ",\"a\nb\r\nc\rd\"" : ",x")));

    assertThat(table.lines()).isEqualTo(ROWS + 3);
    assertThat(IntStream.range(0, 3).mapToLong(table::linesBefore)).containsExactly(0L, 1L, 5L);
  }

  @Test
  void randomColumnsWithRandomDamageComeBackUnchanged() {
    int tables = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      List<IntFunction<String>> columns =
          Stream.generate(() -> column(random))
              .limit(2 + random.nextInt(4))
              .collect(Collectors.toList());
      // A row of nothing but blanks would end the table.
      columns.add(random.nextInt(columns.size() + 1), Integer::toString);
      String end = random.nextBoolean() ? "\r" : "";
      var text =
          new StringBuilder(
              rows(i -> String.join(",", columns.stream().map(c -> c.apply(i)).toList()) + end));
      for (int damage = random.nextInt(4); damage > 0; damage--) {
        int at = random.nextInt(text.length());
        text.replace(
            at, at + random.nextInt(2), any(random, "00--19..,\"\r\n \0\u00b0\u00ad/:", 1));
      }
      tables += Integer.signum(roundTrip(text.toString()));
    }
    assertThat(tables).isGreaterThan(SEEDS / 2);
  }

  private static IntFunction<String> column(Random random) {
    String prefix = random.nextBoolean() ? "" : any(random, "P-- \0\u00ff", random.nextInt(10));
    int digits = 1 + random.nextInt(18);
    long limit = Math.powExact(10L, 1 + random.nextInt(17));
    String number = random.nextBoolean() ? "%d" : "%0" + digits + "d";
    IntFunction<String> field =
        switch (random.nextInt(10)) {
          case 6 ->
              _ -> BigDecimal.valueOf(random.nextLong(-limit, limit), digits / 2).toPlainString();
          case 7 ->
              _ ->
                  BigDecimal.valueOf(random.nextLong(-limit, limit), digits / 2)
                      .stripTrailingZeros()
                      .toPlainString();
          case 8 ->
              _ ->
                  (number + "/%d/%02d %d:05")
                      .formatted(
                          random.nextLong(limit),
                          random.nextInt(13),
                          random.nextInt(100),
                          random.nextInt(24));
          case 9 ->
              _ ->
                  "%02d%s%dZ"
                      .formatted(random.nextInt(32), any(random, "Ma", 2 + digits / 3), limit);
          case 0 -> _ -> number.formatted(random.nextLong(limit) >> random.nextInt(digits));
          case 1 -> _ -> number.formatted(random.nextLong(-limit, limit));
          case 2 -> row -> number.formatted(limit - 50 + row);
          case 3 ->
              _ ->
                  "%04d-%02d-%02d"
                      .formatted(random.nextInt(10_000), random.nextInt(16), random.nextInt(32));
          case 4 -> _ -> "x".repeat(digits - 1) + any(random, "a\0", 2) + "y".repeat(digits / 2);
          default -> _ -> any(random, "ab1\0", random.nextInt(2 * digits));
        };
    String quote = random.nextInt(3) == 0 ? "\"" : "";
    String blank = List.of("", "\"\"", "NULL", "\\N").get(random.nextInt(4));
    double blanks = random.nextInt(3) == 0 ? random.nextDouble() : 0;
    return row -> random.nextDouble() < blanks ? blank : quote + prefix + field.apply(row) + quote;
  }

  private static String any(Random random, String characters, int length) {
    return random
        .ints(length, 0, characters.length())
        .mapToObj(i -> characters.substring(i, i + 1))
        .collect(Collectors.joining());
  }

  private static String rows(IntFunction<String> row) {
    return IntStream.range(0, ROWS).mapToObj(row).collect(Collectors.joining("\n", "", "\n"));
  }

  /** Checks the table that the text starts with, if any, and returns how much of the text it is. */
  private int roundTrip(String text) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    int taken = writer.encode(bytes, 0, bytes.length);
    if (taken > 0) {
      byte[] stored = Arrays.copyOf(writer.bytes(), writer.size());
      System.arraycopy(stored, 0, table.buffer(stored.length), 0, stored.length);
      table.load(stored.length, taken);
      byte[] back = new byte[taken];
      table.spell(back, 0);
      assertThat(new String(back, ISO_8859_1)).isEqualTo(text.substring(0, taken));
      try (var fresh = new TableWriter((byte) ',')) {
        fresh.encode(bytes, 0, bytes.length);
        assertThat(Arrays.copyOf(fresh.bytes(), fresh.size())).isEqualTo(stored);
      }
    }
    return taken;
  }
}
