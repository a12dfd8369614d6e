package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.cli.dashboard.Browser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of a real cluster: the dashboard's readings, the metrics and the logs. */
final class DashboardIT {
  @TempDir Path folder;

  @Test
  void aDepartureShowsInTheTimelineTheCensusTheMetricsAndTheLog() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("in"), "a\tb\n".repeat(600)), "/in");
      Deskfarm dashboard = farm.begin("dashboard", "--input", "/in", "--input", "/missing");
      try {
        Farm.eventually("there is a link", () -> dashboard.out().endsWith("/\n"));
        URI link = URI.create(dashboard.out().strip());
        JsonObject inputs = object(link, "data").getAsJsonObject("inputs");
        assertThat(inputs.get("/in").toString()).contains("\"chunks\":1,\"unreachable\":0");
        assertThat(inputs.get("/missing").toString()).contains("refusal");

        farm.ok(
            "stream",
            "--mapper",
            "sleep 600",
            "--maps",
            6,
            "--input",
            "/in",
            "--output",
            "/o",
            "--detach");
        String leader = object(link, "office").get("leader").getAsString();
        int leaver = (Integer.parseInt(leader) + 1) % 3;
        Farm.eventually(
            "it has a map", () -> read(link, "timeline/1").contains("\"peer\":\"" + leaver));
        farm.peer(leaver).crash();
        Farm.eventually("the map left", () -> read(link, "timeline/1").contains("departed"));

        Farm.eventually("the census has it", () -> read(link, "data").contains("\"TWO_COPIES\":1"));
        assertThat(farm.ok("metrics").out())
            .contains("deskfarm_quorum 1.0", "state=\"away\"} 1.0", "margin=\"two_copies\"} 1.0");
        farm.ok("job", "cancel", 1);
        assertThat(Files.readString(folder.resolve("cluster/run/" + leader + "/log")))
            .contains("Peer " + leaver + " has left", "is running", "was cancelled")
            .doesNotContain("microraft");

        farm.peer(Integer.parseInt(leader)).crash();
        Farm.eventually("it says so", () -> !object(link, "office").get("quorum").getAsBoolean());
        assertThat(read(link, "metrics")).contains("deskfarm_quorum 0.0");
      } finally {
        dashboard.process.destroy();
      }
    }
  }

  @Test
  void theBrowserSaysWhyAJobFailedOrWaitsAndWhatAnOutageCostIt() throws Exception {
    try (Farm farm = Farm.start(folder, 3);
        var browser = new Browser(folder)) {
      farm.ok("put", Samples.text(folder.resolve("in"), "a\tb\n"), "/in");
      Deskfarm dashboard = farm.begin("dashboard", "--input", "/i*");
      try {
        Farm.eventually("there is a link", () -> dashboard.out().endsWith("/\n"));
        browser.open(URI.create(dashboard.out().strip()));
        browser.awaitText("tonight", "In reach", "1 of 1 chunk");
        String fails = "sh -c 'echo rates are $((40 + 2)) days old >&2; exit 1'";
        farm.refused("stream", "--mapper", fails, "--input", "/in", "--output", "/o");
        browser.awaitText("story", "rates are 42 days old", ", failed ", "Failures:");

        int leader = farm.leader();
        farm.peer((leader + 1) % 3).crash();
        browser.awaitText("tonight", "Cannot commit");
        farm.ok("stream", "--mapper", "cat", "--input", "/in", "--output", "/o", "--detach");
        browser.awaitText("story", "its output can't be stored");

        farm.peer(leader).crash();
        browser.awaitText("trouble", "No leader answers");
        Thread.sleep(12_000);
        farm.launchAll();
        browser.awaitText("story", ", committed ", "Output /o: 1 record", "Outage: no leader");
      } finally {
        dashboard.process.destroy();
      }
    }
  }

  private static JsonObject object(URI link, String name) throws IOException {
    return JsonParser.parseString(read(link, name)).getAsJsonObject();
  }

  private static String read(URI link, String name) throws IOException {
    try (InputStream body = link.resolve(name).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
