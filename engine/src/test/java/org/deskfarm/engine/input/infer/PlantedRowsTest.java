package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A random table is read whole. With a row planted that may be no record, it is refused, and the
 * option that the refusal names gets it read.
 */
final class PlantedRowsTest {
  @TempDir Path folder;

  enum Plant {
    NO_HEADER("--has-header"),
    YEARS("--allow lookalikes"),
    UNITS("--allow lookalikes"),
    FOOTNOTE("--allow lookalikes"),
    ORDER_MARK("--allow lookalikes"),
    TRAILER("--allow totals"),
    OPENING_SUM("--allow totals"),
    ROLLUP("--allow totals"),
    ROLLUP_ABOVE("--allow totals"),
    SUBTOTALS_ABOVE("--allow totals");

    final String cure;

    Plant(String cure) {
      this.cure = cure;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDoubtfulRowIsRefusedWithItsCure(Plant plant) throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(31L * seed + plant.name().hashCode());
      int size = seed % 10 == 9 ? 700 : random.nextInt(3, 40);
      List<List<String>> groups = new ArrayList<>();
      for (String town : List.of("Bath", "Derby", "Hull")) {
        groups.add(random.ints(size).mapToObj(_ -> record(random, town)).toList());
      }
      List<String> rows = new ArrayList<>(List.of("policy,town,booked,premium,tax"));
      groups.forEach(rows::addAll);
      String delimiter = List.of(",", ";", "\t", "|").get(seed % 4);
      int chunkSize = random.nextBoolean() ? 200 * size : 1_000_000;
      assertThat(count(rows, delimiter, chunkSize, Records.DEFAULTS)).isEqualTo(3 * size);

      plant(plant, rows, groups, random);
      assertThatThrownBy(() -> count(rows, delimiter, chunkSize, Records.DEFAULTS), "seed %d", seed)
          .hasMessageContaining(plant.cure);
      var cured = TextOptions.newBuilder().setHasHeader(plant == Plant.NO_HEADER);
      if (plant != Plant.NO_HEADER) {
        cured.addAllowed(plant.cure.substring("--allow ".length()));
      }
      assertThat(count(rows, delimiter, chunkSize, cured.build()))
          .isEqualTo(rows.stream().skip(1).filter(row -> !row.equals(",,,,")).count());
    }
  }

  /** Rows have slashes between them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      textBlock =
          """
          id;Gross, EUR;Net, EUR/71;1250,50;1000,40/72;30,00;24,10 = 71|1250,50|1000,40
          Gross, EUR;Net, EUR/1250;1000/30;24                      = 1250|1000
          Name, first;age;town/Ames, Al;41;Bath/Bell, Bo;17;Hull   = Ames, Al|41|Bath
          id,a;b/1,7/2,9                                           = 1|7
          origin,12,24,36/2020,11,25,31/2021,14,29,                = 2020|11|25|31
          id,2023/7,1450/9,3170                                    = 7|1450
          year,0/2020,5/2021,9                                     = 2020|5
          id,age,paid,5/7,41,640,3/9,17,85,4                       = 7|41|640|3
          word,count/the,9/word,4                                  = the|9
          id,paid,/7,640,checked/9,85,/4,31,                       = 7|640|checked
          town,built,sold/,1990,2021/Bath,1985,2020/Hull,2001,2019 = |1990|2021
          town,paid,tax/Bath,640,32/Hull,85,4/York,,               = Bath|640|32
          town,paid,tax//Bath,640,32//Hull,85,4//York,,            = Bath|640|32
          n/1/2/3/4/5/15                                           = 1
          """)
  void aTableWithOneSensibleReadingIsRead(String rows, String first) throws IOException {
    assertThat(Records.plainRows(Records.DEFAULTS, Records.fetched("/a", rows.replace('/', '\n'))))
        .startsWith(first);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      value = {
        "a;b,c/1;2,5/3;4,5",
        "Name, first;age/Ames, Al;41/Bell, Bo;17",
        "a|b;c/1|2;5/3|4;5",
        "id, town, a;b/1,Bath,x;y/2,Hull,x;z",
        "a;\tb;c/1;\t07;3/2;\t08;4"
      })
  void twoDelimitersThatBothFitAreRefused(String rows) {
    assertThatThrownBy(() -> Records.rows(Records.local(rows.replace('/', '\n')), Records.DEFAULTS))
        .hasMessageContaining("--delimiter ';'");
  }

  private static void plant(
      Plant plant, List<String> rows, List<List<String>> groups, Random random) {
    String all = sums(rows.subList(1, rows.size()));
    String missing = pick(random, "NULL", "NA", "\\N", "");
    switch (plant) {
      case NO_HEADER -> rows.set(0, record(random, "Bath").replaceFirst("\\d+$", "pending"));
      case YEARS -> rows.add(1, ",,,2021,2022");
      case UNITS -> rows.add(1, ",,," + pick(random, "$000,$000", "CHF,m3", "EUR 1000,%"));
      case FOOTNOTE -> rows.addAll(List.of(",,,,", pick(random, "From 2 ledgers,,,,", "*,net,,,")));
      case ORDER_MARK ->
          rows.add(random.nextInt(2, rows.size()), "\uFEFF" + record(random, "York"));
      case TRAILER ->
          rows.add(pick(random, "END,,", ",Balance,", "T9,Feed,") + "2024-12-31," + all);
      case OPENING_SUM -> rows.add(1, "H1,Feed,2024-12-31," + all);
      default -> {
        for (List<String> group : groups) {
          String label = plant == Plant.SUBTOTALS_ABOVE ? "Total" : missing;
          rows.add(
              rows.indexOf(group.getFirst()) + (plant == Plant.ROLLUP ? group.size() : 0),
              String.join(",", "G" + rows.size(), label, missing, sums(group)));
        }
      }
    }
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String record(Random random, String town) {
    return "P%d,%s,%s,%d,%d"
        .formatted(
            random.nextInt(1_000_000),
            town,
            LocalDate.ofEpochDay(random.nextInt(19_000, 20_000)),
            random.nextInt(10_000, 4_000_000),
            random.nextInt(100, 90_000));
  }

  private static String sums(List<String> records) {
    long[] sums = new long[2];
    for (String each : records) {
      sums[0] += Long.parseLong(each.split(",", -1)[3]);
      sums[1] += Long.parseLong(each.split(",", -1)[4]);
    }
    return sums[0] + "," + sums[1];
  }

  private int count(List<String> rows, String delimiter, int chunkSize, TextOptions options)
      throws IOException {
    byte[] bytes = (String.join("\n", rows) + "\n").replace(",", delimiter).getBytes(UTF_8);
    int count = 0;
    for (Source source :
        StoredFile.put(folder, bytes, chunkSize).judged(bytes).sources(RecordKind.CSV_ROWS, 1)) {
      try (var reader = Inference.rows(source, options)) {
        reader.checkHeader(List.of());
        for (TableRows table; (table = reader.nextTable()) != null || reader.next(); ) {
          count += table == null ? 1 : table.table.rows();
        }
      }
    }
    return count;
  }
}
