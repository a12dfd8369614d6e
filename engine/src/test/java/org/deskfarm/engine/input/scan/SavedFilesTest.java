package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file as people save it gives the clean file's values, or a message that names the cause. */
class SavedFilesTest {
  private static final Column NAME = Column.named("full_name");
  private static final Column PAID = Column.named("paid");
  private static final String CLEAN = "full_name,paid\nZoë,12\nAl,-3\n";
  private static final List<String> VALUES = List.of("Zoë 12", "Al -3");

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "\uFEFFfull_name,paid\r\nZoë,12\r\nAl,-3",
        "\n \nfull_name,paid\n\nZoë,12\n,\n\"\",\"\"\n  \nAl,-3\n,,,\n",
        "\"full_name\",\"paid\"\n\"Zoë\",\"12\"\n\"Al\",\"-3\"\n",
        "PAID,extra, Full Name \n12,x,Zoë\n-3,y,Al\n",
        "full_name,paid,\nZoë,12,\nAl,-3,\n",
        "paid, full_name\n12, Zoë\n-3,  Al \n",
        "full_name;paid\nZoë;12\nAl;-3\n",
        "full_name\tpaid\nZoë\t12\nAl\t-3\n",
        "full_name|paid\nZoë|12\nAl|-3\n",
        "FullName,paid\nZoë,12,\nAl,-3,\n",
        "full.name,paid,\nZoë,12\nAl,-3\n",
        "\"full\nname\",paid,note\nZoë,12,6\" pipe\nAl,-3,\n",
        "full\u00a0name,paid\n---------,----\nZoë,12\nAl,-3\n\n(2 rows affected)\n",
        CLEAN + "\032",
        CLEAN + "\0\0\0\n",
        "full_name\1paid\nZoë\00112\nAl\1-3\n",
        "sep=^\nfull_name^paid\nZoë^12\nAl^-3\n",
        "sep=;\nfull_name;paid;a,b,c,d\nZoë;12;\nAl;-3;\n",
      })
  void readsLikeTheCleanFile(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8), DEFAULTS)).isEqualTo(VALUES);
  }

  @Test
  void aTitleAsksForSkipRows() throws IOException {
    for (String title : List.of("Claims of 2024\n", "Claims of 2024,\n")) {
      byte[] content = (title + CLEAN).getBytes(UTF_8);
      assertRefused(content, "line 2", "\"Claims of 2024\"", "--skip-rows");
      assertThat(read(content, TextOptions.newBuilder().setSkipRows(1).build())).isEqualTo(VALUES);
    }
  }

  @Test
  void whatHasTwoReadingsNamesAnOptionThatWorks() throws IOException {
    assertNeeds(
        "full_name\tpaid\tnote\nZoë\t12\t\"as said\nAl\t-3\tcrack of 6\"\n",
        "--quotes none",
        TextOptions.newBuilder().setQuoting(Quoting.UNQUOTED));
    assertNeeds(
        "full_name|paid|note\nZoë|12|\"a\nb|1|c\"\nAl|-3|\n",
        "--quotes doubled",
        TextOptions.newBuilder().setQuoting(Quoting.DOUBLED));
    assertNeeds(
        "full_name,paid,note\nZoë,12,\"6\\\" pipe, \\\\\"\nAl,-3,\n",
        "--quotes backslash",
        TextOptions.newBuilder().setQuoting(Quoting.BACKSLASH));
    assertNeeds(
        "full_name,paid,note\nZoë,12,x\nAl,-3\n",
        "--short-rows",
        TextOptions.newBuilder().setShortRows(true));
    assertNeeds(
        CLEAN + "Printed today\n",
        "--skip-prefix",
        TextOptions.newBuilder().addSkipPrefixes("Printed"));
    assertNeeds(
        "full_name,paid\n1,Zoë,12\n2,Al,-3\n",
        "--columns",
        TextOptions.newBuilder().setSkipRows(1).addAllColumns(List.of("row", "full_name", "paid")));
  }

  private static void assertNeeds(String text, String option, TextOptions.Builder given)
      throws IOException {
    assertRefused(text, option);
    assertThat(read(text.getBytes(UTF_8), given.build())).isEqualTo(VALUES);
  }

  @Test
  void aSkippedTitleCannotSwallowTheFile() {
    var options = TextOptions.newBuilder().setSkipRows(1).build();
    assertThatThrownBy(() -> read(("\"Claims\n" + CLEAN).getBytes(UTF_8), options))
        .hasMessageContaining("line 1: field 1 opens a quote");
  }

  @Test
  void skipRowsLeavesOutLinesToo() throws IOException {
    var options = TextOptions.newBuilder().setSkipRows(2).build();
    assertThat(Records.lines(Records.local("a\r\nb\nc\n"), options)).containsExactly("3:c");
  }

  @Test
  void anotherEncodingAsksToBeNamed() throws IOException {
    assertRefused(CLEAN.getBytes(ISO_8859_1), "line 2", "is not UTF-8", "--encoding");
    assertRefused(CLEAN.getBytes(UTF_16LE), "without a byte order mark", "--encoding");
    assertThat(read(CLEAN.getBytes(ISO_8859_1), encoding("windows-1252"))).isEqualTo(VALUES);
    assertThat(read(CLEAN.getBytes(UTF_16LE), encoding("UTF-16LE"))).isEqualTo(VALUES);
    assertThatThrownBy(() -> read(CLEAN.getBytes(UTF_8), encoding("ASCII")))
        .hasMessageContaining("not valid US-ASCII");
  }

  @Test
  void otherFormatsAreRefusedByName() throws IOException {
    assertRefused("7z\u00bc\u00af".getBytes(ISO_8859_1), "7z archive");
    assertRefused("SEQ\6".getBytes(UTF_8), "SequenceFile");
  }

  @Test
  void gzipThatIsCutAnywhereButBetweenMembersIsRefused() throws IOException {
    byte[] packed = Records.gzip("full_name,paid\nZoë,12\n", "Al,-3\n");
    int firstMember = Records.gzip("full_name,paid\nZoë,12\n").length;
    assertThat(read(packed, DEFAULTS)).isEqualTo(VALUES);
    for (int length = 3; length < packed.length; length++) {
      if (length != firstMember) {
        assertRefused(Arrays.copyOf(packed, length), "the gzip file is");
      }
    }
  }

  @Test
  void gzipMayHaveAnyNumberOfEmptyMembers() throws IOException {
    String[] members = new String[100_000];
    Arrays.fill(members, "");
    members[1] = "full_name,paid\nZoë,12\n";
    members[60_000] = "Al,-3\n";
    assertThat(read(Records.gzip(members), DEFAULTS)).isEqualTo(VALUES);
  }

  @Test
  void malformedRowsGiveFileLineAndCause() {
    assertRefused("full_name,paid\n\"a\nb\",1\nc\n", "line 4: the row has 1 field instead of 2");
    assertRefused("full_name,paid\na,1,2\n", "line 2: the row has 3 fields instead of 2");
    assertRefused("full_name,paid\na,1\nb,1x\n", "line 3: paid \"1x\" is not a number");
    assertRefused("full_name,paid\na,1\n \"c\",1\n", "line 3: field 1 has a quote but");
    assertRefused("full_name,paid\na,1\n\"b\"c,1\n", "line 3: field 1 goes on after");
    assertRefused("full_name,paid\na,1\nb,\"1\nc,2\n", "line 3: field 2 opens a quote that");
    assertRefused("\nfull_name, \"paid\"\na,1\n", "line 2: field 2 has a quote but");
    assertRefused("full_name,cost\na,1\n", "line 2: there is no column \"paid\"");
    assertRefused("full_name,paid,paid\na,1,2\n", "more than one column \"paid\"");
    assertRefused("\n".repeat(64) + CLEAN, "line 65: no header was found");
  }

  @Test
  void aRecordMayReachTheLimitButNotPassIt() throws IOException {
    byte[] content = new byte[Window.MAX_RECORD_BYTES + 4];
    Arrays.fill(content, (byte) 'x');
    content[0] = '\n';
    content[Window.MAX_RECORD_BYTES + 1] = '\r';
    content[Window.MAX_RECORD_BYTES + 2] = '\n';
    List<Integer> lengths = new ArrayList<>();
    try (var reader = new LineReader(Source.ofBytes("big", content), DEFAULTS)) {
      while (reader.next()) {
        lengths.add(reader.text().length());
      }
    }
    assertThat(lengths).containsExactly(0, Window.MAX_RECORD_BYTES, 1);

    Arrays.fill(content, 1, content.length, (byte) 'x');
    assertThatThrownBy(() -> Records.lines(Records.local(content), DEFAULTS))
        .hasMessageContainingAll("line 2", "64 MB");
  }

  @Test
  void aRowIsAlsoHandedOverAsItWasWritten() throws IOException {
    try (var row =
        Inference.rows(Records.local("a,\"b\"\r\n1,\"x\"\"\ny\"\r\n").getFirst(), DEFAULTS)) {
      assertThat(row.next()).isTrue();
      assertThat(row.columnNames()).containsExactly("a", "b");
      assertThat(row.field(1)).hasToString("x\"\ny");
      assertThat(row.text()).hasToString("1,\"x\"\"\ny\"");
      assertThat(row.has(Column.named("B"))).isTrue();
      assertThat(row.has(PAID)).isFalse();
    }
  }

  private static TextOptions encoding(String name) {
    return TextOptions.newBuilder().setEncoding(name).build();
  }

  private static void assertRefused(String text, String message) {
    assertRefused(text.getBytes(UTF_8), message);
  }

  private static void assertRefused(byte[] content, String... parts) {
    assertThatThrownBy(() -> read(content, DEFAULTS))
        .hasMessageStartingWith(StoredFile.PATH)
        .hasMessageContainingAll(parts)
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.INPUT));
  }

  private static List<String> read(byte[] content, TextOptions options) throws IOException {
    List<String> values = new ArrayList<>();
    try (var row = Inference.rows(Records.local(content).getFirst(), options)) {
      try {
        while (row.next()) {
          values.add(row.getString(NAME) + " " + row.getLong(PAID));
        }
      } catch (BadRecordException e) {
        throw row.blame(e);
      }
    }
    return values;
  }
}
