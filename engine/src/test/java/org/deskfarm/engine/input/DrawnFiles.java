package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;

/**
 * Tables as people and programs save them, sound or not, with options that may or may not fit. A
 * change here changes every recorded answer, so add a second generator instead.
 */
final class DrawnFiles {
  private static final List<String> NAMES =
      List.of(
          "id",
          "policy_id",
          "Line",
          "paid",
          "Loss Date",
          "region",
          "year",
          "note",
          "rate",
          "Total",
          "größe",
          "2023",
          "2024",
          "12",
          "",
          "paid");
  private static final List<String> WORDS =
      List.of("motor", "home", "travel", "Marine", "All", "Total loss", "café", "Ames, Ann", "x");
  private static final List<String> ODD_VALUES =
      List.of(
          "",
          "",
          "",
          "NA",
          "NULL",
          "n/a",
          "-",
          "#DIV/0!",
          "7",
          "12a",
          "0",
          "-0.0",
          "007",
          "1,250",
          "1.250",
          "1e5",
          "nan",
          "inf",
          " 5 ",
          "2024-02-30",
          "01/02/2024",
          "Unknown",
          "a\nb",
          "5\" pipe",
          "9.5%",
          "true",
          "99999999999999999999");
  private static final List<String> DATE_FORMATS =
      List.of(
          "yyyy-MM-dd",
          "yyyy-MM-dd",
          "yyyy-MM-dd",
          "dd/MM/yyyy",
          "dd.MM.yyyy",
          "d-MMM-yy",
          "yyyyMMdd",
          "yyyy/M/d",
          "MMM d, yyyy",
          "MMM-yy",
          "M/yyyy");

  private final Random random;
  private final TextOptions.Builder options = TextOptions.newBuilder();
  private final String delimiter;
  private final List<String> names = new ArrayList<>();
  private final List<List<String>> rows = new ArrayList<>();

  private DrawnFiles(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    delimiter = pick(",", ",", ",", ",", ";", "\t", "|");
  }

  static Specimen of(long seed) throws IOException {
    var file = new DrawnFiles(seed);
    file.drawRecords();
    file.addTotals();
    byte[] content = file.encode(file.lines());
    file.drawOptions();
    return new Specimen("/in/drawn.csv", content, file.options.build());
  }

  private void drawRecords() {
    int width = pick(1, 2, 2, 3, 3, 4, 5, 7);
    int count = oneIn(12) ? random.nextInt(300, 900) : pick(0, 1, 2, 3, 5, 8, 12, 30, 70, 100);
    var pool = new ArrayList<>(NAMES.subList(0, oneIn(5) ? NAMES.size() : 9));
    Collections.shuffle(pool, random);
    names.addAll(pool.subList(0, width));
    for (int row = 0; row < count; row++) {
      rows.add(new ArrayList<>());
    }
    for (int column = 0; column < width; column++) {
      IntFunction<String> values = drawColumn();
      int oddness = oneIn(4) ? pick(3, 20, count + 1) : 0;
      String odd = pick(ODD_VALUES);
      for (int row = 0; row < count; row++) {
        boolean isOdd = oddness > 0 && oneIn(oddness);
        rows.get(row).add(isOdd ? (oneIn(4) ? pick(ODD_VALUES) : odd) : values.apply(row));
      }
    }
  }

  private IntFunction<String> drawColumn() {
    return switch (random.nextInt(16)) {
      case 0 -> row -> "" + (row + 1);
      case 1 -> row -> String.format(Locale.ROOT, "P%05d", row * 7);
      case 2 -> _ -> "" + random.nextInt(-50, 5_000);
      case 3, 4, 5 -> _ -> amount();
      case 6 -> {
        String form = pick("$%s", "(%s)", "%s €", "%s-", "EUR %s", "%s%%", "+%s", "%s CR");
        yield _ -> form.formatted(amount());
      }
      case 7 -> {
        Locale locale = pick(Locale.US, Locale.GERMANY);
        String form = pick("%,.2f", "%,.0f", "%.3f");
        options.setDecimalMark(oneIn(2) ? "" : locale.equals(Locale.US) ? "." : ",");
        yield _ -> String.format(locale, form, random.nextInt(90_000_000) / 100.0);
      }
      case 8 -> {
        double size = pick(1.0, 1e-9, 1e12);
        yield _ -> "" + size * random.nextGaussian();
      }
      case 9, 10 -> drawDates();
      case 11 -> {
        String form = pick("%02d:%02d", "2024-05-07 %02d:%02d:00", "2024-05-07T%02d:%02d:09.25Z");
        yield _ -> String.format(Locale.ROOT, form, random.nextInt(24), random.nextInt(60));
      }
      case 12 -> {
        List<String> few = pick(List.of("true", "false"), List.of("01234", "10115", "80331"));
        yield _ -> pick(few);
      }
      case 13 -> _ -> Integer.toString(random.nextInt(1 << 25), 36);
      default -> {
        List<String> few = WORDS.subList(0, random.nextInt(2, WORDS.size() + 1));
        yield _ -> pick(few);
      }
    };
  }

  private IntFunction<String> drawDates() {
    String pattern = pick(DATE_FORMATS);
    if (pattern.matches("(dd|yyyyMM).*") && !oneIn(3)) {
      options.setDateFormat(pattern);
    }
    var format = DateTimeFormatter.ofPattern(pattern, Locale.US);
    return _ -> LocalDate.of(2015, 1, 1).plusDays(random.nextInt(3_600)).format(format);
  }

