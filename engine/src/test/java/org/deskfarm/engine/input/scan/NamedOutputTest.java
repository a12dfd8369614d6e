package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.text.Misfits;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

/** What a job writes under named columns reads back the same, however it is shared among parts. */
class NamedOutputTest {
  private static final List<String> PIECES =
      List.of(
          "x", "7", "é", ",", ";", "|", "\"", "\"\"", "c0", "c1", "--", "Total", "\u001a", "\t");

  private final Random random = new Random(1);

  @Test
  void anyFieldsReadBackTheSameOrAfterARefusalThatAnOptionSettles() throws IOException {
    int refused = 0;
    int oneTabbedRow = 0;
    for (int round = 0; round < 4_000; round++) {
      int columns = 2 + random.nextInt(3);
      boolean csv = random.nextBoolean();
      List<List<String>> rows = new ArrayList<>();
      for (int row = random.nextInt(6); row >= 0; row--) {
        rows.add(IntStream.range(0, columns).mapToObj(_ -> field(csv)).toList());
      }
      List<String> lines =
          rows.stream()
              .map(
                  row ->
                      csv
                          ? row.stream().map(NamedOutputTest::inCsv).collect(joining(","))
                          : String.join("\t", row))
              .toList();
      List<String> expected = rows.stream().map(row -> String.join("|", row)).toList();
      Source[] parts = written(columns, lines, false);
      try {
        assertThat(Records.plainRows(DEFAULTS, parts)).as("%s", lines).isEqualTo(expected);
      } catch (TaskException refusal) {
        refused++;
        oneTabbedRow +=
            csv && rows.stream().filter(NamedOutputTest::hasTabsEnough).count() == 1 ? 1 : 0;
        assertThat(refusal).hasMessageFindingMatch("--delimiter|--quotes|--allow");
        var told =
            TextOptions.newBuilder()
                .setDelimiter(csv ? "," : "\t")
                .setQuoting(csv ? Quoting.DOUBLED : Quoting.UNQUOTED)
                .addAllowed("lookalikes");
        assertThat(Records.plainRows(told.build(), parts)).as("%s", lines).isEqualTo(expected);
      }
    }
    assertThat(refused - oneTabbedRow).isBetween(1, 276);
    assertThat(oneTabbedRow).isLessThanOrEqualTo(182);
  }

  /** Outside quotes, to split the row as CSV's commas do. */
  private static boolean hasTabsEnough(List<String> row) {
    String unquoted = row.stream().filter(field -> inCsv(field).equals(field)).collect(joining());
    return unquoted.chars().filter(c -> c == '\t').count() >= row.size() - 1;
  }

  @Test
  void theTabThatStreamingAddsToEveryLineIsNoField() throws IOException {
    assertThat(read(2, "Ames,North\t", ",\t")).containsExactly("Ames|North", "|");
    assertThat(read(2, "a\tb\t", "c\t\t")).containsExactly("a|b", "c|");
    assertThat(read(1, ";\t", "\t", ",\t")).containsExactly(";", "", ",");
  }

  @Test
  void anEmptyLastFieldIsAFieldInEveryPart() throws IOException {
    var tabs = TextOptions.newBuilder().setDelimiter("\t").build();
    Source[] parts = written(2, List.of("Ames, Ann\t", "Bell, Bo\t"), true);
    assertThatThrownBy(() -> Records.plainRows(DEFAULTS, parts))
        .hasMessageContaining("--delimiter");
    assertThat(Records.plainRows(tabs, parts)).containsExactly("Ames, Ann|", "Bell, Bo|");
    assertThat(read(2, "Ames, Ann\t", "Bell, Bo\tfraud"))
        .containsExactly("Ames, Ann|", "Bell, Bo|fraud");
  }

  @Test
  void oneColumnIsCsvOnlyIfItsQuotesAreThoseThatCsvNeeds() throws IOException {
    assertThat(read(1, "\"\"", "\"Ames, Ann\"", "Bo")).containsExactly("", "Ames, Ann", "Bo");
    assertThat(read(1, "\"end", "it\"s", "a,b")).containsExactly("\"end", "it\"s", "a,b");
    assertThatThrownBy(() -> read(1, "\"the\"", "the")).hasMessageContaining("--quotes none");
  }

