package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query reads only the chunks that may hold its rows, and still gives DuckDB's answer. */
final class SkippingIT extends OnOneFarm {
  private static final String TEN_YEARS =
      """
      SELECT i AS id, DATE '2015-01-01' + (i // 100)::INT AS day, 'P' || hash(i) % 500000 AS policy,
        (hash(i) % 9999)::BIGINT AS paid
      FROM range(365000) t(i)
      """;
  private static final String MONTH = "year(day) = 2020 AND month(day) = 3";

  private static SqlTwins twins;
  private static String policy;

  @BeforeEach
  void writeOnce() throws Exception {
    if (twins == null) {
      twins = new SqlTwins(farm, folder);
      twins.plain.run("CREATE TABLE years AS " + TEN_YEARS);
      twins.plain.run("COPY years TO '" + folder + "/years.csv'");
      twins.plain.run("COPY years TO '" + folder + "/years.csv.gz'");
      twins.plain.run("COPY years TO '" + folder + "/years.parquet' (ROW_GROUP_SIZE 2048)");
      policy =
          "policy = '"
              + Files.readAllLines(folder.resolve("years.csv")).get(123_456).split(",", -1)[2]
              + "'";
    }
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    twins.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"years.csv", "years.csv.gz"})
  void aMonthOrAPolicyIsFoundInAFewChunks(String file) throws Exception {
    farm.ok("put", file, "/" + file, "--chunk-size=50kB", "--index=policy");

    assertThat(shareRead("/" + file, MONTH)).isBetween(0.008, 0.03);
    assertThat(shareRead("/" + file, policy)).isBetween(0.001, 0.03);
    assertThat(shareRead("/" + file, "day > '2030-01-01'")).isZero();
    assertThat(shareRead("/" + file, "paid % 1000 = 7")).isOne();
  }

  @Test
  void parquetIsSkippedByItsFooter() throws Exception {
    assertThat(farm.refused("put", "years.parquet", "/parquet", "--index=policy"))
        .contains("only text");
    farm.ok("put", "years.parquet", "/parquet", "--chunk-size=20kB");

    assertThat(shareRead("/parquet", MONTH)).isBetween(0.008, 0.05);
  }

  @Test
  void aFolderNeedsNoOptionAndGivesItsBytesBack() throws Exception {
    twins.plain.run(
        "COPY (FROM years WHERE id < 300000) TO '"
            + Files.createDirectory(folder.resolve("parts"))
            + "/b.csv'");
    twins.plain.run(
        "COPY (FROM years WHERE id >= 300000) TO '"
            + Files.createDirectory(folder.resolve("parts/a"))
            + "/z.csv'");
    write("parts/a.csv", "id,day,policy,paid\n");
    write("parts/a0.csv", "");
    write("parts/_SUCCESS", "done");
    farm.ok("put", "parts", "/parts", "--chunk-size=50kB");

    assertThat(shareRead("/parts", MONTH)).isBetween(0.008, 0.03);
    assertThat(shareRead("/parts/*", "id = 300001")).isBetween(0.001, 0.01);
    assertThat(
            farm.ok("cat", "/parts/b.csv")
                .out()
                .equals(Files.readString(folder.resolve("parts/b.csv"))))
        .isTrue();
    assertThat(farm.refused("put", "parts/a", "/slip", "--index=polcy")).contains("polcy");
  }

  @Test
  void aTableOfManyChunksIsPlannedFromItsOutline() throws Exception {
    // PARTITION_BY would write the rows in whatever order DuckDB's threads reach them.
    for (int year = 2015; year < 2025; year++) {
      twins.plain.run(
          "COPY (FROM years WHERE year(day) = %d ORDER BY id) TO '%s/data_0.csv'"
              .formatted(year, Files.createDirectories(folder.resolve("many/y=" + year))));
    }
    farm.ok("put", "many", "/many", "--chunk-size=10kB");

    try (Cluster cluster = farm.connect()) {
      assertThat(cluster.names().outline("/many").getFilesList())
          .hasSize(10)
          .allMatch(
              file -> file.getManifest().getChunksCount() == 1 && file.getOutlinedChunks() > 100);
    }
    String withFolders = "SELECT *, year(day) AS y FROM years";
    assertThat(shareRead("/many", withFolders, MONTH)).isBetween(0.008, 0.011);
    assertThat(shareRead("/many", withFolders, "id IN (7, 200000, 364999)"))
        .isBetween(0.001, 0.003);
  }

  private static double shareRead(String path, String condition) throws Exception {
    return shareRead(path, "FROM years", condition);
  }

  private static double shareRead(String path, String rows, String condition) throws Exception {
    twins.plain.run("CREATE OR REPLACE VIEW \"" + path + "\" AS " + rows);
    Path report = folder.resolve("report.json");
    twins.assertEqual(
        "FROM '" + path + "' WHERE " + condition, false, List.of("--report=" + report));
    JsonObject figures = JsonParser.parseString(Files.readString(report)).getAsJsonObject();
    return figures.get("scanned_bytes").getAsDouble() / figures.get("input_bytes").getAsLong();
  }
}
