package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.junit.jupiter.api.Test;

/**
 * What a put finds out about a file stays with it, and {@code describe} and {@code head} show it.
 */
final class SchemasIT extends OnOneFarm {
  private static final int ROWS = 150_000;
  private static final String LARGE_COLUMNS =
      "[id BIGINT 1 150000, postcode VARCHAR null null, paid DECIMAL(18,2) 0.00 9.99]";

  @Test
  void aFolderIsOneTable() throws Exception {
    farm.ok(
        "put",
        write("a", "policy;paid;day\n007;1.200,5;7.5.2024\n"),
        "/days/",
        "--decimal-mark=,",
        "--date-format=d.M.yyyy");
    farm.ok(
        "put",
        write("b", "Paid,policy,note\n3,12,\"a, b\"\n"),
        "/days/",
        "--types=paid DECIMAL(14,2)");
    farm.ok("rm", "-r", "/days");
    farm.ok("trash", "restore", "/days", "/back");
    farm.ok("mv", "/back", "/moved");

    assertThat(farm.ok("head", "/moved").out())
        .isEqualTo("policy,paid,day,note\n007,1200.50,2024-05-07,\n12,3.00,,\"a, b\"\n");
    assertThat(farm.ok("describe", "/moved").out())
        .contains(
            "2 rows in 2 files",
            "DECIMAL(18,2)",
            "NULL in 1 file",
            "--decimal-mark ,",
            "--types 'paid DECIMAL(14,2)'");

    farm.ok("put", write("c", "paid\n2024-01-01\n"), "/moved/");
    assertThat(farm.refused("sql", "SELECT max(paid) FROM '/moved'"))
        .contains("in /moved/a", "DATE in /moved/c");
    assertThat(farm.ok("head", "/moved/[bx]", "-n", "0").out()).isEqualTo("Paid,policy,note\n");
  }

  @Test
  void aTableIsFetchedAsParquetWithItsTypes() throws Exception {
    farm.ok("put", large("typed", ""), "/typed", "--chunk-size=300kB");
    farm.ok("get", "/typed", "it's [1].parquet", "--table");
    farm.ok("put", "it's [1].parquet", "/typed.parquet");

    assertThat(farm.ok("describe", "/typed.parquet").out())
        .contains("BIGINT", "VARCHAR", "DECIMAL(18,2)");
    assertThat(
            farm.ok("cat", "--table", "/typed.parquet")
                .out()
                .equals(farm.ok("cat", "--table", "/typed").out()))
        .isTrue();

    Files.write(folder.resolve("latin"), "id,town\n1,Köln\n".getBytes(ISO_8859_1));
    farm.ok("put", "latin", "/latin");
    assertThat(farm.refused("get", "/latin", "latin.parquet", "--table"))
        .contains("/latin, line 2", "--encoding");
    assertThat(folder.resolve("latin.parquet")).doesNotExist();
  }

  @Test
  void aHeaderThatAGetRefusesIsNotDescribedAsSound() throws Exception {
    farm.ok("put", write("words", "al,bath\nbo,york\n"), "/doubtful");

    assertThat(farm.refused("get", "/doubtful", "doubtful.csv", "--table"))
        .contains("--has-header");
    assertThat(farm.run("describe", "/doubtful").expect(1).err()).contains("--has-header");
  }

  @Test
  void aDayWithNoRowsIsReadWithTheOthersOrAlone() throws Exception {
    write("quiet/1.csv", "Gross Paid,Net Paid\n5,4\n7,6\n");
    write("quiet/2.csv", "Gross Paid,Net Paid\n");
    farm.ok("put", "quiet", "/quiet");
    assertThat(farm.ok("sql", "SELECT count(*) * 1000 FROM '/quiet'").out()).contains("2000");
    assertThat(farm.ok("sql", "SELECT sum(\"Net Paid\") FROM '/quiet'").out()).contains("10");

    for (String header : List.of("driver_age,paid_cents\n", "Claim Number,Net Paid\n")) {
      farm.ok("put", write("none.csv", header), "/none.csv", "--replace");
      farm.ok("get", "/none.csv", "none-" + header.charAt(0) + ".csv", "--table");
    }
    farm.ok("put", write("none.csv", "al,bath\n"), "/none.csv", "--replace");
    assertThat(farm.refused("sql", "FROM '/none.csv'")).contains("--has-header");
  }

