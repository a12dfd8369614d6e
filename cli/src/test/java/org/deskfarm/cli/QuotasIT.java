package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Each way in which an analyst could fill the disks, on one real cluster with small ones. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class QuotasIT {
  private static final String NOISE =
      "sh -c 'cat >/dev/null; head -c 3000000 /dev/urandom | base64'";

  private Path folder;
  private Farm farm;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    farm = Farm.start(folder, 3);
    Samples.random(folder.resolve("one/mb"), 1_000_000);
    Samples.text(folder.resolve("small.csv"), "n\n1\n");
  }

  @AfterAll
  void stop() throws Exception {
    farm.close();
  }

  @Test
  void allThatKeepsAUsersFilesCountsThroughAChangeOfLeader() throws Exception {
    addUser("ann", "1.5MB");
    farm.ok("put", "small.csv", "/shared/small.csv");
    farm.ok("share", "/shared", "--with", "ann", "--write");
    as("ann", 0, "put one/mb /shared/hers");
    assertThat(as("ann", 1, "put one /ann"))
        .contains("ann has a quota of 1.5 MB, and would have 2.0 MB");
    assertThat(as("ann", 1, "sync one /ann")).contains("quota");
    Deskfarm piped = farm.begin("--profile=ann.profile", "put", "-", "/ann");
    Files.copy(folder.resolve("one/mb"), piped.process.getOutputStream());
    assertThat(piped.await().expect(1).err()).contains("quota");
    farm.refused("ls", "/ann");

    as("ann", 0, "rm --purge /shared/hers");
    as("ann", 0, "put one /ann");
    as("ann", 0, "snapshot create /ann q4");
    as("ann", 0, "rm -r /ann");
    assertThat(as("ann", 1, "put one /ann")).contains("1.0 MB in the trash");
    as("ann", 0, "trash empty");
    farm.peer(farm.leader()).crash();
    farm.up();
    assertThat(as("ann", 1, "put one /ann")).contains("1.0 MB only in snapshots");
    as("ann", 0, "snapshot remove /ann q4");

    as("ann", 0, "put one /ann");
    as("ann", 0, "chown /ann admin");
    assertThat(used("ann")).isEqualTo(1_000_000);
    assertThat(as("ann", 1, "user quota ann none")).contains("administrator");
    farm.ok("chown", "/ann", "admin");
    assertThat(used("ann")).isZero();
    assertThat(farm.ok("df", "--by-user").out())
        .containsPattern("ann .* 1.5 MB")
        .containsPattern("admin .* none");
    assertThat(farm.refused("user", "quota", "anne", "1GB")).contains("no user named anne");
  }

  @Test
  void aJobEndsAndFreesItsWorkOnceThatIsTooMuch() throws Exception {
    addUser("bob", "2MB");
    as("bob", 0, "put small.csv /bob/in/a.csv");
    assertThat(as("bob", 1, "stream --input /bob/in --output /bob/out --mapper", NOISE))
        .contains("bob has a quota");
    assertThat(
            as(
                "bob",
                1,
                "stream --input /bob/in --output /bob/out --mapper",
                NOISE,
                "--reducer",
                "sleep 1000"))
        .contains("bob has a quota");
    farm.refused("ls", "/bob/out");
    assertThat(used("bob")).isLessThan(1_000);

    farm.ok("user", "quota", "bob", "1");
    assertThat(as("bob", 1, "stream --input /bob/in --output /bob/out --mapper cat --detach"))
        .contains("quota");
    assertThat(as("bob", 1, "sql --output /bob/out", "SELECT n FROM '/bob/in'")).contains("quota");
    as("bob", 0, "sql", "SELECT sum(n) FROM '/bob/in'");
    farm.ok("user", "quota", "bob", "default");
    as("bob", 0, "stream --input /bob/in --output /bob/out --mapper", NOISE);
  }

  @Test
  void theCopyOfAFileThatAnEndedJobShippedGivesWayToAPut() throws Exception {
    addUser("shipper", "1.5MB");
    as("shipper", 0, "put small.csv /shipper/in");
    as(
        "shipper",
        0,
        "stream --input /shipper/in --output /shipper/out --mapper cat --files one/mb");
    as("shipper", 0, "put one/mb /shipper/mb");
    assertThat(used("shipper")).isLessThan(1_100_000);
  }

  @Test
  void soDoesOneThatFailedJobsShipped() throws Exception {
    addUser("mender", "1.5MB");
    as("mender", 0, "put small.csv /mender/in");
    for (int attempt = 0; attempt < 2; attempt++) {
      as(
          "mender",
          1,
          "stream --input /mender/in --output /mender/out --mapper false --files one/mb");
    }
    as("mender", 0, "put one/mb /mender/mb");
    Farm.eventually("the copy has gone", () -> used("mender") < 1_100_000);
  }

  @Test
  void aWriterIsToldWhoCanEmptyTheTrashThatHeIsChargedFor() throws Exception {
    addUser("writer", "1.5MB");
    farm.ok("put", "small.csv", "/written/small.csv");
    farm.ok("share", "/written", "--with", "writer", "--write");
    as("writer", 0, "put one/mb /written/mb");
    as("writer", 0, "rm /written/mb");
    assertThat(as("writer", 0, "trash empty")).contains("1.0 MB").contains("admin");
  }

  @Test
  void aFailedJobsWorkGivesWayToTheMendedJob() throws Exception {
    addUser("cy", "10MB");
    as("cy", 0, "put small.csv /cy/in");
    String job = "stream --input /cy/in --output /cy/out --mapper";
    assertThat(as("cy", 1, job, NOISE, "--reducer", "false")).contains("job retry");
    assertThat(used("cy")).isGreaterThan(3_000_000);
    as("cy", 0, job, NOISE, "--reducer", "cat");
    assertThat(used("cy")).isLessThan(4_200_000);
  }

  @Test
  void aTableWhoseTypesTakeAJobCanBeReadOverAQuota() throws Exception {
    Samples.text(
        folder.resolve("keys"),
        IntStream.range(0, 5_000).mapToObj(key -> key + "\t1\n").collect(Collectors.joining()));
    addUser("di", "1MB");
    as("di", 0, "put keys /di/in");
    as(
        "di",
        0,
        "stream --input /di/in --output /di/out --mapper cat --reducers 210 --output-columns a,b");
    farm.ok("user", "quota", "di", "1");
    assertThat(farm.ok("--profile=di.profile", "sql", "SELECT sum(b) FROM '/di/out'").out())
        .contains("5000");
    assertThat(farm.ok("--profile=di.profile", "job", "list").out())
        .contains("find columns' types");
  }

  @Test
  void byDefaultAnAnalystLeavesHalfOfTheRoom() throws Exception {
    farm.ok("user", "add", "eve");
    farm.ok("admin", "policy", "disk_allowance_bytes=100MB");
    Farm.eventually(
        "the leader knows how small the disks are",
        () -> usage("eve").get("default_packed_quota_bytes").getAsLong() < 100_000_000);
    Samples.random(folder.resolve("large"), 30_000_000);

    as("eve", 0, "put large /eve/1");
    assertThat(as("eve", 1, "put large /eve/2")).contains("default quota", "user quota");
    farm.ok("user", "quota", "eve", "none");
    as("eve", 0, "put large /eve/2");
    as("eve", 0, "rm -r --purge /eve");
    farm.ok("admin", "policy", "disk_allowance_bytes=");
  }

  private void addUser(String name, String quota) throws Exception {
    farm.ok("user", "add", name);
    farm.ok("user", "quota", name, quota);
  }

  private String as(String user, int status, String words, String... more) throws Exception {
    return farm.run(
            Stream.concat(
                    Stream.of(("--profile=" + user + ".profile " + words).split(" ")),
                    Stream.of(more))
                .toArray())
        .expect(status)
        .err();
  }

  private long used(String user) throws Exception {
    return usage(user).get("used_bytes").getAsLong();
  }

  private JsonObject usage(String user) throws Exception {
    JsonArray rows =
        farm.ok("--profile=" + user + ".profile", "df", "--by-user", "--json")
            .json()
            .getAsJsonArray();
    assertThat(rows).as("what a user sees").hasSize(1);
    return rows.get(0).getAsJsonObject();
  }
}
