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

  private void open(Browser browser, String input) throws Exception {
    Deskfarm dashboard = begin("dashboard", "--input", input);
    Farm.eventually("there is a link", () -> dashboard.out().endsWith("/\n"));
    browser.open(URI.create(dashboard.out().strip()));
    browser.awaitText("tonight", input);
  }
}
