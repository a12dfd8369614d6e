package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.Column;
import org.deskfarm.engine.input.feed.FedRows;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.TextLeads;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

/** What must hold of every column, tried on seeded random ones. */
class TypeLawsTest {
  private static final TextOptions HEADED =
      TextOptions.newBuilder()
          .setHasHeader(true)
          .addAllowed("totals")
          .addAllowed("lookalikes")
          .build();

  private static final List<String> BAD =
      List.of("NA", "unknown", "#N/A", "-", "00/00/0000", "3-Sept-24", "P7");
  private static final List<List<String>> FAMILIES =
      Stream.of(
              "7|12|-3|999|10115|01067|202405070000000001|99999999999999999999|nan|",
              "7|999|0.5|12.50|1.250|1.035|0.3333333333333333|0.1234567|1e+20|-inf|",
              "7|1,250|906,93|12 000|950-|$5|£5|($1,234.50)",
              "2024-05-07|3-Jan-24|31/01/2024|2024-05-07 08:00|2024-05-07 08:00Z|9:05|true|")
          .map(family -> List.of(family.split("\\|", -1)))
          .toList();

  private final Random random = new Random(1);

  @Test
  void howValuesFallIntoFilesAndSplitsChangesNeitherTypeNorDoubt() throws IOException {
    for (int round = 0; round < 1_500; round++) {
      List<String> values = someValues();
      if (random.nextInt(4) == 0) {
        values.add(any(BAD));
      }
      assertOneVerdictHoweverCut(values);
    }
  }

  @Test
  void namesOutweighNumbersOfOtherFilesUnlessOneIsAFileOfNumbers() throws IOException {
    List<String> names = IntStream.range(1, 40).mapToObj("a"::repeat).toList();
    for (int round = 0; round < 300; round++) {
      List<String> others = new ArrayList<>();
      for (String value : List.of("308", "12.5", "Golf", "")) {
        others.addAll(Collections.nCopies(random.nextInt(any(List.of(3, 60))), value));
      }
      List<List<String>> parts = new ArrayList<>(cut(others));
      parts.add(random.nextInt(3), names);
      String whole =
          verdictOfFiles(List.of(List.of(parts.stream().flatMap(List::stream).toList())));
      assertThat(verdictOfFiles(List.of(parts))).as("splits %s", parts).isEqualTo(whole);
      var files = cut(parts).stream().filter(file -> !file.isEmpty()).toList();
      boolean fileOfNumbers =
          files.stream()
              .map(file -> file.stream().flatMap(List::stream).toList())
              .anyMatch(file -> count(file, "[0-9.]+") >= count(file, "[a-zG]+") + 3);
      if (fileOfNumbers && whole.equals("VARCHAR 0")) {
        assertThat(verdictOfFiles(files)).as("files %s", files).isNotEqualTo("VARCHAR 0");
      } else {
        assertThat(verdictOfFiles(files)).as("files %s", files).isEqualTo(whole);
      }
    }
  }

  @Test
  void codesOutweighKeysThatLookLikeMonthsHoweverTheyAreCut() throws IOException {
    List<String> months = List.of("MAR-2003", "9/2024", "10/2024", "13/2024", "Jan-24", "950CR");
    List<String> codes = List.of("MAR-1003", "MOT-2003", "54/2024", "899/2024", "Jan-240");
    for (int round = 0; round < 500; round++) {
      List<String> values = new ArrayList<>();
      int monthCount = random.nextInt(1, 8);
      int codeCount = random.nextInt(12);
      Stream.generate(() -> any(months)).limit(monthCount).forEach(values::add);
      Stream.generate(() -> any(codes)).limit(codeCount).forEach(values::add);
      assertOneVerdictHoweverCut(values);
      assertThat(verdictOfFiles(List.of(List.of(values))))
          .as("%s", values)
          .isEqualTo(codeCount > monthCount ? "VARCHAR 0" : "VARCHAR 1");
    }
  }