  private String amount() {
    return BigDecimal.valueOf(random.nextInt(1, pick(1_000, 9_000_000)), 2).toPlainString();
  }

  private void addTotals() {
    if (rows.size() < 2 || !oneIn(5)) {
      return;
    }
    String label = pick("Total", "Total", "Grand Total", "All", "Summe", "Jumla", "", "Average");
    int groups = pick(1, 1, 3);
    boolean above = oneIn(5);
    int size = Math.ceilDiv(rows.size(), groups);
    for (int start = (rows.size() - 1) / size * size; start >= 0; start -= size) {
      List<List<String>> group = rows.subList(start, Math.min(start + size, rows.size()));
      List<String> total = new ArrayList<>(List.of(label));
      for (int column = 1; column < names.size(); column++) {
        total.add(sum(group, column));
      }
      group.add(above ? 0 : Math.min(size, group.size()), total);
    }
    if (oneIn(4)) {
      options.addSkipPrefixes(label + delimiter);
    }
  }

  private static String sum(List<List<String>> group, int column) {
    return group.stream()
        .map(row -> row.get(column))
        .filter(value -> value.matches("-?\\d+(\\.\\d+)?"))
        .map(BigDecimal::new)
        .reduce(BigDecimal::add)
        .map(BigDecimal::toPlainString)
        .orElse("");
  }

  private List<String> lines() {
    boolean quotesAll = oneIn(8);
    String between = oneIn(25) ? delimiter + " " : delimiter;
    String ending = oneIn(20) ? pick(delimiter, "\t") : "";
    boolean rowNames = oneIn(40);
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      String name = rowNames ? "\"" + (lines.size() + 1) + "\"" + delimiter : "";
      lines.add(name + join(row, between, quotesAll) + ending);
    }
    String header = join(names, between, quotesAll || rowNames) + (oneIn(2) ? ending : "");
    while (oneIn(4)) {
      lines.add(pick(0, lines.size(), random.nextInt(lines.size() + 1)), furniture(header));
    }
    if (oneIn(10)) {
      options.addAllColumns(oneIn(3) || names.contains("") ? List.of() : names);
    } else {
      lines.addFirst(header);
    }
    if (oneIn(15)) {
      lines.addFirst(pick("Claims by line", "Claims" + padding(), "sep=" + delimiter, "", "# x"));
      options.setSkipRows(pick(0, 1, 1));
    }
    return lines;
  }

  private String furniture(String header) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> "";
      case 2 -> padding();
      case 3, 4 -> header;
      case 5 -> join(names.reversed(), delimiter, false);
      case 6 -> String.join(delimiter, Collections.nCopies(names.size(), pick("-----", "EUR")));
      case 7 -> "(" + rows.size() + " rows)";
      case 8 -> "Source: our own books, as of May" + padding();
      case 9 -> "\uFEFF" + pick(header, "x" + padding());
      case 10 -> pick("short", "a" + padding() + delimiter + "b", "\"open" + padding());
      default -> {
        options.addAllSkipPrefixes(oneIn(3) ? List.of() : List.of("#"));
        yield pick("# a comment", "\"# quoted\"" + padding());
      }
    };
  }

  private String padding() {
    return delimiter.repeat(names.size() - 1);
  }

  private String join(List<String> values, String between, boolean quotesAll) {
    return values.stream()
        .map(
            value ->
                quotesAll || value.contains(delimiter) || value.contains("\n")
                    ? '"' + value.replace("\"", "\"\"") + '"'
                    : value)
        .collect(Collectors.joining(between));
  }

  private byte[] encode(List<String> lines) throws IOException {
    String end = pick("\n", "\n", "\n", "\n", "\r\n", "\r\n", "\r");
    String text = String.join(end, lines) + (oneIn(10) ? "" : end);
    byte[] bytes =
        switch (random.nextInt(30)) {
          case 0, 1 -> ("\uFEFF" + text).getBytes(UTF_8);
          case 2 -> text.getBytes(UTF_16);
          case 3 -> {
            options.setEncoding(pick("", "ISO-8859-1"));
            yield text.getBytes(ISO_8859_1);
          }
          default -> text.getBytes(UTF_8);
        };
    if (!oneIn(30)) {
      return bytes;
    }
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private void drawOptions() {
    while (oneIn(3)) {
      String name = pick(names).isEmpty() ? "paid" : names.getLast();
      switch (random.nextInt(10)) {
        case 0, 1 -> options.setHasHeader(options.getColumnsCount() == 0);
        case 2, 3 -> options.addAllowed(pick(Allowance.values()).word());
        case 4 -> options.addNullWords(pick("NA", "NULL", "-", "0"));
        case 5 -> options.setShortRows(true);
        case 6 -> options.setQuoting(pick(Quoting.DOUBLED, Quoting.UNQUOTED));
        case 7 -> options.setDelimiter(oneIn(4) ? ";" : delimiter);
        case 8 -> options.addIndexColumns(name);
        default -> {
          String type = pick("VARCHAR", "DECIMAL(14,2)", "BIGINT", "DOUBLE", "DATE");
          options
              .clearTypes()
              .addTypes(ColumnTypes.parse("x " + type).getFirst().toBuilder().setName(name));
        }
      }
    }
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
