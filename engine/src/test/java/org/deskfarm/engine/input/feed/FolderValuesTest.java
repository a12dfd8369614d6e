package org.deskfarm.engine.input.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.testing.PlainDuckDb;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns in folders' names. */
class FolderValuesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k=motor k=home",
        "k=7 k=-12 k=NULL",
        "k=05 k=12",
        "k=7 k=other",
        "k=1.5",
        "k=2024-05-07 k=1969-12-31",
        "k=2024-05-07%2010%3A30%3A00",
        "k=2024-05-07T10:30:00",
        "k=2024-02-30",
        "k=a%2Fb+c k=caf%C3%A9 k=100%",
        "k=1 k=__HIVE_DEFAULT_PARTITION__",
        "z=1/a=x z=2/a=y",
        "k=1/k=2",
        "k=a=b",
        "k=Null k=__HIVE_DEFAULT_PARTITION__ k=Smith",
        "k=NULL",
        "k=null k=2024-05-07",
        "k=2024-1-5 k=2024-10-15",
        "k=2024-1-5T1:3:5 k=2024-01-06T10:30:07Z k=2024-01-07T10:30:07+02:00",
        "k=2024-01-05T10",
        "k=-05 k=3",
        "k= k=x"
      })
  void aQueryReadsThemAsDuckDbDoes(String folders) throws IOException, SQLException {
    List<Source> files = new ArrayList<>();
    for (String each : folders.split(" ", -1)) {
      Path file = Files.createDirectories(folder.resolve(each)).resolve("rows.csv");
      files.add(Source.ofFile(Files.writeString(file, "id,paid\n" + files.size() + ",10\n")));
    }
    QueryTable table = FedRows.tableOf(files);
    String read = "'" + folder + "/**/rows.csv'";
    try (var plain = new PlainDuckDb()) {
      plain.requireAnswer(
          "SELECT column_name || ' ' || column_type AS v FROM (DESCRIBE FROM " + read + ")",
          asCsv(
              table.getColumnsList().stream()
                  .map(each -> each.getName() + " " + each.getType().getKind())),
          true);
      plain.requireAnswer(
          "SELECT concat_ws('|', *COLUMNS(*)) AS v FROM (SELECT coalesce(COLUMNS(*)::VARCHAR,"
              + " 'NULL') FROM "
              + read
              + ")",
          asCsv(
              FedRows.of(table, table.getColumnsList(), files).stream()
                  .map(row -> row.replaceAll("T(.*)Z", " $1"))),
          false);
    }
    assertThat(table.getDoubtsList()).isEmpty();
  }

  @Test
  void theyJoinTheColumnsOfOtherFilesAndYieldToAFilesOwn() throws IOException {
    assertThat(
            FedRows.of(
                file("/t/Rate=2/a", "id\n1\n"),
                file("/t/rate=9/b", "id,rate\n2,0.5\n"),
                file("/t/c", "id\n3\n")))
        .containsExactly("1|2.0", "2|0.5", "3|NULL");
  }

  @Test
  void aJobGetsThemByNameHoweverItsRowsAreStored() throws IOException {
    byte[] text =
        ("policy,paid\n"
                + new Random(1)
                    .ints(100_000, 0, 900_000)
                    .mapToObj(paid -> "P" + paid + "," + paid / 7 + "\n")
                    .collect(Collectors.joining()))
            .getBytes(UTF_8);
    StoredFile stored = StoredFile.put(folder, text, 400_000).judged(text);
    Column line = Column.named("line");
    Column year = Column.named("year");
    Column day = Column.named("day");
    Set<String> seen = new HashSet<>();
    for (Source split :
        stored.sources("/t/line=motor/year=2024/day=1970-01-03/a.csv", RecordKind.CSV_ROWS, 1)) {
      try (RowReader rows = Inference.rows(split, Records.DEFAULTS)) {
        for (TableRows table; (table = rows.nextTable()) != null || rows.next(); ) {
          Row row = table == null ? rows : table.moveTo(0);
          seen.add(
              (table == null ? "text " : "table ")
                  + List.of(
                      row.getString(line),
                      row.isEmpty(line),
                      row.getLong(year),
                      row.getDouble(year),
                      row.getEpochDay(day),
                      row.columnNames()));
          if (table != null) {
            assertThat(table.asBatch().getLongs(year).toArray()).containsOnly(2024);
            assertThat(table.asBatch().getScaled(year, 1).toArray()).containsOnly(20240);
            assertThat(table.asBatch().getYears(day).toArray()).containsOnly(1970);
          }
        }
      }
    }
    String values = "[motor, false, 2024, 2024.0, 2, [policy, paid]]";
    assertThat(seen).containsExactlyInAnyOrder("text " + values, "table " + values);
  }

  @Test
  void aFoldersColumnProvesNoHeader() {
    var readers = new Readers(RecordKind.CSV_ROWS, Records.DEFAULTS, new Inference());
    assertThatThrownBy(
            () ->
                readers.rowsWith(
                    file("/t/line=a/b", "1,10\n2,20\n"), List.of(Column.named("line"))))
        .hasMessageContaining("looks like data");
  }

  private static Source file(String path, String text) {
    return Source.ofBytes(path, text.getBytes(UTF_8));
  }

  private static String asCsv(Stream<String> values) {
    return values.collect(Collectors.joining("\n", "v\n", "\n"));
  }
}