  @Test
  void aColumnIsInDoubtUnlessTextsOutnumberItsNumbersAndDates() throws IOException {
    List<String> words = List.of("motor", "home", "P7", "12 High St", "Ärger");
    List<String> markers =
        List.of("NA", "n/a", "NULL", "Nil", "Unknown", "#N/A", "#DIV/0!", "?", "0000-00-00", "");
    List<String> figures =
        List.of("7", "12.5", "2024-05-07", "31/01/2024", "1,250", "9.5%", "EUR 900");
    List<String> likeCodes = List.of("+950", "EUR950", "00950");
    List<String> names = IntStream.range(1, 40).mapToObj("ab"::repeat).toList();
    for (int round = 0; round < 500; round++) {
      List<String> values = new ArrayList<>(round % 5 == 0 ? names : List.of());
      Stream.generate(() -> any(words)).limit(random.nextInt(8)).forEach(values::add);
      int texts = values.size();
      int others = Math.max(1, texts + random.nextInt(-3, 4));
      int plain = random.nextInt(1, others + 1);
      Stream.generate(() -> any(figures)).limit(plain).forEach(values::add);
      Stream.generate(() -> any(likeCodes)).limit(others - plain).forEach(values::add);
      Stream.generate(() -> any(markers)).limit(random.nextInt(30)).forEach(values::add);
      values.add("NA");
      Collections.shuffle(values, random);
      List<List<String>> files = cut(values);
      boolean fileOfNumbers =
          files.stream()
              .anyMatch(
                  file ->
                      file.stream()
                              .filter(v -> figures.contains(v) || likeCodes.contains(v))
                              .count()
                          >= file.stream()
                                  .filter(v -> words.contains(v) || names.contains(v))
                                  .count()
                              + 3);
      assertThat(verdictOfFiles(files.stream().map(this::cut).toList()).equals("VARCHAR 0"))
          .as("%s", files)
          .isEqualTo(texts > others && !fileOfNumbers);
    }
  }

  @Test
  void theTextsThatAnEarlierReleaseCountedMayHaveBeenMarkers() throws IOException {
    NamedFile words = TypesTest.judged(text(List.of("7", "motor", "home")), HEADED);
    NamedFile.Builder earlier = words.toBuilder();
    earlier.getManifestBuilder().getSummaryBuilder().clearLeadsOmitMarkers();
    assertThat(field(List.of(words)).doubt()).isEmpty();
    assertThat(field(List.of(earlier.build())).doubt()).isPresent();
  }

  @Test
  void theCodesThatTheLastReleasePassedOverMayHaveBeenAmounts() throws IOException {
    for (int empty : List.of(0, 9)) {
      List<String> values = new ArrayList<>(Collections.nCopies(9, "P7"));
      values.add("12.5");
      values.addAll(Collections.nCopies(empty, ""));
      NamedFile words = TypesTest.judged(text(values), HEADED);
      NamedFile.Builder earlier = words.toBuilder();
      earlier.getManifestBuilder().getSummaryBuilder().clearLeadsCountCodes();
      assertThat(field(List.of(words)).doubt()).isEmpty();
      assertThat(TextLeads.unsure(List.of(words)).test(words)).isFalse();
      assertThat(field(List.of(earlier.build())).doubt().isPresent()).isEqualTo(empty > 0);
      assertThat(TextLeads.unsure(List.of(earlier.build())).test(earlier.build()))
          .isEqualTo(empty > 0);
    }
  }

  @Test
  void decimalsAmongNamesCountOnceNumbersOutweighThose() throws IOException {
    List<String> names = new ArrayList<>(IntStream.range(1, 40).mapToObj("a"::repeat).toList());
    names.add("12.5");
    assertThat(verdictOfFiles(List.of(List.of(names), List.of(Collections.nCopies(50, "308")))))
        .isEqualTo("VARCHAR 2");
  }

  @Test
  void aValueHidesNoOtherOfItsShape() throws IOException {
    List<String> shapes =
        List.of(
            "Y/N/N",
            "Y.N.N",
            "Y-N-N",
            "Y-n-n",
            "Y/n/N",
            "N/N/Y",
            "nN/N/Y",
            "Y/nN/N",
            "N.N.N",
            "YNN",
            "Y/N",
            "N/Y",
            "Y.n.n",
            "-NN.N",
            "Y/N/N N:N",
            "Y-N-N N:N+NN",
            "N:N",
            "N-Jan-Y",
            "Y Jan N",
            "N,Nn",
            "(N)",
            "Y.N");
    for (int round = 0; round < 2_000; round++) {
      String shape = any(shapes);
      assertOneVerdictHoweverCut(new ArrayList<>(List.of(filled(shape), filled(shape))));
    }
  }

