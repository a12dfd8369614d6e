package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nine real peers in three buildings with narrow links. */
final class SitesIT {
  private static final int PEERS_PER_SITE = 3;

  @TempDir Path folder;
  @AutoClose private Farm farm;

  @Test
  void aJobEndsWhileTheLeadersSiteIsCutOffAndAnotherWhileItIsDark() throws Exception {
    farm = new Farm(folder, 3 * PEERS_PER_SITE);
    farm.ok("local", "up", "cluster", "--peers=9", "--sites=3", "--floors=1", "--slots=1");
    Files.writeString(
        folder.resolve("links.csv"),
        "\uFEFFKind,Place,Rate\r\nsite,*,500 Mb/s\r\n,,\r\nfloor,2/1,1Gb/s,\r\nsite,4,1Gb/s");
    Deskfarm.Result stated = farm.ok("admin", "policy", "--links=links.csv");
    assertThat(stated.out()).contains("500.0 Mb/s");
    assertThat(stated.err()).contains("no PC is in site 4").doesNotContain("floor");
    List<String> lines =
        IntStream.range(0, 20_000).mapToObj(row -> row + "\tclaim").sorted().toList();
    Files.write(folder.resolve("claims"), lines);
    farm.ok("put", "--chunk-size=64KiB", "claims", "/claims");

    for (String event : List.of("isolate", "crash")) {
      Path gate = folder.resolve(event);
      String reducer = "sh -c 'until [ -e " + gate + " ]; do sleep 0.1; done; cat'";
      Deskfarm job =
          farm.begin(
              "stream",
              "--mapper=cat",
              "--reducer=" + reducer,
              "--memory=100MB",
              "--reducers=6",
              "--input=/claims",
              "--output=/" + event);
      Farm.eventually("the job runs", () -> !farm.isIdle());
      Farm.eventually(
          "all is in two sites", () -> json("fsck", "--quick").get("in_one_site").getAsInt() == 0);
      Farm.eventually(
          "no site is vital", () -> json("status").get("vital_site") instanceof JsonNull);
      int first = farm.leader() / PEERS_PER_SITE * PEERS_PER_SITE;
      farm.awaitQuorumWithout(Set.of(first, first + 1, first + 2));

      Files.writeString(
          folder.resolve("trace.csv"),
          "at_s,peer,event\n0,site:" + (1 + first / PEERS_PER_SITE) + "," + event);
      farm.ok("local", "churn", "cluster", "trace.csv");

      Farm.eventually(
          "the others go on",
          () -> json("status").get("peers_present").getAsInt() == 2 * PEERS_PER_SITE);
      Files.createFile(gate);
      job.await().expect(0);
      assertThat(farm.lines("/" + event)).isEqualTo(lines);
      farm.ok("local", "up", "cluster", "--peers=9");
    }
  }

  private JsonObject json(String... command) throws Exception {
    Object[] arguments = Stream.concat(Stream.of(command), Stream.of("--json")).toArray();
    return farm.run(arguments).json().getAsJsonObject();
  }
}