  @Test
  void aHeaderThatAScriptWroteIsLeftOutOnceItIsDeclared() throws IOException {
    Source[] parts = written(2, List.of("c0,c1", "a,1"), true);

    assertThatThrownBy(() -> Records.plainRows(DEFAULTS, parts))
        .hasMessageContaining("--has-header");
    assertThat(Records.plainRows(TextOptions.newBuilder().setHasHeader(true).build(), parts))
        .containsExactly("a|1");
  }

  @Test
  void linesOfTwoKindsAreRefused() {
    assertThatThrownBy(() -> read(2, "a,1", "b\t2")).hasMessageContaining("no one delimiter");
  }

  @Test
  void aShortLineAmongTabsIsRefusedUntilTheDelimiterIsGiven() throws IOException {
    var told = TextOptions.newBuilder().setDelimiter("\t").setShortRows(true).build();
    for (String mark : List.of(", ", ",", ";")) {
      List<String> lines = List.of("a" + mark + "b\t5", "c" + mark + "d\t6", "e" + mark + "f");
      Source[] parts = written(2, lines, true);

      assertThatThrownBy(() -> Records.plainRows(DEFAULTS, parts))
          .hasMessageContaining("--delimiter");
      assertThat(Records.plainRows(told, parts))
          .containsExactly("a" + mark + "b|5", "c" + mark + "d|6", "e" + mark + "f|");
    }
  }

  @Test
  void anOutputThatIsCalledPlainIsItsOwnTable() throws IOException {
    List<String> fields =
        List.of(
            "1", "-2", "3", "4.5", "6", "7", "x", "", " é ", "c0", "c1", "\"q\"", ",", "\t", "\r",
            "--", "\u001a", "Total");
    var plain = new HashSet<String>();
    for (int round = 0; round < 5_000; round++) {
      String delimiter = random.nextBoolean() ? "," : "\t";
      List<String> lines = new ArrayList<>();
      for (int left = random.nextInt(3); left >= 0; left--) {
        String row =
            random.ints(2, 0, fields.size()).mapToObj(fields::get).collect(joining(delimiter));
        lines.add((random.nextInt(20) == 0 ? "" : row) + (random.nextInt(3) == 0 ? "\t" : ""));
      }
      Source[] parts = written(2, lines, random.nextBoolean());
      String forTab = requireNonNull(parts[0].reading).getOutput().getTabInCsv();
      if (!forTab.isEmpty()) {
        var table = new ByteArrayOutputStream();
        var export = new CsvExport(TextOptions.getDefaultInstance(), table);
        export.addAll(List.of(parts));
        export.finish();
        String rows = (String.join("\n", lines) + "\n").replace("\t", forTab);
        assertThat(table.toString(UTF_8)).isEqualTo("c0,c1\n" + rows);
        plain.add(delimiter + forTab);
      }
    }
    assertThat(plain).containsExactlyInAnyOrder(",,", "\t,");
  }

  @Test
  void aLineThatHeldATabLeavesNoneOnTheOthers() throws IOException {
    assertThat(read(3, "a,b,c\t", "d,e\tf,g", "h,i,\"j\"\t"))
        .containsExactly("a|b|c", "d|e\tf|g", "h|i|j");
    assertThat(read(1, "a\t", "b\tc")).containsExactly("a", "b\tc");
  }

  @Test
  void aDelimiterThatMayBeForOtherFilesDoesNotResplitAnOutput() {
    var misfits = new Misfits(2, true);
    byte[] line = "Ames, Ann\t5\n".getBytes(UTF_8);
    misfits.feed(line, 0, line.length);
    var task = TaskOutput.newBuilder().setMisfits(misfits.finish()).build();
    var plain = Manifest.newBuilder().setSize(line.length).build();
    var output =
        plain.toBuilder().setReading(Misfits.reading(List.of("a", "b"), List.of(task))).build();
    var commas = TextOptions.newBuilder().setDelimiter(",").build();
    var tabs = TextOptions.newBuilder().setDelimiter("\t").build();

    assertThat(OptionsInForce.unused(commas, List.of(plain, output).iterator())).contains("put");
    assertThat(OptionsInForce.unused(commas, List.of(output, plain).iterator())).contains("put");
    assertThat(OptionsInForce.unused(commas, List.of(output, output).iterator())).isNull();
    assertThat(OptionsInForce.unused(tabs, List.of(output, plain).iterator())).isNull();
  }