  private String filled(String shape) {
    return shape
        .replace("Y", any(List.of("0000", "0001", "2024", "2024", "2999", "9999")))
        .replace("N", any(List.of("00", "01", "12", "99")))
        .replaceAll("(?<!a)n", any(List.of("0", "5")));
  }

  @Test
  void aFileIsJudgedAlikeWhateverItsWordForNull() throws IOException {
    List<String> rows =
        List.of(
            "C#,fire,#.25",
            "C#,theft,#.75",
            "C#,storm,#.10",
            "C#,flood,?",
            "C#,?,#.50",
            "flood,?,?");
    for (int round = 0; round < 1_000; round++) {
      var text =
          new StringBuilder(any(List.of("", "claim,cause,paid\n", "claim,cause,paid\n,,EUR\n")));
      for (int row = random.nextInt(2, 12); row > 0; row--) {
        text.append(any(rows).replace("#", "" + random.nextInt(100, 999))).append('\n');
      }
      text.append(
          any(List.of("", ",,\nSource: claims,,\n", "Total,?,5\n", "All,?,500\n", "claim,?,?\n")));
      String word = any(List.of(".", "#N/A", "missing"));
      assertThat(judgedWithNull(text.toString(), word))
          .as("%s in %s", word, text)
          .isEqualTo(judgedWithNull(text.toString(), "NA"));
    }
  }

  private static List<Object> judgedWithNull(String text, String word) throws IOException {
    FileSchema schema =
        FileSchema.judge(
            Records.fetched("/a", text.replace("?", word)),
            TextOptions.newBuilder().addNullWords(word).build());
    return List.of(schema.problem() == null, schema.summary());
  }

  @Test
  void aBadValueOnlyAddsDoubt() throws IOException {
    for (int round = 0; round < 1_000; round++) {
      List<String> values = someValues();
      TableSchema.Field before = field(List.of(TypesTest.judged(text(values), HEADED)));
      String bad = any(BAD);
      // Codes that outnumber the rest make it a column of codes.
      int copies = bad.equals("P7") ? 1 : random.nextInt(1, 60);
      values.addAll(random.nextInt(values.size() + 1), Collections.nCopies(copies, bad));
      TableSchema.Field after = field(List.of(TypesTest.judged(text(values), HEADED)));

      assertThat(gravity(after)).as("%s", values).isGreaterThanOrEqualTo(gravity(before));
      if (!ColumnTypes.spell(before.column()).equals("VARCHAR") && after.doubt().isEmpty()) {
        List<String> numbers =
            values.stream()
                .filter(each -> !each.equals(bad) && !each.isEmpty() && !each.matches("-?[a-z]+"))
                .sorted()
                .toList();
        assertThat(numbers).as("%s", values).map(BigDecimal::new).isSorted();
      }
    }
  }

  @Test
  void valuesThatDifferInADigitACurrencyATimeOrAZoneStayApart() throws IOException {
    List<String> spellings =
        List.of(
            "20240507000000000#",
            "0.12345678901234567#",
            "12345678901234567.#",
            "¤100",
            "100 ¤",
            "(¤1.50)",
            "Tue May 07 13:45:1# 2024",
            "Tue May 07 1#:45:10 UTC 2024",
            "Tue May 07 13:45:10 ZONE 2024",
            "2024-05-07 13:45+0#:00",
            "2024-05-07 13:45 ZONE",
            "7 May 2024 13:4#",
            "\u00a0ZEROS123",
            "2024.1.ZEROS3");
    for (int round = 0; round < 500; round++) {
      String spelling = any(spellings);
      int first = random.nextInt(3);
      List<String> values = new ArrayList<>();
      for (int choice : new int[] {first, (first + 1) % 3}) {
        values.add(
            spelling
                .replace("#", "" + choice)
                .replace('¤', "$£¥".charAt(choice))
                .replace("ZONE", List.of("UTC", "CEST", "PDT").get(choice))
                .replace("ZEROS", "0".repeat(choice)));
      }
      values.add(any(List.of("", "", "nan", "0.5", "1e+20", "2024-05-07")));
      List<String> rows = FedRows.of(Records.fetched("/a", text(values)));
      assertThat(rows.get(0)).as("%s", values).isNotEqualTo(rows.get(1));
    }
  }

