package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What other programs leave beside a table's files is never read as its rows. */
final class StrayFilesIT extends InOwnFolders {
  private static final String ROWS = "policy,premium\n1,640\n2,85\n";

  @ParameterizedTest
  @ValueSource(strings = {"#recycle", "@Recycle", "~snapshot/hourly.1"})
  void aFileServersOldCopiesAreLeftOut(String bin) throws Exception {
    file("export/2023-03-01/policies.csv", ROWS);
    file("export/" + bin + "/2023-03-01/policies.csv", ROWS);
    run("sync", local("export"), "~/t", "--settle=0s");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"80417352.partial", "c41D9e0b"})
  void anUnfinishedCopyIsLeftOut(String ending) throws Exception {
    file("export/policies.csv", ROWS);
    file("export/policies.csv." + ending, "policy,premium\n1,640\n");
    assertTwoRowsOrRefusal(ending);
  }

  @Test
  void filesThatASparkStreamNeverCommittedAreNotRead() throws Exception {
    file("export/part-00000-failed.csv", ROWS);
    Path kept = file("export/part-00000-repeated.csv", ROWS);
    file(
        "export/_spark_metadata/0",
        "v1\n{\"path\":\"%s\",\"size\":%d,\"action\":\"add\"}"
            .formatted(kept.toUri(), ROWS.length()));
    assertTwoRowsOrRefusal("_spark_metadata");
  }

  @Test
  void filesThatDatabricksReplacedOrNeverCommittedAreNotRead() throws Exception {
    for (int write = 41; write <= 43; write++) {
      file("export/_started_" + write, "");
      file("export/part-00000-tid-" + write + "-c000.csv", ROWS);
    }
    file("export/_committed_41", "{\"added\":[\"part-00000-tid-41-c000.csv\"],\"removed\":[]}");
    file(
        "export/_committed_42",
        "{\"added\":[\"part-00000-tid-42-c000.csv\"],"
            + "\"removed\":[\"part-00000-tid-41-c000.csv\"]}");
    assertTwoRowsOrRefusal("_committed_|_started_");
  }

  @Test
  void theNightlyScriptLeavesOutTheBackupOfADay() throws Exception {
    String page = Files.readString(Deskfarm.LAUNCHER.resolveSibling("docs/nightly.md"));
    Matcher script = Pattern.compile("(?s)```sh\n(.*?)```").matcher(page);
    assertThat(script.find()).isTrue();
    Path saved = file("nightly.sh", script.group(1));
    file("claims/2023-03-01~/paid.csv", payment(7000));
    file("claims/2023-03-01/paid.csv", payment(640));
    Deskfarm.Result night = bash("RISK_DATA='%s' sh '%s' 2023-03-01".formatted(local(""), saved));
    if (night.status() == 0) {
      String row = Files.readAllLines(local("risk-2023-03-01.csv")).get(1);
      assertThat(row.split(",", -1)[4]).isEqualTo("640");
    } else {
      assertThat(night.expect(1).err()).contains("2023-03-01~");
    }
  }

  @Test
  void anArrayOfDoublesIsNotReadAsLines() throws Exception {
    var doubles = ByteBuffer.allocate(12_000).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; doubles.hasRemaining(); at++) {
      // One byte of 3.25 is a line feed.
      doubles.putDouble(at % 40 == 7 ? 3.25 : 500.0 * (1 + at % 6));
    }
    put("t/notes.txt", "first\nsecond\n");
    rightOrRefused(
        "exposures.bin",
        () -> {
          put("t/exposures.bin", doubles.array());
          run("stream", "--input=~/t", "--mapper=wc -l", "--reducers=0", "--output=~/out");
          assertThat(
                  run("cat", "~/out")
                      .lines()
                      .mapToInt(count -> Integer.parseInt(count.strip()))
                      .sum())
              .isEqualTo(2);
        });
  }

  private static String payment(int cents) {
    return "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents\n"
        + "5,P0000000042,3,2023-02-14,2023-03-01,%d,0\n".formatted(cents);
  }

  private void assertTwoRowsOrRefusal(String cause) throws Exception {
    rightOrRefused(
        cause,
        () -> {
          run("put", local("export"), "~/t");
          assertAnswer("SELECT count(*) FROM '~/t'", "2");
        });
  }
}
