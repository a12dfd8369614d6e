package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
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
  void aQueryThatDoesNotFitStartsAgainStepwise() throws Exception {
    put("policies.csv", "policy,premium\n" + lines(4000, at -> at + "," + at % 7));
    put(
        "notes.parquet",
        parquet(
            "SELECT if(i % 5 = 0, i, NULL) AS policy, repeat('note ', 400) || i % 10 AS note FROM"
                + " range(40000) t(i)"));
    String[] options = {"--memory=48MB", "--report=" + local("report.json")};
    assertAnswer(
        "SELECT count(*), max(so_far) FROM (SELECT sum(premium) OVER (PARTITION BY policy ORDER BY"
            + " m) AS so_far FROM '~/policies.csv', range(600) t(m))",
        "2400000,3600",
        options);
    assertThat(local("report.json")).content().containsPattern("\"stepwise\": ?true");
    assertAnswer(
        "SELECT count(*), count(a.note), count(b.note), length(max(a.note || b.note)) FROM"
            + " '~/notes.parquet' a FULL JOIN '~/notes.parquet' b USING (policy)",
        "72000,40000,40000,4002",
        options);
    run("sql", "FROM '~/notes.parquet' ORDER BY policy", "--output=~/sorted", options);
    assertThat(run("cat", "~/sorted").lines().map(line -> line.substring(0, line.indexOf(','))))
        .containsExactlyElementsOf(
            lines(40_000, at -> at < 8000 ? "" + 5 * at : "").lines().toList());
  }

  @Test
  void aReportHasTheWholeStatementAndTheSnapshotsOfFoldersAbove() throws Exception {
    put("book/claims/may.csv", "paid\n3\n");
    put("book/rates.csv", "rate\n2\n");
    run("snapshot", "create", "~/book", "Q4");
    put("book/rates.csv", "rate\n5\n", "--replace");
    String statement =
        "SELECT paid * rate AS due\n-- "
            + "and so on ".repeat(50)
            + "\nFROM '~/book/claims', '~/book/rates.csv'";
    String report = run("sql", statement, "--output=~/due", "--json");
    assertThat(JsonParser.parseString(report).getAsJsonObject().get("statement").getAsString())
        .isEqualTo(statement.replace("~", "/" + own));
    assertThat(report).contains("/book@Q4/claims").doesNotContain("@Q4/rates");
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