  @Test
  void jobsScriptsAndQueriesAgreeWhateverTheOptions() throws IOException {
    List<String> values =
        List.of(
            "1.035",
            "1,035",
            "12,5",
            "1.250,50",
            "-999",
            "NA",
            "20240507",
            "01022024",
            "01/02/24",
            "15-Jan-25",
            "950-",
            "-00950",
            "7");
    var column = Column.named("v");
    int compared = 0;
    for (int round = 0; round < 2_000; round++) {
      var given =
          HEADED.toBuilder()
              .setDecimalMark(any(List.of("", ".", ",")))
              .setDateFormat(any(List.of("", "yyyyMMdd", "ddMMyyyy", "dd/MM/yy")))
              .setFirstYear(any(List.of(0, 1910)))
              .addAllNullWords(any(List.of(List.of(), List.of("NA", "-999"))));
      List<List<String>> named = List.of(List.of(), List.of("n"), List.of("v"));
      given.addAllDateColumns(
          given.getDateFormat().isEmpty() ? List.of() : any(named.subList(0, 2)));
      TextOptions options =
          given
              .addAllNumberColumns(given.getDecimalMark().isEmpty() ? List.of() : any(named))
              .build();
      String written = any(values);
      String text = text(List.of(written));
      TableSchema.Field field = field(List.of(TypesTest.judged(text, options)));
      if (field.doubt().isPresent()) {
        continue;
      }
      try (var row = Inference.rows(Records.fetched("/a", text), options)) {
        assertThat(row.next()).isTrue();
        String ofQuery = row.typedValue(1).spell(row.field(1), field.column());
        String ofJob =
            switch (field.column().getType()) {
              case DATE -> LocalDate.ofEpochDay(row.getEpochDay(column)).toString();
              case BIGINT, DECIMAL -> row.getDecimal(column).toPlainString();
              default -> row.peekText(column).toString();
            };
        assertThat(ofJob).as("%s %s", written, options).isEqualTo(ofQuery);
        // A script gets a spelling that needs no option as it was written.
        assertThat(row.plainField(1).toString())
            .as("%s %s", written, options)
            .isIn(ofQuery, "15-Jan-25");
        compared++;
      }
    }
    assertThat(compared).isGreaterThan(1_000);
  }

  private void assertOneVerdictHoweverCut(List<String> values) throws IOException {
    String whole = verdict(field(List.of(TypesTest.judged(text(values), HEADED))));
    Collections.shuffle(values, random);
    assertThat(verdictOfFiles(cut(values).stream().map(this::cut).toList()))
        .as("%s", values)
        .isEqualTo(whole);
  }

  /** Takes the values of each split of each file. */
  private static String verdictOfFiles(List<List<List<String>>> values) throws IOException {
    List<NamedFile> files = new ArrayList<>();
    for (List<List<String>> file : values) {
      List<FoundSchema> splits = new ArrayList<>();
      for (List<String> split : file) {
        splits.add(FileSchema.judge(Records.fetched("/a", text(split)), HEADED).found("/a"));
      }
      FoundSchema joined = TableSchema.ofSplits(splits);
      files.add(
          NamedFile.newBuilder()
              .setManifest(
                  Manifest.newBuilder()
                      .setColumns(joined.getColumns())
                      .setSummary(joined.getSummary()))
              .build());
    }
    return verdict(field(files));
  }

  private static long count(List<String> values, String pattern) {
    return values.stream().filter(value -> value.matches(pattern)).count();
  }

  private List<String> someValues() {
    List<String> family = any(FAMILIES);
    return new ArrayList<>(Stream.generate(() -> any(family)).limit(random.nextInt(1, 5)).toList());
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private <T> List<List<T>> cut(List<T> values) {
    int at = random.nextInt(values.size() + 1);
    return List.of(values.subList(0, at), values.subList(at, values.size()));
  }

  private static String text(List<String> values) {
    return values.stream()
        .map(value -> "1\t" + value + "\n")
        .collect(Collectors.joining("", "n\tv\n", ""));
  }

  private static TableSchema.Field field(List<NamedFile> files) {
    return TableSchema.of(files).fields().getLast();
  }

  private static int gravity(TableSchema.Field field) {
    return field.doubt().map(doubt -> doubt.allowed().getNumber()).orElse(0);
  }

  private static String verdict(TableSchema.Field field) {
    return ColumnTypes.spell(field.column()) + " " + gravity(field);
  }
}
