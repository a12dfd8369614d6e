package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import org.deskfarm.cli.dashboard.Browser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the dashboard says of tonight's input. */
final class DashboardVerdictIT extends OnOneFarm {
  @Test
  void aFolderWithNothingThatAJobReadsIsNotInReach(@TempDir Path profile) throws Exception {
    farm.ok("put", write("may.csv.crdownload", "a\n"), "/downloads/");
    try (var browser = new Browser(profile)) {
      open(browser, "/downloads");

      assertThat(browser.text("tonight")).doesNotContain("In reach");
    }
  }

  @Test
  void aSelectedVerdictStillChanges(@TempDir Path profile) throws Exception {
    farm.ok("put", write("may.csv", "a\n"), "/claims/");
    try (var browser = new Browser(profile)) {
      open(browser, "/claims");
      browser.awaitText("tonight", "In reach");
      browser.evaluate(
          "getSelection().selectAllChildren(document.querySelector('#tonight .headline')), 1");

      farm.ok("rm", "-r", "--purge", "/claims");

      for (int second = 0; second < 35 && browser.text("tonight").contains("In reach"); second++) {
        Thread.sleep(1_000);
      }
      assertThat(browser.text("tonight"))
          .as("the wait until the verdict changes")
          .doesNotContain("In reach");
    }
  }

  @Test
  void aUserWhoIsOverHisQuotaCanRunNoJob(@TempDir Path profile) throws Exception {
    farm.ok("user", "add", "bob");
    farm.ok("--profile=bob.profile", "put", write("june.csv", "a\n".repeat(1_000)), "/bob/");
    farm.ok("user", "quota", "bob", "1kB");
    try (var browser = new Browser(profile)) {
      serve(browser, "--profile=bob.profile", "dashboard", "--input", "/bob");

      browser.awaitText("tonight", "Cannot commit", "bob has a quota of 1");
    }
  }

  @Test
  void aUserWhoseQuotaCannotHoldAnotherOutputIsWarned(@TempDir Path profile) throws Exception {
    farm.ok("user", "add", "ann");
    farm.ok("--profile=ann.profile", "put", write("may.csv", "a\n".repeat(50_000)), "/ann/");
    farm.ok(
        "--profile=ann.profile",
        "stream",
        "--mapper=cat",
        "--reducers=0",
        "--input=/ann/may.csv",
        "--output=/ann/out");
    farm.ok("user", "quota", "ann", "290kB");
    try (var browser = new Browser(profile)) {
      serve(browser, "--profile=ann.profile", "dashboard", "--input", "/ann/may.csv");

      browser.awaitText("tonight", "May not fit", "left of the quota", "needed");
    }
  }

  @Test
  void aUserWhoseJobHasFailedForTheQuotaIsWarnedUntilItIsRaised(
      @TempDir Path profile, @TempDir Path later) throws Exception {
    farm.ok("user", "add", "una");
    farm.ok("user", "quota", "una", "150kB");
    farm.ok("--profile=una.profile", "put", write("may.csv", "a\n".repeat(50_000)), "/una/");
    farm.run(
            "--profile=una.profile",
            "stream",
            "--mapper=cat",
            "--reducers=0",
            "--input=/una/may.csv",
            "--output=/una/out")
        .expect(1);
    try (var browser = new Browser(profile)) {
      serve(browser, "--profile=una.profile", "dashboard", "--input", "/una/may.csv");
      browser.awaitText("tonight", "May not fit", "failed for the quota");
    }

    farm.ok("user", "quota", "una", "10MB");
    try (var browser = new Browser(later)) {
      serve(browser, "--profile=una.profile", "dashboard", "--input", "/una/may.csv");
      browser.awaitText("tonight", "In reach");
    }
  }

  @Test
  void aStatementShowsTheRowsThatItChangedAndAnUnknownJobShowsNoOther(@TempDir Path profile)
      throws Exception {
    farm.ok("sql", "CREATE TABLE '/paid' AS FROM range(1000) t(id)");
    farm.ok("sql", "DELETE FROM '/paid' WHERE id IN (7, 8)");
    farm.ok("sql", "CREATE VIEW '/small' AS FROM '/paid' WHERE id < 9");
    farm.ok("sql", "DELETE FROM '/paid' WHERE id IN (5, 6)");
    try (var browser = new Browser(profile)) {
      serve(browser, "dashboard", "--input", "/small");
      browser.awaitText("story", "Output /paid: 2 rows changed");
      browser.awaitText("tonight", "In reach", "/paid");

      browser.evaluate("location.hash = '#987654', location.reload(), 1");
      browser.awaitText("story", "Job 987654 is not among");
    }
  }

  @Test
  void aUserWhoMayReadNothingIsToldSo(@TempDir Path profile, @TempDir Path later) throws Exception {
    farm.ok("user", "add", "eve");
    farm.ok("put", write("july.csv", "a\n"), "/closed/");
    try (var browser = new Browser(profile)) {
      serve(browser, "--profile=eve.profile", "dashboard");
      browser.awaitText("tonight", "Empty", "No stored file is shared with you");
    }

    farm.ok("share", "/closed", "--with", "eve");
    try (var browser = new Browser(later)) {
      serve(browser, "--profile=eve.profile", "dashboard");
      browser.awaitText("tonight", "In reach");
    }
  }

  private void open(Browser browser, String input) throws Exception {
    serve(browser, "dashboard", "--input", input);
    browser.awaitText("tonight", input);
  }

  private void serve(Browser browser, Object... command) throws Exception {
    Deskfarm dashboard = begin(command);
    Farm.eventually("there is a link", () -> dashboard.out().endsWith("/\n"));
    browser.open(URI.create(dashboard.out().strip()));
  }
}
