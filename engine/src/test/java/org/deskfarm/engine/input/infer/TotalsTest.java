package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.infer.OrdinaryTables.totalsIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.deskfarm.engine.input.infer.OrdinaryTables.Amounts;
import org.deskfarm.engine.input.infer.OrdinaryTables.Labels;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A total is a row that is labelled as one or holds sums, and doesn't look like a record. */
class TotalsTest {
  @TempDir Path folder;

  /** Rows have bars between them, and a star marks each total. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b|Fire,10|Home,20|*Total,30",
        "a,b|x,100|y,200|z,300|*Jumla,600",
        "a,b|x,312|y,733|*รวม,1045",
        "a,b|x,1|z,2|*,3",
        "a,b|x,R$12.50|y,R$31.25|z,R$7.10|*,R$50.85",
        "a,b|x,12.50CR|y,31.25CR|z,7.10DR|*,36.65CR",
        "a,b|17,312|40,733|9,85|*66,1130",
        "a;b|x;1.250,50|y;900|z;2.000|*Jumla;4.150,50",
        "a,b|x,\"$1,250.50\"|y,($50.25)|z,$3.00|*Jumla,\"$1,203.25\"",
        "a,b|x,33.3%|y,41.3%|z,25.3%|*Total,100%",
        "a,b,c,d|x,312,0.5,EUR|y,733,0.7,EUR|z,85,0.1,EUR|*Jumla,1130,0.6,EUR",
        "a,b|x,312|y,733|z,85||*Jumla,1130|Printed in May,",
        "a,b|*Jumla,1130|x,312|y,733|z,85",
        "a,b|Fire,312|*Total,1130|Water,733|Wind,85",
        "a,b|Vol,5|*Total Vol,5|Feu,1|Feu,2|*Total Feu,3|*Total général,8",
        "a,b|Moto,31|Moto,7|*Moto jumla,38|Wizi,5|Wizi,5|Wizi,9|*Wizi jumla,19|*Jumla kuu,57",
        "y,a,b|2023,x,4|2023,y,9|*2023,Total,13|2024,x,5|2024,y,7|*2024,Total,12",
        "a,b|x,4|y,9|a,b|x,5|y,7|*Total,12",
        "a,b|x,40|y,90|z,20|*Total,50",
        "a,b|x,40|y,90|z,20|*TOTAL,3",
        "a,b|x,0|y,75|*Total,75|x,0|y,0|*Total,0",
        "a,b|x,312|y,733|x,85|*Grand Total,1045",
        "a,b|*Total général,-90|x,312|y,-733|x,331",
        "id,kind,paid|C1,Fire,312|C2,Wind,733|C3,Fire,85|*Total,,397",
        "a,b|x,120|y,95|z,5|*Total,5",
        "a,b|x,100|x,250|x,70|*Total,9000",
        "a,b|north,312|south,733|*,5000",
        "a,b|x,31|y,7|*Total,31|x,5|y,9|*Total,9|*Total,40",
        "a,b|*Grand Total,40|*Fire Total,31|Fire,31|Fire,7|*Wind Total,9|Wind,5|Wind,9",
        "a,b|x,CHF 312|y,CHF 733|z,CHF 85|*Jumla,CHF 1130",
        "a,b|x,312 kr|*Total,397 kr|y,733 kr|z,85 kr",
        "a,b|Fire,10|Home,20|Motor,30",
        "a,b|1,10|2,20|3,30",
        "a,b,c|Shell,NL,120|Esso,US,95|BP,GB,210|Total,FR,5",
        "n,a,b|1,Partial,100|2,Partial,250|3,Total,9000",
        "a,b|Partial,1|Partial,2|Total,3|Total,80|Partial,4|Total,70|Total,9",
        "a,b|Temporary,100|Permanent Total,250|Fatal,7",
        "a,b|north,312|,40|south,733|,5000",
        "a,b,c|Payment,C1,312.17|Payment,C1,733.40|Payment,C1,85|Recovery,C1,1130.57",
        "a,b|Fire,250|Flood,1000|Theft,100|All,500",
        "a,b|x,71234|y,5817|z,-5817|w,71234",
        "a,b|x,1|y,2|z,3|x,1|y,2|z,3|x,1|y,2|z,3|x,1|y,2|z,3|x,1|y,2|z,3"
      })
  void findsTheTotalsAndNothingElse(String rows) throws IOException {
    List<String> lines = List.of(rows.split("\\|", -1));
    assertThat(totalsIn(String.join("\n", lines).replace("*", "")))
        .isEqualTo(
            LongStream.rangeClosed(1, lines.size())
                .filter(line -> lines.get((int) line - 1).startsWith("*"))
                .boxed()
                .toList());
  }

  /** Under a filter a spreadsheet adds up the rows that it shows, and saves them all. */
  @ParameterizedTest
  @ValueSource(ints = {8, 300, 30_000})
  void aLoneTotalAtEitherEndNeedNotAddUp(int rows) throws IOException {
    String file = OrdinaryTables.table(new Random(1), Amounts.CLAIMS, Labels.IDS, 1, rows, null);
    assertThat(totalsIn(file + "Total,17.25\n")).containsExactly(rows + 2L);
    assertThat(totalsIn(file.replaceFirst("\n", "\nTotal,17.25\n"))).containsExactly(2L);
    assertThat(totalsIn(file + "Total,3.50\nTotal,17.25\nTotal,8.10\n"))
        .as("sorted by kind")
        .isEmpty();
  }

