package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Giving one option for reading never drops another that the file or the job has. */
final class MergedOptionsIT extends InOwnFolders {
  @ParameterizedTest
  @ValueSource(strings = {"--types=policy VARCHAR", "--index=policy"})
  void aJobsOptionsApplyToAFileThatSaysNothingAgainstThem(String option) throws Exception {
    String text = "policy\tpremium\n1\t4.100\n2\t640\nDUMMY\t7\n";
    put("t/a.tsv", text);
    put("t/b.tsv", text, option);
    rightOrRefused(
        "--decimal-mark|--skip-prefix",
        () -> {
          run(
              "stream",
              "--input=~/t",
              "--csv-columns=premium",
              "--mapper=cat",
              "--reducers=0",
              "--output=~/out",
              "--decimal-mark=,",
              "--skip-prefix=DUMMY");
          assertThat(run("cat", "~/out").lines().map(String::strip))
              .containsExactly("4100", "640", "4100", "640");
        });
  }

  @Test
  void keptTypesAndPrefixesJoinNewOnes() throws Exception {
    String text = "policy,section,premium\nP1,1.2,640\nP2,1.20,85\nXDUMMY,3.5,7000\n";
    put("t.csv", text, "--types=section VARCHAR", "--skip-prefix=XDUMMY");
    put(
        "t.csv",
        text + "END,,725\n",
        "--replace",
        "--keep-options",
        "--types=premium BIGINT",
        "--skip-prefix=END");
    assertAnswer("SELECT section FROM '~/t.csv' ORDER BY policy", "1.2; 1.20");
  }

  @Test
  void aNewDayGetsTheOptionsThatAllEarlierOnesShare() throws Exception {
    syncOnly("2023-03-01", "--skip-prefix=DUMMY");
    syncOnly("2023-03-02", "--keep-options", "--types=premium BIGINT");
    rightOrRefused(
        "--skip-prefix",
        () -> {
          syncOnly("2023-03-03", "--keep-options", "--types=premium BIGINT");
          assertAnswer("SELECT sum(premium) FROM '~/t/2023-03-03'", "725");
        });
  }

  @Test
  void optionsAreDroppedFromUnchangedFilesToo() throws Exception {
    syncOnly("2023-03-01", "--skip-prefix=DUMMY");
    syncOnly("2023-03-01", "--drop-options");
    assertAnswer("SELECT sum(premium) FROM '~/t'", "7725");
  }

  /** From a source that has no other day. */
  private void syncOnly(String day, String... options) throws IOException {
    file(day + "/" + day + "/policies.csv", "policy,premium\nP1,640\nDUMMY,7000\nP2,85\n");
    run("sync", local(day), "~/t", "--settle=0s", options);
  }
}
