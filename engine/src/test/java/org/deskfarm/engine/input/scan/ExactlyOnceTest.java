package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;
import static org.deskfarm.format.wire.RecordKind.LINES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wherever chunks and slices are cut, the splits give each record once, with its line number. */
@Tag("slow")
class ExactlyOnceTest {
  private static final String[] LINE_ENDS = {"\n", "\r\n", "\r"};
  private static final String MARK = "\uFEFF";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", MARK})
  void linesOfEveryEnding(String mark) throws IOException {
    String text = "one\ntwo\r\n\r\n\"three\rfour é\r\r\n\n" + "long ".repeat(6) + "\nlast";
    byte[] content = (mark + text).getBytes(UTF_8);
    for (int size = 1; size <= content.length; size++) {
      StoredFile file = StoredFile.put(folder, content, size);
      for (int slices : new int[] {1, 2, 5, content.length}) {
        assertThat(Records.lines(file.sources(LINES, slices), DEFAULTS))
            .as("chunks of %d, %d slices", size, slices)
            .isEqualTo(numberedLines(text));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", MARK})
  void rowsWithQuotedLineBreaks(String mark) throws IOException {
    everyCutGives(
        (mark + "\"i\nd\",note\r\n1,\"a\r\n2,b\n\"\"\"\r\n\r\n,\n\"3\",\"\"\r4,\",\n\"")
            .getBytes(UTF_8),
        DEFAULTS,
        "3:[i\nd=1, note=a\r\n2,b\n\"]",
        "8:[i\nd=3, note=]",
        "9:[i\nd=4, note=,\n]");
  }

  @Test
  void rowsUnderATitleWithAStrayQuote() throws IOException {
    everyCutGives(
        "Pipes of 5\" and more\n\na;b\n1;\"x\ny\"\n2;z\n".getBytes(UTF_8),
        TextOptions.newBuilder().setSkipRows(1).build(),
        "4:[a=1, b=x\ny]",
        "6:[a=2, b=z]");
  }

  @Test
  void rowsInOtherEncodingsAndGzip() throws IOException {
    String text = "né,b\n1,\"é\nx\"\n2,ü\n";
    String[] rows = {"2:[né=1, b=é\nx]", "4:[né=2, b=ü]"};
    everyCutGives(
        text.getBytes(ISO_8859_1), TextOptions.newBuilder().setEncoding("latin1").build(), rows);
    everyCutGives(text.getBytes(UTF_16), DEFAULTS, rows);
    everyCutGives(Records.gzip(text.substring(0, 9), "", text.substring(9)), DEFAULTS, rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", MARK, "\n\r\n", "a,b", "a,b\r\n", MARK + "\"a\",b\n\n,\n"})
  void filesWithoutRows(String text) throws IOException {
    everyCutGives(text.getBytes(UTF_8), DEFAULTS);
  }

  @Test
  void randomTables() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 150; round++) {
      List<String> expected = new ArrayList<>();
      String text = randomTable(random, random.nextInt(40), 12, expected);
      StoredFile file = StoredFile.put(folder, text.getBytes(UTF_8), 1 + random.nextInt(200));
      int slices = 1 + random.nextInt(4);
      assertThat(Records.rows(file.sources(CSV_ROWS, slices), DEFAULTS)).isEqualTo(expected);
      assertThat(Records.lines(file.sources(LINES, slices), DEFAULTS))
          .isEqualTo(numberedLines(text));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 3_000, 1_500_000})
  void tablesOfManyFramesAndBuffers(int longestField) throws IOException {
    List<String> expected = new ArrayList<>();
    var random = new Random(longestField);
    String text = randomTable(random, 3_000_000 / longestField + 2, longestField, expected);
    List<String> lines = numberedLines(text);
    for (int size : new int[] {100_003, 700_001}) {
      StoredFile file = StoredFile.put(folder, text.getBytes(UTF_8), size);
      int slices = size == 700_001 ? 3 : 1;
      assertThat(Records.rows(file.sources(CSV_ROWS, slices), DEFAULTS)).isEqualTo(expected);
      assertThat(Records.lines(file.sources(LINES, slices), DEFAULTS)).isEqualTo(lines);
    }
  }

  /** The splits must agree with a reader of the whole file: the same rows, or its error first. */
  @Test
  void strayQuotesNeverChangeRowsSilently() throws IOException {
    var random = new Random(2);
    int failed = 0;
    for (int round = 0; round < 400; round++) {
      var text = new StringBuilder(randomTable(random, 8, 6, new ArrayList<>()));
      for (int quotes = 1 + random.nextInt(2); quotes > 0; quotes--) {
        text.insert(random.nextInt("a,b,c\n".length(), text.length()), '"');
      }
      byte[] content = text.toString().getBytes(UTF_8);
      String whole = outcome(Records.local(content));
      StoredFile file = StoredFile.put(folder, content, 1 + random.nextInt(60));
      assertThat(outcome(file.sources(CSV_ROWS, 1 + random.nextInt(3)))).isEqualTo(whole);
      failed += whole.startsWith(StoredFile.PATH) ? 1 : 0;
    }
    assertThat(failed).isGreaterThan(300);
  }

  @Test
  void onlyTheSplitThatOwnsAStrayQuoteFails() throws IOException {
    byte[] content = ("a,b\n1,\"5\" pipe\n" + "2,\"x\ny\"\n".repeat(20)).getBytes(UTF_8);
    List<Source> sources = StoredFile.put(folder, content, 16).sources(CSV_ROWS, 1);

    assertThat(outcome(sources.subList(0, 1))).contains("line 2: field 2 goes on after");
    assertThat(Records.rows(sources.subList(1, sources.size()), DEFAULTS)).hasSize(20);
  }

  @Test
  void aDamagedChunkIsNamedRatherThanEndingTheInput() throws IOException {
    byte[] content = Records.gzip("a,b\n1,2\n", "3,4\n");
    StoredFile file = StoredFile.put(folder, content, Records.gzip("a,b\n1,2\n").length);
    var last = file.extents().getLast();
    byte[] objects = Files.readAllBytes(Path.of(last.getFile()));
    objects[(int) (last.getPosition() + last.getLength() - 6)] ^= 1;
    Files.write(Path.of(last.getFile()), objects);

    assertThatThrownBy(() -> Records.rows(file.sources(CSV_ROWS, 1), DEFAULTS))
        .isInstanceOfSatisfying(
            TaskException.class,
            e -> {
              assertThat(e.failure().getBlame()).isEqualTo(Blame.NOBODY);
              assertThat(e.failure().getDamagedObject()).isEqualTo(last.getObject());
            });
  }

  private void everyCutGives(byte[] content, TextOptions options, String... rows)
      throws IOException {
    assertThat(Records.rows(Records.local(content), options)).containsExactly(rows);
    for (int size = 1; size <= content.length; size++) {
      StoredFile file = StoredFile.put(folder, content, size);
      for (int slices : new int[] {1, 2, 3, size + 1}) {
        assertThat(Records.rows(file.sources(CSV_ROWS, slices), options))
            .as("chunks of %d, %d slices", size, slices)
            .containsExactly(rows);
      }
    }
  }

  private static String outcome(List<Source> sources) throws IOException {
    try {
      return Records.rows(sources, DEFAULTS).toString();
    } catch (TaskException e) {
      return e.getMessage();
    }
  }

  private static List<String> numberedLines(String text) {
    List<String> lines = text.lines().toList();
    return IntStream.range(0, lines.size()).mapToObj(i -> (i + 1) + ":" + lines.get(i)).toList();
  }

  /** Writes a table of awkward values, and adds to {@code rows} what reading it should give. */
  private static String randomTable(Random random, int count, int longest, List<String> rows) {
    var text = new StringBuilder("a,b,c");
    long line = 2;
    for (int row = 0; row < count; row++) {
      String first = randomValue(random, longest);
      String last = randomValue(random, longest);
      String written = written(random, first) + "," + row + "," + written(random, last);
      text.append(LINE_ENDS[random.nextInt(3)]).append(written);
      rows.add("%d:[a=%s, b=%d, c=%s]".formatted(line, first, row, last));
      line += written.lines().count();
    }
    return text + (random.nextBoolean() ? "" : LINE_ENDS[random.nextInt(3)]);
  }

  private static String randomValue(Random random, int longest) {
    String alphabet = random.nextBoolean() ? "xyz é;" : "xyz,;\"\r\n";
    var value = new StringBuilder();
    for (int left = random.nextInt(longest); left > 0; left--) {
      value.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return value.toString();
  }

  private static String written(Random random, String value) {
    boolean needsQuotes = value.chars().anyMatch(c -> ",\"\r\n".indexOf(c) >= 0);
    return needsQuotes || random.nextInt(4) == 0 ? '"' + value.replace("\"", "\"\"") + '"' : value;
  }
}
