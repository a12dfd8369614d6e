package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Queries whose plans must suit the number of their rows or files. */
final class QuerySizesIT extends InOwnFolders {
  @Test
  void anAsofJoinOfAMillionRowsEnds() throws Exception {
    int rows = 1_000_000;
    put(
        "terms.parquet",
        parquet(
            "SELECT range // 2 AS policy, range % 2 * 100 AS since, range % 2 AS renewed FROM"
                + " range("
                + rows
                + ")"));
    put(
        "losses.parquet",
        parquet(
            "SELECT range // 2 AS policy, 50 + range % 2 * 100 AS day FROM range(" + rows + ")"));
    String statement =
        "SELECT count(*), sum(renewed) FROM '~/losses.parquet' l ASOF JOIN '~/terms.parquet' t ON"
            + " l.policy = t.policy AND l.day >= t.since";
    String job = run("sql", statement, "--output=~/answer", "--detach").strip();
    // A few seconds when it sorts, and many minutes when it compares every pair.
    boolean ended = begin("job", "wait", job).process.waitFor(30, TimeUnit.SECONDS);
    if (!ended) {
      run("job", "cancel", job);
    }
    assertThat(ended).as("the join has ended").isTrue();
    assertAnswer("FROM '~/answer'", rows + "," + rows / 2);
  }

  @Test
  void aSmallTableMayHaveVeryManyFiles() throws Exception {
    int files = 20_100;
    for (int each = 0; each < files; each++) {
      file("t/%d/%d.csv".formatted(each % 50, each), "policy,premium\nP" + each + ",2\n");
    }
    run("put", local("t"), "~/t");
    assertAnswer("SELECT count(*), sum(premium) FROM '~/t'", files + "," + 2 * files);
  }
}