  @Test
  void aPutThatDeclaresTheWrongTypeStoresNothing() throws Exception {
    assertThat(
            farm.refused(
                "put", large("wrong", ""), "/wrong", "--types=id SMALLINT", "--chunk-size=300kB"))
        .contains("line 32769", "id SMALLINT");
    assertThat(farm.refused("put", "wrong", "/wrong", "--types=payed DOUBLE")).contains("payed");
    farm.refused("ls", "/wrong");
  }

  @Test
  void aLargeFileIsJudgedHoweverItArrives() throws Exception {
    large("large", "");
    bash("""
    set -e
    deskfarm put large /large/plain --chunk-size 300kB
    gzip -1 <large | deskfarm put - /large/gzip
    iconv -t UTF-16 large | deskfarm put - /large/wide
    """)
        .expect(0);
    try (Cluster cluster = farm.connect()) {
      assertThat(cluster.names().openWithColumns("/large").getFilesList())
          .allMatch(file -> file.getManifest().getSummary().getRows() == ROWS);
    }
    assertThat(columns("/large")).isEqualTo(LARGE_COLUMNS);
  }

  @Test
  void aResumedPutFindsATotalOfRowsThatHadArrived() throws Exception {
    Path file = large("total", "Jumla");
    try (Cluster cluster = farm.connect()) {
      long before = cluster.status().getObjects();
      Deskfarm put = begin("put", file, "/total", "--chunk-size=1kB");
      Farm.eventually("chunks arrive", () -> cluster.status().getObjects() > before + 100);
      put.process.destroyForcibly().waitFor();
    }
    assertThat(farm.ok("put", file, "/total", "--chunk-size=1kB", "--resume").err())
        .contains("had already arrived");
    assertThat(farm.refused("stream", "--input=/total", "--output=/sum", "--csv", "--mapper=cat"))
        .contains("line 150002", "total of other rows");
    assertThat(bash("deskfarm describe /total").expect(1).err()).contains("line 150002");
  }

  @Test
  void anOutputWithNamedColumnsIsATable() throws Exception {
    farm.ok("put", large("input", ""), "/input");
    farm.ok(
        "stream",
        "--input=/input",
        "--output=/named",
        "--csv",
        "--mapper=cat",
        "--reducers=2",
        "--output-columns=id,postcode,paid");
    assertThat(columns("/named")).isEqualTo(LARGE_COLUMNS);
  }

  @Test
  void thePeersReadALargeOutputOnce() throws Exception {
    farm.ok("gen", "claims", "claims", "--size=40MB");
    farm.ok("put", "claims", "/put");
    farm.ok("gen", "claims", "/generated", "--size=40MB", "--remote");
    for (int time = 0; time < 2; time++) {
      assertThat(columns("/generated")).contains("loss_date DATE").isEqualTo(columns("/put"));
    }
    assertThat(farm.ok("job", "list").out()).containsOnlyOnce("find columns' types");
    assertThat(farm.ok("ls").out()).doesNotContain(".schemas");
  }

  private static String columns(String remote) throws Exception {
    return farm
        .ok("describe", remote, "--json")
        .json()
        .getAsJsonObject()
        .getAsJsonArray("columns")
        .asList()
        .stream()
        .map(
            column ->
                Stream.of("name", "type", "min", "max")
                    .map(key -> column.getAsJsonObject().get(key).toString().replace("\"", ""))
                    .collect(Collectors.joining(" ")))
        .toList()
        .toString();
  }

  /** Only one postcode, near the end, starts with a zero. */
  private static Path large(String name, String totalLabel) throws IOException {
    var random = new Random(1);
    var text = new StringBuilder("id,postcode,paid\n");
    long sum = 0;
    for (int id = 1; id <= ROWS; id++) {
      int cents = random.nextInt(1_000);
      sum += cents;
      text.append(id + "," + (id == ROWS - 30_000 ? "01067" : random.nextInt(10_000, 99_999)));
      text.append("," + BigDecimal.valueOf(cents, 2) + "\n");
    }
    return write(
        name,
        text + (totalLabel.isEmpty() ? "" : totalLabel + ",," + BigDecimal.valueOf(sum, 2) + "\n"));
  }
}
