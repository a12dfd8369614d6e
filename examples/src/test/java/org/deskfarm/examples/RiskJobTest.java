package org.deskfarm.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.job.LocalJob;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class RiskJobTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"22000000, 1, 64000000", "150000, 7, 64000000", "1000000, 2, 200000"})
  void agreesWithDuckDbOnGeneratedClaims(int chunkSize, int reducers, long memory)
      throws Exception {
    LocalJob job = LocalJob.of(RiskJob.class).chunkSize(chunkSize).reducers(reducers);
    for (int file = 0; file < 3; file++) {
      Path path = folder.resolve(file + ".csv");
      try (OutputStream out = Files.newOutputStream(path)) {
        Claims.write(chunkSize, 6_000_000, file, 3, out);
      }
      job.input(path);
    }
    assertAgreesWithDuckDb(job.memory(memory));
  }

  @Test
  void agreesWithDuckDbOnValuesThatUseEveryBit() throws Exception {
    SplittableRandom random = new SplittableRandom(5);
    StringBuilder csv = new StringBuilder(Claims.HEADER + "\n");
    for (int row = 0; row < 20_000; row++) {
      SplittableRandom claim = new SplittableRandom(random.nextInt(3000));
      csv.append(
          "%d,P%010d,%d,%04d-02-28,%04d-01-0%d,a,b,c,%d,%d,\n"
              .formatted(
                  random.nextLong(1, Long.MAX_VALUE),
                  claim.nextInt(4) * 3_333_333_333L,
                  claim.nextLong(1, Long.MAX_VALUE),
                  1 + claim.nextInt(101) * 99,
                  random.nextBoolean() ? 1 : 9999,
                  random.nextInt(1, 3),
                  random.nextLong() >> random.nextInt(8, 64),
                  random.nextLong() >> random.nextInt(8, 64)));
    }
    Path file = Files.writeString(folder.resolve("wide.csv"), csv);
    assertAgreesWithDuckDb(LocalJob.of(RiskJob.class).input(file).chunkSize(100_000).reducers(3));
    assertAgreesWithDuckDb(LocalJob.of(RiskJob.class).input(file).reducers(3).cuts(300));
  }

  @Test
  void takesTheReserveOfTheLatestDateAndThenTheHighestId() throws Exception {
    assertThat(
            run(
                "9,P0000000007,1,2020-12-31,2021-01-05,a,b,c,6000000,111,",
                "2,P0000000007,1,2020-12-31,2021-02-01,a,b,c,-500,222,",
                "3,P0000000007,1,2020-12-31,2021-02-01,a,b,c,0,333,\"one,\ntwo\"",
                "4,P0000000007,2,2020-01-01,2020-01-01,a,b,c,200000000,0,",
                "5,P0000000007,3,2021-01-01,2021-01-01,a,b,c,-70,0,"))
        .containsExactly(
            "P0000000007,2020,2,4,205999500,333,200000000,95999833,18",
            "P0000000007,2021,1,1,-70,0,-70,0,5");
  }

  @ParameterizedTest
  @CsvSource({"22000000, 64000000", "20000, 64000000", "1000000, 200000"})
  void restatedTransactionsGiveOneAnswerHoweverTheyAreFolded(int chunkSize, long memory)
      throws Exception {
    SplittableRandom random = new SplittableRandom(6);
    StringBuilder csv = new StringBuilder(Claims.HEADER + "\n");
    for (int row = 0; row < 20_000; row++) {
      int claim = random.nextInt(1, 500);
      csv.append(
          "%d,P%010d,%d,2020-02-28,2021-01-0%d,a,b,c,%d,%d,\n"
              .formatted(
                  random.nextInt(1, 3),
                  claim,
                  claim,
                  random.nextInt(1, 3),
                  random.nextInt(-999, 999),
                  random.nextInt(-999, 999)));
    }
    Path file = Files.writeString(folder.resolve("restated.csv"), csv);
    assertAgreesWithDuckDb(
        LocalJob.of(RiskJob.class).input(file).chunkSize(chunkSize).memory(memory));
  }

  @Test
  void isExactAtTheLimitsOf64Bits() throws Exception {
    String row = "%d,P9999999999,%d,%d-01-01,2020-01-01,a,b,c,%d,0,";
    long most = Long.MAX_VALUE;
    assertThat(
            run(
                row.formatted(most, most, 2001, most),
                row.formatted(most - 1, most, 2001, most),
                row.formatted(most - 2, most, 2001, -most),
                row.formatted(1, 1, 2002, Long.MIN_VALUE),
                row.formatted(most - 3, 1, 2002, 0),
                row.formatted(most - 4, 1, 2002, 0)))
        .containsExactly(
            "P9999999999,2001,1,3,%d,0,%d,95000000,9223372036854775802".formatted(most, most),
            "P9999999999,2002,1,3,%d,0,%d,0,18446744073709551608".formatted(-most - 1, -most - 1));
  }

  @Test
  void aSegmentsSumMayPassTheLimitIfItsGroupsDoesNot() throws Exception {
    var csv = new StringBuilder(Claims.HEADER + "\n");
    for (int claim = 1; claim <= 20; claim++) {
      long paid = claim <= 10 ? Long.MAX_VALUE : -Long.MAX_VALUE;
      csv.append("%d,P0000000001,%1$d,2020-01-01,2020-01-01,a,b,c,%d,0,\n".formatted(claim, paid));
    }
    for (int cuts = 0; cuts < 5; cuts++) {
      assertThat(LocalJob.of(RiskJob.class).input("/a", csv.toString()).cuts(cuts).run().lines())
          .containsExactly("P0000000001,2020,20,20,0,0," + Long.MAX_VALUE + ",950000000,210");
    }
  }

  @Test
  void refusesASumThatDoesNotFit() {
    String row = "%d,P0000000001,%d,2020-01-01,2020-01-01,a,b,c,9000000000000000000,0,";
    assertThatThrownBy(() -> run(row.formatted(1, 1), row.formatted(2, 2)))
        .hasMessage("Key (1, 2020): the sum of paid_cents does not fit in 64 bits");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0,P0000000001,1,2020-01-01,2020-01-01,a,b,c,1,1, | txn_id",
        "2,P000000001,1,2020-01-01,2020-01-01,a,b,c,1,1, | policy_id",
        "2,Q0000000001,1,2020-01-01,2020-01-01,a,b,c,1,1, | policy_id",
        "2,P00000000x1,1,2020-01-01,2020-01-01,a,b,c,1,1, | policy_id",
        "2,P0000000001,-1,2020-01-01,2020-01-01,a,b,c,1,1, | claim_id",
        "2,P0000000001,1,2021-02-29,2020-01-01,a,b,c,1,1, | loss_date",
        "2,P0000000001,1,2020-01-01,2020-13-01,a,b,c,1,1, | txn_date",
        "2,P0000000001,1,2020-01-01,2020-01-01,a,b,c,1.5,1, | paid_cents",
        "2,P0000000001,1,2020-01-01,2020-01-01,a,b,c,1,, | reserve_cents",
        "2,P0000000001,1,2020-01-01,2020-01-01,a,b,c,1 | field"
      })
  void aMalformedRowFailsTheJobWithItsFileLineAndCause(String row, String cause) {
    assertThatThrownBy(() -> run("1,P0000000001,1,2020-01-01,2020-01-01,a,b,c,1,1,", row))
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.INPUT))
        .hasMessageContainingAll("/claims.csv, line 3", cause);
  }

  @Test
  void filesWithNoRowsGiveEmptyParts() throws Exception {
    LocalJob job = LocalJob.of(RiskJob.class).input("/a", "").input("/b", Claims.HEADER);
    assertThat(job.reducers(2).run().parts()).containsExactly("", "");
  }

  private static List<String> run(String... rows) throws Exception {
    String csv = Claims.HEADER + "\n" + String.join("\n", rows);
    return LocalJob.of(RiskJob.class).input("/claims.csv", csv).run().lines();
  }

  private void assertAgreesWithDuckDb(LocalJob job) throws Exception {
    List<String> expected = duckDb().stream().sorted().toList();
    assertThat(expected).hasSizeGreaterThan(100);
    assertThat(job.run().lines().stream().sorted().toList()).isEqualTo(expected);
  }

  private List<String> duckDb() throws IOException, SQLException {
    try (InputStream sql = RiskJobTest.class.getResourceAsStream("/risk.sql");
        Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        PreparedStatement query =
            connection.prepareStatement(new String(sql.readAllBytes(), UTF_8))) {
      query.setString(1, folder.resolve("*.csv").toString());
      List<String> lines = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          lines.add(rows.getString(1));
        }
      }
      return lines;
    }
  }
}
