package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped rules, the metrics that they use, and the role that may see only those. */
final class AlertsIT {
  private static final Path RULES =
      Deskfarm.LAUNCHER.resolveSibling("packaging/monitoring/deskfarm.rules.yml");
  private static final String MONITOR = "--profile=watcher.profile";

  @TempDir Path folder;

  @Test
  void eachRuleFiresWhenItShould() throws Exception {
    Path cases =
        Deskfarm.LAUNCHER.resolveSibling("cli/src/test/resources/alerts/deskfarm.rules.test.yml");
    new Deskfarm(TestServers.program("promtool"), folder, Map.of(), "check", "rules", RULES)
        .await()
        .expect(0);
    new Deskfarm(TestServers.program("promtool"), folder, Map.of(), "test", "rules", cases)
        .await()
        .expect(0);
    assertThat(Files.readString(cases)).contains(inRules("Deskfarm\\w+"));
  }

  @Test
  void aMonitorSeesAStallAndNothingElse() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("user", "add", "watcher", "--monitor");
      farm.ok("put", Samples.text(folder.resolve("in"), "1\n"), "/in");
      farm.ok("share", "/in", "--with", "everyone");
      farm.ok("admin", "policy", "paused=true");
      Farm.eventually(
          "no PC has a slot",
          () ->
              farm.status().getPeersList().stream()
                  .allMatch(
                      peer ->
                          peer.getPresence() == Presence.PRESENT
                              && peer.getInfo().getSlots() == 0));
      farm.ok(
          "stream",
          "--input=/in",
          "--output=/secret",
          "--mapper=grep secret",
          "--deadline=1h",
          "--detach");
      Farm.eventually(
          "the stall shows",
          () -> farm.ok(MONITOR, "metrics").out().contains("job_stalled{id=\"1\",name=\"\"} 1"));

      String metrics = farm.ok(MONITOR, "metrics").out();
      assertThat(metrics).contains("of=\"peer\"", "of=\"profile\"");
      inRules("deskfarm_\\w+")
          .forEach(metric -> assertThat(metrics).containsPattern("\n" + metric + "[{ ]"));
      try (Cluster monitor =
          Cluster.connect(folder.resolve("watcher.profile"), Duration.ofSeconds(60))) {
        assertThat(monitor.statusForMetrics().toString())
            .doesNotContain("secret", "admin", "127.0.0.1");
        for (Request.Builder request : everyOtherRequest()) {
          assertThatThrownBy(() -> monitor.requests().ask(request), "%s", request)
              .hasMessageContaining("is a monitor");
        }
      }
      assertThat(farm.refused("share", "/in", "--with", "watcher")).contains("no user or group");
      assertThat(farm.refused("user", "add", "watcher", "--out=other")).contains("taken");
      farm.ok("user", "revoke", "watcher");
      assertThat(farm.run(MONITOR, "metrics").out()).doesNotContain("deskfarm_seats");
    }
  }

  /** One of each kind, with an empty body. */
  private static List<Request.Builder> everyOtherRequest() {
    List<Request.Builder> requests = new ArrayList<>();
    requests.add(Request.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
    for (String area : List.of("store", "job", "access")) {
      var field = Request.getDescriptor().findFieldByName(area);
      for (var kind : field.getMessageType().getRealOneofs().getFirst().getFields()) {
        var body = Request.newBuilder().newBuilderForField(field);
        if (!Set.of("census", "renew").contains(kind.getName())) {
          requests.add(
              Request.newBuilder()
                  .setField(field, body.setField(kind, body.getField(kind)).build()));
        }
      }
    }
    return requests;
  }

  private static List<String> inRules(String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(RULES))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
