package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Last quarter, run again. */
final class SnapshotsIT extends OnOneFarm {
  @Test
  void aJobReadsLastQuarterAfterItsFilesAreGoneAndTheLeaderHasChanged() throws Exception {
    write("q4/may.csv", "policy,paid\nP1,100\n");
    write("q4/june.csv", "policy,paid\nP2,200\n");
    farm.ok("put", "q4", "/data/claims");
    farm.ok("put", write("rate", "7\n"), "/rate");
    Set<Long> stored = farm.objects();
    JsonObject first = job("/data/claims", "/rate", "/first");
    farm.ok("snapshot", "create", "/data/claims", "2026Q4");
    farm.ok("snapshot", "create", "/rate", "old");
    farm.ok("put", write("rate", "8\n"), "/rate", "--replace");
    assertThat(farm.ok("rm", "-r", "--purge", "/data").err()).contains("/data/claims@2026Q4");
    assertThat(farm.ok("trash", "empty").err()).contains("/rate@old");
    assertThat(farm.ok("share", "/rate", "--with=everyone").err()).contains("closed", "/rate@old");
    farm.ok("share", "/rate@old", "--with=everyone");
    assertThat(farm.ok("share", "/rate@old").out()).containsPattern("everyone +read +/rate@old");

    farm.peer(farm.leader()).crash();
    farm.up();

    JsonObject again = job("/data/claims@2026Q4", "/rate@old", "/again");
    assertThat(farm.lines("/again"))
        .isEqualTo(farm.lines("/first"))
        .anyMatch(line -> line.startsWith("7"));
    assertThat(versions(again)).isEqualTo(versions(first)).hasSize(2);
    assertThat(farm.ok("job", "status", first.get("id")).out())
        .contains("kept as /data/claims@2026Q4", "kept as /rate@old");
    assertThat(farm.ok("snapshot", "list", "/data").out())
        .contains(versions(first).getFirst())
        .doesNotContain("/rate");
    assertThat(farm.ok("sql", "SELECT sum(paid) FROM '/data/claims@2026Q4/*.csv'").out())
        .contains("300");
    assertThat(farm.ok("ls", "/data/claims@2026Q4").out()).contains("/data/claims@2026Q4/may.csv");
    farm.ok("get", "/data/claims@2026Q4", "copy");
    assertThat(Samples.contents(folder.resolve("copy")))
        .isEqualTo(Samples.contents(folder.resolve("q4")));
    assertThat(new S3Reader(begin("gateway", "--json")).read("/deskfarm/rate%40old"))
        .isEqualTo("7\n");
    assertThat(farm.ok("fsck", "/rate@old", "--json").number("objects")).isOne();

    farm.ok("snapshot", "remove", "/data/claims", "2026Q4");
    farm.ok("snapshot", "remove", "/rate", "old");
    farm.refused("cat", "/rate@old");
    Farm.eventually(
        "their data has left the disks", () -> Collections.disjoint(farm.objects(), stored));
  }

  private static JsonObject job(String claims, String rate, String output) throws Exception {
    return farm.ok(
            "stream",
            "--mapper=cat",
            "--input",
            claims,
            "--input",
            rate,
            "--output",
            output,
            "--json")
        .json()
        .getAsJsonObject();
  }

  private static List<String> versions(JsonObject report) {
    return report.getAsJsonArray("input_versions").asList().stream()
        .map(read -> read.getAsJsonObject().get("version").getAsString())
        .toList();
  }
}