  @Test
  void aLargeClaimWithNoFirstValueIsData() throws IOException {
    var random = new Random(7);
    var file = new StringBuilder("driver_age,paid_cents\n");
    for (int row = 0; row < 20_000; row++) {
      file.append(row % 200 == 199 ? "" : random.nextInt(18, 90)).append(',');
      file.append(row == 999 ? 900_000_000 : Amounts.CLAIMS.draw(random, 0)).append('\n');
    }
    assertThat(count(file.toString(), 50_000, Records.DEFAULTS)).isEqualTo(20_000);
    assertThatThrownBy(
            () -> Records.rows(List.of(Records.unjudged(file.toString())), Records.DEFAULTS))
        .as("with no verdict")
        .hasMessageContaining("line 1001");
  }

  @ParameterizedTest
  @EnumSource
  void ordinaryTablesAreNotRefused(Amounts amounts) throws IOException {
    var random = new Random(1);
    for (int file = 0; file < 90; file++) {
      assertThat(
              totalsIn(
                  OrdinaryTables.table(
                      random, amounts, List.of(Labels.values()).get(file % 3), 1, 500, null)))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 22_000_000})
  void everySubtotalIsRefusedUntilItIsLeftOut(int chunkSize) throws IOException {
    String file =
        OrdinaryTables.table(new Random(1), Amounts.CLAIMS, Labels.IDS, 3, 25_000, "Jumla");
    var options = TextOptions.newBuilder();
    for (String total : file.lines().filter(line -> line.startsWith("Jumla")).toList()) {
      assertThatThrownBy(() -> count(file, chunkSize, options.build()))
          .hasMessageContaining("--skip-prefix '" + total + "'");
      options.addSkipPrefixes(total);
    }
    assertThat(count(file, chunkSize, options.build())).isEqualTo(75_000);
    assertThat(count(file, chunkSize, options.clear().addAllowed("totals").build()))
        .isEqualTo(75_003);
  }

  @Test
  void aTotalBeyondTheListedOnesIsNotRead() {
    var random = new Random(1);
    String file =
        OrdinaryTables.table(random, Amounts.CLAIMS, Labels.IDS, 300, 3, "Total")
            + OrdinaryTables.table(random, Amounts.CLAIMS, Labels.IDS, 1, 3, "Jumla");
    assertThatThrownBy(
            () -> count(file, 1_000, TextOptions.newBuilder().addSkipPrefixes("Total,").build()))
        .hasMessageContaining("give --skip-prefix to put");
  }

  @Test
  void aFileIsJudgedAgainIfAJobReadsItInAnotherWay() {
    String file = "Claims at 31 May\na;b\nx;312\ny;733\nz;85\nJumla;1130\n";
    assertThatThrownBy(() -> count(file, 1_000, TextOptions.newBuilder().setSkipRows(1).build()))
        .hasMessageContaining("line 6: the row looks like a total");
  }

  @Test
  void orElseItsTotalsAreGuessedAt() {
    String file = "Claims at 31 May\na;b\nx;312\ny;733\nz;85\nTotal;1130\n";
    assertThatThrownBy(() -> count(file, 20, TextOptions.newBuilder().setSkipRows(1).build()))
        .hasMessageContaining("line 6: the row looks like a total");
  }

  @Test
  void aSmallFileIsJudgedAgainIfItsVerdictIsOutdated() throws IOException {
    byte[] bytes = "a,b\nx,312\ny,733\nz,85\nJumla,1130\n".getBytes(UTF_8);
    StoredFile put = StoredFile.put(folder, bytes, 1_000).judged(bytes);
    var old = put.manifest().toBuilder();
    old.getSummaryBuilder().clearJudge().getVerdictBuilder().clearTotalLines();
    List<Source> splits =
        new StoredFile(old.build(), put.extents()).sources(RecordKind.CSV_ROWS, 2);

    assertThatThrownBy(() -> Records.rows(splits, Records.DEFAULTS))
        .hasMessageContaining("line 5: the row looks like a total");
  }

  private int count(String file, int chunkSize, TextOptions options) throws IOException {
    byte[] bytes = file.getBytes(UTF_8);
    int rows = 0;
    for (Source source :
        StoredFile.put(folder, bytes, chunkSize).judged(bytes).sources(RecordKind.CSV_ROWS, 2)) {
      try (var reader = Inference.rows(source, options)) {
        for (TableRows table; (table = reader.nextTable()) != null || reader.next(); ) {
          rows += table == null ? 1 : table.table.rows();
        }
      }
    }
    return rows;
  }
}
