package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** pandas's row {@code All} is refused however its file is cut, and other such rows are data. */
class MarginsTest {
  @TempDir Path folder;
  private int rowsFromTables;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b\nx,1\nz,3\nAll,2\n",
        "a,b\nx,1\nAll,1",
        "a,b\r\nx,1\r\nz,3\r\n\"All\",3\r\n",
        "a,year,b\nx,2023,1\nx,2024,5\nAll,,3.0\n",
        ",a,b\n0,x,1\n1,z,3\n2,All,2\n",
        "a,p,q,All\nx,1,,1\nz,3,,3\nAll,2,,2\n"
      })
  void aMarginIsRefusedUntilAnOptionSettlesIt(String file) throws IOException {
    List<String> lines = file.lines().toList();
    String margin = lines.stream().skip(1).filter(l -> l.contains("All")).findAny().orElseThrow();

    assertThat(everyOutcome(file))
        .contains("line " + (lines.indexOf(margin) + 1), "--skip-prefix '" + margin + "'");
    var skipping = TextOptions.newBuilder().addSkipPrefixes(margin).build();
    assertThat(outcome(Records.local(file), skipping)).isEqualTo(lines.size() - 2 + " rows");
    var allowing = TextOptions.newBuilder().addAllowed("totals").build();
    assertThat(outcome(Records.local(file), allowing)).isEqualTo(lines.size() - 1 + " rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b\nAbe,1\nAll,9\nBo,3\n",
        "a,b\nAll,1\nx,0\nz,1\n",
        "a,b\nx,1\nx,3\nAll,2\n",
        "a,b\nx,1\nAll,3\nAll,2\n",
        "a,b,c\nx,1,roof\nz,3,pipe\nAll,2,wall\n",
        "a,b\nx,1\nz,3\nALL,2\n",
        "a,b\nx,1\nz,3\nAll,\n"
      })
  void anyOtherRowWithItsLabelIsData(String file) throws IOException {
    assertThat(everyOutcome(file)).isEqualTo("3 rows");
  }

  @ParameterizedTest
  @CsvSource({"'', total of other rows", "'\n\n', total of other rows", "'zz,1', 60002 rows"})
  void aLongTableIsJudgedByItsLastRow(String ending, String verdict) throws IOException {
    for (String key : List.of("P%d", "%xth")) {
      byte[] file = (longTable(key, 60_000) + "All,90\n" + ending).getBytes(UTF_8);
      for (int chunkSize : new int[] {70_000, 22_000_000}) {
        StoredFile stored = StoredFile.put(folder, file, chunkSize);
        assertThat(outcome(stored.sources(CSV_ROWS, 1), Records.DEFAULTS)).contains(verdict);
        assertThat(outcome(stored.sources(CSV_ROWS, 3), Records.DEFAULTS)).contains(verdict);
      }
    }
    assertThat(rowsFromTables).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"All,5", "All,0.05", "All,400"})
  void aRateThatCannotSumUpTheOthersIsData(String last) throws IOException {
    assertThat(outcome(Records.local("cover,rate\nFire,100\nTheft,80\n" + last), Records.DEFAULTS))
        .isEqualTo("3 rows");
  }

  @Test
  void aSumThatWasSortedToTheTopIsRefused() throws IOException {
    assertThat(outcome(Records.local("a,b\nAll,4\nz,3\nx,1\n"), Records.DEFAULTS))
        .contains("line 2: the row looks like a total");
  }

  @Test
  void soIsTheMarginOfAPackedFile() throws IOException {
    byte[] file = Records.gzip(longTable("P%d", 100) + "All,90\n");

    assertThat(outcome(StoredFile.put(folder, file, 100).sources(CSV_ROWS, 2), Records.DEFAULTS))
        .contains("line 102: the row looks like a total");
  }

  @Test
  void aMarginThatHoldsASpreadIsRefused() throws IOException {
    // The standard deviations of 1, 2, 3, of 101, 102, 103, and of all six.
    String file = "cover,paid\nFire,1.0\nTheft,1.0\nAll,54.78\n";

    assertThat(outcome(Records.local(file), Records.DEFAULTS)).contains("total of other rows");
  }

  @Test
  void aMarginIsRefusedWithACutInTheBlankLinesAfterIt() throws IOException {
    assertThat(everyOutcome("a,b\nx,1\nz,3\nAll,2\n\n\n")).contains("total of other rows");
  }

  private static String longTable(String key, int rows) {
    return IntStream.range(0, rows)
        .mapToObj(row -> key.formatted(row) + "," + row * 7919 % 1000 + "\n")
        .collect(Collectors.joining("", "policy,paid\n", ""));
  }

  /** What the file gives whole, which it must also give with a cut at any place. */
  private String everyOutcome(String file) throws IOException {
    String whole = outcome(Records.local(file), Records.DEFAULTS);
    for (int chunkSize = 1; chunkSize <= file.length(); chunkSize++) {
      StoredFile stored = StoredFile.put(folder, file.getBytes(UTF_8), chunkSize);
      StoredFile judged = stored.judged(file.getBytes(UTF_8));
      for (int slices : new int[] {1, 2, 7}) {
        assertThat(outcome(judged.sources(CSV_ROWS, slices), Records.DEFAULTS))
            .as("chunks of %d bytes in %d slices", chunkSize, slices)
            .isEqualTo(whole);
        if (!file.endsWith("\n\n")) {
          assertThat(outcome(stored.sources(CSV_ROWS, slices), Records.DEFAULTS))
              .as("with no verdict, chunks of %d bytes in %d slices", chunkSize, slices)
              .isEqualTo(whole);
        }
      }
    }
    return whole;
  }

  private String outcome(List<Source> sources, TextOptions options) throws IOException {
    int rows = 0;
    for (Source source : sources) {
      try (var reader = Inference.rows(source, options)) {
        for (TableRows table; (table = reader.nextTable()) != null || reader.next(); ) {
          rows += table == null ? 1 : table.table.rows();
          rowsFromTables += table == null ? 0 : table.table.rows();
        }
      } catch (TaskException refusal) {
        return refusal.getMessage();
      }
    }
    return rows + " rows";
  }
}
