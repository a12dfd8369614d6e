package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a sync that exits 0, a declared table has the rows that a folder would have. */
final class TableLoadingIT extends InOwnFolders {
  private static final String HEADER = "id,paid\n";
  private static final String ROWS = "FROM '~/t' ORDER BY ALL";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3,250\n",
        "ORA-12170: TNS:Connect timeout occurred\n",
        "id,paid,\n3,30,-8\n",
        ",id,paid\n0,3,30\n",
        "id,paid,paid\n3,30,31\n",
        "id,paid_amount\n"
      })
  void aFileMustHaveJustTheTablesColumns(String bad) throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-01.csv", "id,paid,\n1,10,\n");
    file("src/2026-05-02.csv", HEADER);
    file("src/2026-05-03.csv", "");
    sync();
    file("src/2026-05-01.csv", bad);
    file("src/2026-05-04.csv", bad);
    assertThatThrownBy(() -> sync("--reload"))
        .hasMessageContainingAll("2026-05-01.csv", "2026-05-04.csv");
    assertAnswer(ROWS, "1,10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pv_-100", "pv-100"})
  void aMinusInANameCounts(String opposite) throws Exception {
    create("id BIGINT, pv_100 BIGINT");
    file("src/2026-05-01.csv", "id,PV 100\n1,10\n");
    sync();
    file("src/2026-05-02.csv", "id," + opposite + "\n2,-20\n");
    assertThatThrownBy(this::sync).hasMessageContaining(opposite);
    assertAnswer(ROWS, "1,10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "INTEGER;13;13;12.5",
        "DECIMAL(4,1);12.5;12.5;12.55",
        "DATE;2026-01-31;2026-01-31;2026-02-01 12%3A00%3A00"
      })
  void aValueInAFoldersNameMustFitToo(String type, String good, String read, String bad)
      throws Exception {
    create("id BIGINT, excess " + type);
    file("src/2026-05-01/excess=" + good + "/a.csv", "id\n1\n");
    file("src/2026-05-02/excess=" + bad + "/a.csv", "id\n2\n");
    assertThatThrownBy(this::sync).hasMessageContaining("excess=" + bad);
    assertAnswer(ROWS, "1," + read);
  }

  @Test
  void parquetLoadsUnlessAValueMightChange() throws Exception {
    create("id BIGINT, paid DECIMAL(8,2)");
    file("src/2026-05-01.parquet", parquet("SELECT 1.5 AS paid, 1 AS id"));
    file("src/2026-05-02.csv", HEADER + "2,0.01\n");
    file("src/2026-05-03.parquet", parquet("SELECT 3 AS id, 1.555 AS paid"));
    file("src/2026-05-04.parquet", parquet("SELECT 4 AS id, 1.555::DOUBLE AS paid"));
    file("src/2026-05-05.parquet", parquet("SELECT 5 AS id, 1234567 AS paid"));
    file("src/2026-05-06.parquet", parquet("SELECT 6 AS id, 1 AS paid, [1] AS more"));
    assertThatThrownBy(this::sync)
        .hasMessageContainingAll("03.parquet", "04.parquet", "05.parquet", "06.parquet")
        .hasMessageNotContaining("leave off");
    assertAnswer(ROWS, "1,1.50; 2,0.01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_committed_1 _committed_2",
        "_started_1",
        "_delta_log/0.json",
        "metadata/v1.metadata.json"
      })
  void filesThatALogMayHaveReplacedAreHeldBack(String signs) throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-01/a.csv", HEADER + "1,10\n");
    file("src/2026-05-01/_committed_7", "");
    file("src/2026-05-02/deeper/a.csv", HEADER + "2,20\n");
    for (String sign : signs.split(" ", -1)) {
      file("src/2026-05-02/" + sign, "{}");
    }
    assertThatThrownBy(this::sync)
        .hasMessageMatching("(?s).*2026-05-02/\\S+ (says which|shows that) .*");
    assertAnswer(ROWS, "1,10");
  }

  @Test
  void aFolderInTwoSpellingsIsLoadedAtOnceAndAFileInTwoIsRefused() throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/Z\u00fcrich/2026-05-01.csv", HEADER + "1,10\n");
    file("src/Zu\u0308rich/2026-05-02.csv", HEADER + "2,20\n");
    sync();
    assertAnswer(ROWS, "1,10; 2,20");
    file("src/Zu\u0308rich/2026-05-01.csv", HEADER + "3,30\n");
    assertThatThrownBy(() -> sync("--reload")).hasMessageContaining("accents");
    assertAnswer(ROWS, "1,10; 2,20");
  }

  @Test
  void otherOptionsMakeAFileAChangedOne() throws Exception {
    create("id BIGINT, day DATE");
    file("src/2026-05-01.csv", "id,day\n1,01/02/2024\n");
    sync("--date-format=MM/dd/yyyy");
    sync("--date-format=MM/dd/yyyy", "--allow=totals");
    sync();
    assertThatThrownBy(() -> sync("--date-format=dd/MM/yyyy")).hasMessageContaining("--reload");
    sync("--date-format=dd/MM/yyyy", "--reload");
    file("src/2026-05-02.csv", "id,day\n2,03/04/2024\n");
    assertThatThrownBy(this::sync).hasMessageContaining("--keep-options");
    sync("--keep-options");
    assertAnswer(ROWS, "1,2024-02-01; 2,2024-04-03");
  }

  @Test
  void aFileIsTheSameFromWhicheverFolderItIsSynced() throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-01/a.csv", HEADER + "1,10\n");
    file("src/2026-05-02/a.csv", HEADER + "2,20\n");
    sync();
    file("src/2026-05-01/a.csv", HEADER + "1,11\n");
    syncFrom("src/2026-05-01", "--reload");
    syncFrom("", "--keep-both");
    sync();
    assertAnswer(ROWS, "1,11; 2,20");

    file("copy/a.csv", HEADER + "2,22\n");
    assertThatThrownBy(() -> syncFrom("copy", "--reload")).hasMessageContaining("may repeat");
    Files.delete(local("src/2026-05-02/a.csv"));
    file("src/2026-05-02/b.csv", HEADER + "2,22\n");
    assertThatThrownBy(() -> syncFrom("src/2026-05-02")).hasMessageContaining("may repeat");
    assertAnswer(ROWS, "1,11; 2,20");
  }

  @Test
  void aReloadTakesNoOtherSourcesRowsButFollowsOneThatHasMoved() throws Exception {
    create("id BIGINT, paid BIGINT");
    file("north/2026-05-01.csv", HEADER + "1,10\n");
    file("north/2026-05-02.csv", HEADER + "2,20\n");
    syncFrom("north");
    file("south/2026-05-01.csv", HEADER + "3,300\n");
    assertThatThrownBy(() -> syncFrom("south", "--reload")).hasMessageContaining("another folder");
    assertAnswer(ROWS, "1,10; 2,20");

    Files.move(local("north"), local("moved"));
    file("moved/2026-05-01.csv", HEADER + "1,11\n");
    syncFrom("moved", "--reload");
    syncFrom("", "--keep-both");
    assertAnswer(ROWS, "1,11; 2,20; 3,300");
    file("copy/2026-05-02.csv", HEADER + "2,22\n");
    syncFrom("copy", "--reload", "--mounted=.");
    assertAnswer(ROWS, "1,11; 2,22; 3,300");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--settle=0s", "--keep-both"})
  void aDayThatIsGivenAnotherDateIsNotLoadedAgain(String option) throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-21.csv", HEADER + "1,10\n");
    sync();
    Files.move(local("src/2026-05-21.csv"), local("src/2026-05-12.csv"));
    assertThatThrownBy(() -> run("sync", local("src"), "~/t", option))
        .hasMessageContaining("has just the bytes of 2026-05-21.csv");
    assertAnswer(ROWS, "1,10");
  }

  @Test
  void archivingOldDaysStopsNoSync() throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/quiet.csv", HEADER);
    for (int day = 1; day <= 4; day++) {
      file("src/2026-05-0" + day + "/quiet.csv", HEADER);
      Files.setLastModifiedTime(
          file("src/2026-05-0" + day + "/standing.csv", HEADER + "1,10\n"),
          FileTime.fromMillis(1_000L * day));
      sync();
      Files.deleteIfExists(local("src/quiet.csv"));
      if (day > 1) {
        Files.move(local("src/2026-05-0" + (day - 1)), local("archived-" + day));
      }
    }
    assertAnswer("SELECT sum(paid) FROM '~/t'", "40");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE '~/t' CLUSTER BY id AS FROM '~/t'",
        "CREATE TABLE '~/u' AS FROM '~/t'; CREATE OR REPLACE TABLE '~/t' AS FROM '~/u'",
        "CREATE TABLE '~/u' AS FROM '~/t'; DROP TABLE '~/t'; CREATE TABLE '~/t' AS FROM '~/u'"
      })
  void aTableThatIsMadeAnewKeepsItsLoadsAndCorrections(String remaking) throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-01.csv", HEADER + "1,10\n");
    sync();
    run("sql", "UPDATE '~/t' SET paid = 11");
    for (String statement : remaking.split("; ", -1)) {
      run("sql", statement);
    }
    file("src/2026-05-02.csv", HEADER + "2,20\n");
    sync("--keep-both");
    file("src/2026-05-01.csv", HEADER + "1,12\n");
    file("src/2026-05-02.csv", HEADER + "2,22\n");
    assertThatThrownBy(() -> sync("--reload")).hasMessageContaining("made anew");
    assertAnswer(ROWS, "1,11; 2,22");

    run("sql", "CREATE OR REPLACE TABLE '~/t' AS FROM '~/t' WHERE id < 0");
    sync();
    assertAnswer(ROWS, "1,12; 2,22");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUnionLoadsNoBranchsFilesAgain(boolean declared) throws Exception {
    file("src/2026/2026-12-31.csv", HEADER + "1,10\n");
    file("src/2027/2027-01-01.csv", HEADER + "2,20\n");
    for (String year : List.of("2026", "2027")) {
      if (declared || year.equals("2026")) {
        run("sql", "CREATE TABLE '~/y" + year + "' (id BIGINT, paid BIGINT)");
      }
      run("sync", local("src/" + year), "~/y" + year, "--settle=0s");
    }
    run("sql", "CREATE TABLE '~/t' AS FROM '~/y2026' UNION ALL FROM '~/y2027'");
    if (declared) {
      sync();
    } else {
      assertThatThrownBy(this::sync).hasMessageContaining("rows that no sync loaded");
    }
    assertAnswer(ROWS, "1,10; 2,20");
  }

  @Test
  void aLogAboveTheSourceCountsToo() throws Exception {
    create("id BIGINT, paid BIGINT");
    for (String log : List.of("delta/_delta_log/0.json", "berg/metadata/v1.metadata.json")) {
      String data = log.substring(0, log.indexOf('/')) + "/data";
      file(log, "{}");
      file(data + "/a.csv", HEADER + "1,10\n");
      assertThatThrownBy(() -> syncFrom(data)).hasMessageContaining("says which");
    }
  }

  @Test
  void oneCopiedFileDoesNotShowThatTheSourceHasMoved() throws Exception {
    create("id BIGINT, paid BIGINT");
    for (int day = 1; day <= 2; day++) {
      file("day" + day + "/claims.csv", HEADER + day + "," + "1".repeat(day) + "\n");
      Files.setLastModifiedTime(file("day" + day + "/nil.csv", HEADER), FileTime.fromMillis(1234));
    }
    syncFrom("day1");
    assertThatThrownBy(() -> syncFrom("day2", "--reload")).hasMessageContaining("another folder");
    assertAnswer(ROWS, "1,1");
  }

  @Test
  void optionsAreKeptThroughArchivingAndCanBeCorrectedInARemadeTable() throws Exception {
    create("id BIGINT, paid BIGINT");
    file("src/2026-05-01.csv", HEADER + "1,-999\n");
    sync("--null=-999");
    Files.delete(local("src/2026-05-01.csv"));
    file("src/2026-05-02.csv", HEADER + "2,-999\n3,-1\n");
    sync("--keep-options");
    assertAnswer(ROWS, "1,; 2,; 3,-1");

    run("sql", "CREATE OR REPLACE TABLE '~/t' AS FROM '~/t'");
    assertThatThrownBy(() -> sync("--null=-999", "--null=-1")).hasMessageContaining("another name");
    run("sql", "DELETE FROM '~/t' WHERE id > 1");
    Files.move(local("src/2026-05-02.csv"), local("src/2026-05-02-again.csv"));
    sync("--null=-999", "--null=-1", "--keep-both");
    assertAnswer(ROWS, "1,; 2,; 3,");
  }

  @Test
  void noTableIsMadeOfAnAmbiguousColumn() throws Exception {
    put("months/jan.csv", HEADER + "1,8\n2,200\n");
    put("months/feb.csv", HEADER + "3,NA\n");
    assertThatThrownBy(() -> run("sql", "CREATE TABLE '~/t' AS FROM '~/months'"))
        .hasMessageContainingAll("paid", "--null");
  }

  @Test
  void aDayMayHaveMoreNamesThanAJob() throws Exception {
    create("id BIGINT, paid BIGINT");
    String deep = "src/" + ("long name ".repeat(24) + "x/").repeat(3);
    for (int id = 0; id < 1_500; id++) {
      file(deep + "it's \"" + id + "\".csv", HEADER + id + ",1\n");
    }
    sync();
    run("sql", "CREATE OR REPLACE TABLE '~/t' AS FROM '~/t'");
    sync();
    assertAnswer("SELECT count(DISTINCT id), sum(paid) FROM '~/t'", "1500,1500");
  }

  /**
   * A folder that mirrors all that the source has ever had, under its latest name, is the model.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whateverBefallsTheSourceEachRowCountsOnce(int seed) throws Exception {
    var random = new Random(seed);
    create("id BIGINT, paid BIGINT");
    int agreed = 0;
    for (int night = 1; night <= 9; night++) {
      both("2026-05-0" + night + "/a.csv", HEADER + night + ",1\n");
      String old = "2026-05-0" + (1 + random.nextInt(night));
      String other = "2026-06-0" + night;
      boolean there = Files.exists(local("src/" + old));
      int event = night == 1 || !there ? 0 : random.nextInt(5);
      switch (event) {
        case 1 -> both(old + "/a.csv", HEADER + night + "00,2\n");
        case 2 -> both(old + "/b" + night + ".csv", "PAID,Id\n3," + night + "0\n");
        case 3 -> Files.move(local("src/" + old), local("archived-" + night));
        case 4 -> Files.move(local("src/" + old), local("src/" + other));
        default -> {}
      }
      try {
        if (event == 1 && random.nextBoolean()) {
          syncFrom("src/" + old, "--reload");
        }
        sync("--reload");
      } catch (Refusal refusal) {
        assertThat(event).as("refused: %s", refusal.getMessage()).isEqualTo(4);
        Files.move(local("src/" + other), local("src/" + old));
        continue;
      }
      run("sync", local("model"), "~/model", "--settle=0s");
      assertAnswer(ROWS, answer("SELECT id, paid FROM '~/model' ORDER BY ALL"));
      agreed++;
    }
    assertThat(agreed).isGreaterThan(4);
  }

  private void both(String name, String text) throws IOException {
    for (String top : List.of("src/", "model/")) {
      file(top + name, text);
    }
  }

  private void create(String columns) {
    run("sql", "CREATE TABLE '~/t' (" + columns + ")");
  }

  private void sync(String... options) {
    syncFrom("src", options);
  }

  private void syncFrom(String source, String... options) {
    run("sync", local(source), "~/t", "--settle=0s", options);
  }
}