  @Test
  void oneRowWithItsTabIsEnoughForADoubt() {
    assertThatThrownBy(() -> read(2, "a,b\t5", "c,d")).hasMessageContaining("--delimiter");
  }

  @Test
  void aLineWithoutATabLeavesNoneOnTheOthers() throws IOException {
    assertThat(read(3, "a,b,c\t", "d,e,f")).containsExactly("a|b|c", "d|e|f");
  }

  @Test
  void aValueKeepsAByteOrderMarkInAnyRow() throws IOException {
    assertThat(read(2, "\uFEFFa\t1", "\uFEFFa\t2")).containsExactly("\uFEFFa|1", "\uFEFFa|2");
  }

  @Test
  void oneSpaceAfterACommaDoesNotHandCsvToItsLastTabs() {
    assertThatThrownBy(() -> read(2, "P1,5\t", "Q1, 9\t")).hasMessageContaining("--delimiter ','");
  }

  @Test
  void lastTabsAloneDoNotOutweighSemicolons() throws IOException {
    assertThat(read(2, "a;1\t", "b;2\t")).containsExactly("a|1", "b|2");
  }

  @Test
  void thePartsOfAnOlderOutputAreReadAlikeOrRefused() throws IOException {
    var named = TextOptions.newBuilder().addColumns("a").addColumns("b").build();
    Source tabs = Records.fetched("/o/part-00000", "Ames, Ann\t5\n", named);
    Source tooShort = Records.fetched("/o/part-00001", "Bell, Bo\n", named);
    Source other = Records.fetched("/p/part-00000", "a,1\t\nb,2\n", named);

    assertThatThrownBy(() -> Records.plainRows(DEFAULTS, tabs, tooShort))
        .hasMessageContaining("different delimiters");
    assertThat(Records.plainRows(DEFAULTS, tabs, other))
        .containsExactly("Ames, Ann|5", "a|1", "b|2");
  }

  @Test
  void aFileThatIsOnlyNamedLikeAPartKeepsATabInItsQuotes() throws IOException {
    var named = TextOptions.newBuilder().addColumns("a").addColumns("b").build();

    assertThat(Records.plainRows(DEFAULTS, Records.fetched("/part-00000", "a,\"x\t\ny\"\n", named)))
        .containsExactly("a|x\t\ny");
  }

  private String field(boolean csv) {
    var field = new StringBuilder();
    for (int left = random.nextInt(3); left > 0; left--) {
      field.append(PIECES.get(random.nextInt(PIECES.size() - (csv ? 0 : 1))));
    }
    return field + (csv && random.nextInt(10) == 0 ? "\nx" : "");
  }

  private static String inCsv(String field) {
    return field.matches("[^,\"\n]*") ? field : '"' + field.replace("\"", "\"\"") + '"';
  }

  private List<String> read(int columns, String... lines) throws IOException {
    return Records.plainRows(DEFAULTS, written(columns, List.of(lines), true));
  }

  /** In a random number of parts, each written in two pieces. */
  private Source[] written(int columns, List<String> lines, boolean streaming) {
    List<byte[]> parts = new ArrayList<>();
    List<TaskOutput> outputs = new ArrayList<>();
    for (int from = 0, to; from < lines.size(); from = to) {
      to = 1 + random.nextInt(from, lines.size());
      byte[] part = (String.join("\n", lines.subList(from, to)) + "\n").getBytes(UTF_8);
      var misfits = new Misfits(columns, streaming);
      int cut = random.nextInt(part.length);
      misfits.feed(part, 0, cut);
      misfits.feed(part, cut, part.length);
      parts.add(part);
      outputs.add(TaskOutput.newBuilder().setMisfits(misfits.finish()).build());
    }
    TextOptions reading =
        Misfits.reading(IntStream.range(0, columns).mapToObj(i -> "c" + i).toList(), outputs);
    return parts.stream()
        .map(part -> Records.fetched("/part", part, reading))
        .toArray(Source[]::new);
  }
}
