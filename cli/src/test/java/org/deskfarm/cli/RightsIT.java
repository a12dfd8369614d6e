package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Folders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Ann's claims, on a real cluster. Bob is given rights to them, and Eve never is. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RightsIT extends OnOneFarm {
  private static final String CLAIMS = "policy,paid\nP-7731,100\n";
  private static final String[] SECRETS = {"P-7731", "oncology"};

  @BeforeEach
  void admit() throws Exception {
    if (Files.notExists(folder.resolve("oncology.csv"))) {
      for (String user : List.of("ann", "bob", "eve")) {
        farm.ok("user", "add", user);
      }
      farm.ok("group", "add", "reserving", "bob");
      write("oncology.csv", CLAIMS);
      write("own", "x\n");
      write("claims.sql", "FROM '/claims'");
      write("medical.sql", "FROM '/medical'");
    }
  }

  @Test
  void everyWayInIsShutThroughAChangeOfLeader() throws Exception {
    ok("ann", "put oncology.csv /claims/oncology.csv");
    ok("ann", "put oncology.csv /claims/oncology-old.csv");
    ok("ann", "rm /claims/oncology-old.csv");
    ok("ann", "share /claims --with reserving");
    ok("eve", "fsck");
    ok("eve", "put own /eves");
    String job =
        ok(
                "ann",
                "stream --input=/claims --output=/work/oncology --incremental=/work/state"
                    + " --mapper=cat --reducer=cat --reducers=1 --name=P-7731 --detach")
            .strip();
    ok("ann", "job wait " + job);
    ok("ann", "sql -f claims.sql");
    long before = reads(0).getLast().get("number").getAsLong();
    assertThat(ok("bob", "cat /claims")).isEqualTo(CLAIMS);

    farm.peer(farm.leader()).crash();
    farm.up();

    String stream = "stream --output=/loot --mapper=cat ";
    for (String way :
        List.of(
            "ls /claims",
            "cat /claims/*",
            "cat /*/*",
            "get /claims copy",
            "get / copy",
            "get /claims copy.csv --table",
            "describe /claims",
            "head /claims",
            "sql -f claims.sql",
            "fsck /claims",
            "share /claims",
            "share /claims --with eve",
            "chown /claims eve",
            "mv /claims /loot",
            "put own /claims --replace",
            "cat /work/*",
            "mv /work/state /loot",
            "job logs " + job,
            stream + "--input=/claims",
            stream + "--input=/cl*",
            stream + "--input=/work --after=" + job,
            stream + "--input=/eves --files=store:/claims",
            stream + "--input=/eves --incremental=/work/state")) {
      Deskfarm.Result result = as("eve", way).expect(1);
      assertThat(result.out() + result.err())
          .as(way)
          .contains("belongs to ann")
          .doesNotContain(SECRETS);
    }
    for (String view :
        List.of(
            "ls / --json",
            "trash list",
            "fsck",
            "job list --json",
            "job status --json " + job,
            "metrics")) {
      assertThat(ok("eve", view))
          .as(view)
          .doesNotContain(SECRETS)
          .doesNotContain("/claims", "/work");
    }
    for (String way :
        List.of(
            "trash restore /claims/oncology-old.csv /loot",
            "admin reads",
            "group add reserving eve")) {
      as("eve", way).expect(1);
    }
    var gateway = new S3Reader(begin("--profile=eve.profile", "gateway", "--json"));
    for (String target :
        List.of(
            "/claims/oncology.csv",
            "/claims/none",
            "/.tables/claims.csv",
            "?list-type=2&prefix=claims%2F")) {
      assertThat(gateway.request("/deskfarm" + target).getResponseCode()).as(target).isEqualTo(403);
    }

    var bobs = new S3Reader(begin("--profile=bob.profile", "gateway", "--json"));
    assertThat(bobs.read("/deskfarm/claims/oncology.csv")).isEqualTo(CLAIMS);
    String bobsJob =
        ok("bob", "stream --input=/claims --output=/bobs --mapper=cat --detach").strip();
    ok("ann", "unshare /claims --with reserving");
    assertThat(bobs.request("/deskfarm/claims/oncology.csv").getResponseCode()).isEqualTo(403);
    assertThat(reads(before))
        .map(
            read ->
                read.get("who").getAsString()
                    + " "
                    + read.get("path").getAsString()
                    + " "
                    + read.get("job"))
        .containsOnly(
            "bob /claims null", "bob /claims/oncology.csv null", "bob /claims " + bobsJob);
  }

  @Test
  void anOutputIsNoMoreOpenThanItsInputsUntilItsOwnerSharesIt() throws Exception {
    ok("eve", "put own /reports/readme");
    ok("eve", "share /reports --with everyone --write");
    ok("ann", "put oncology.csv /medical");
    ok("ann", "share /medical --with reserving");
    String job = "stream --mapper=cat --reducers=0 --replace ";
    ok("ann", job + "--input=/medical --output=/reports/extract");
    ok("ann", job + "--input=/reports/readme --files=store:/medical --output=/reports/joined");
    ok("ann", job + "--input=/reports/readme --output=/reports/open");
    ok("ann", "sql -f medical.sql --output=/reports/query");

    assertThat(ok("bob", "cat /reports/extract")).contains("P-7731");
    ok("eve", "cat /reports/open");
    ok("eve", "share /reports --with eve");
    for (String way :
        List.of(
            "cat /reports/extract", "cat /reports/joined", "cat /reports/query", "cat /reports")) {
      assertThat(as("eve", way).expect(1).err())
          .contains("could not read all that it was made from");
    }
    as("eve", "mv /reports/extract /loot").expect(1);

    ok("ann", "share /reports/extract --with eve");
    ok("ann", job + "--input=/medical --output=/reports/extract");
    assertThat(ok("eve", "cat /reports/extract")).contains("P-7731");
  }

  @Test
  void smallFilesOfDifferentFoldersShareNoObjectAndSoNoKey() throws Exception {
    int folders = 40;
    for (int each = 0; each < folders; each++) {
      write("cases/" + each + "/notes.txt", "x\n");
    }
    ok("ann", "put cases /cases");
    try (Cluster client = farm.connect()) {
      assertThat(client.names().open("/cases").getFilesList())
          .map(file -> file.getManifest().getChunks(0).getKey())
          .hasSize(folders)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aGuestsClosedOutputStopsNoLoadByTheFoldersOwner() throws Exception {
    write("loaded/motor/a.txt", "x\n");
    write("loaded/home/a.txt", "y\n");
    ok("ann", "put loaded /loaded");
    ok("ann", "share /loaded --with bob --write");
    ok("bob", "put loaded /workings");
    ok("bob", "stream --input /workings --mapper cat --output /loaded/_checks");
    write("loaded/motor/b.txt", "z\n");

    ok("ann", "sync loaded /loaded --settle 0s --verify --delete");
    ok("bob", "cat /loaded/_checks");
    ok("ann", "put --replace loaded /loaded");
    ok("ann", "cat /loaded");
  }

  @Test
  void smallFilesOfOneFolderShareAnObjectButHaveKeysOfTheirOwn() throws Exception {
    int files = 40;
    for (int each = 0; each < files; each++) {
      write("letters/" + each + ".txt", "x\n");
    }
    ok("ann", "put letters /letters");
    try (Cluster client = farm.connect()) {
      var chunks =
          client.names().open("/letters").getFilesList().stream()
              .map(file -> file.getManifest().getChunks(0))
              .toList();
      assertThat(chunks.stream().map(chunk -> chunk.getObject().getId()).distinct())
          .hasSizeLessThan(files);
      assertThat(chunks)
          .map(chunk -> chunk.getKey().concat(chunk.getEnclosureKey()))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void rightsComeBackFromTags() throws Exception {
    ok("ann", "put own /kept/first");
    ok("ann", "share /kept --with reserving");
    ok("ann", "put oncology.csv /kept/second");
    ok("ann", "put oncology.csv /private");
    long last = reads(0).stream().mapToLong(read -> read.get("number").getAsLong()).max().orElse(0);
    farm.close();
    for (int peer = 0; peer < 3; peer++) {
      Folders.delete(folder.resolve("cluster/peers/" + peer + "/seat"));
    }
    farm.launchAll();
    Farm.eventually(
        "the files are back", () -> farm.run("admin", "recover").out().contains("came back"));

    assertThat(ok("bob", "cat /recovered/kept/second")).isEqualTo(CLAIMS);
    assertThat(ok("ann", "cat /recovered/private")).isEqualTo(CLAIMS);
    as("bob", "cat /recovered/private").expect(1);
    as("eve", "cat /recovered/kept/second").expect(1);
    Deskfarm.Result gap = farm.run("admin", "reads", "--after", last).expect(1);
    assertThat(gap.err()).contains("are gone");
    assertThat(gap.out()).contains("/recovered/private");
  }

  private static List<JsonObject> reads(long after) throws Exception {
    return farm
        .ok("admin", "reads", "--json", "--after", after)
        .json()
        .getAsJsonArray()
        .asList()
        .stream()
        .map(JsonElement::getAsJsonObject)
        .toList();
  }

  private static Deskfarm.Result as(String user, String command) throws Exception {
    return farm.run((Object[]) ("--profile=" + user + ".profile " + command).split(" "));
  }

  private static String ok(String user, String command) throws Exception {
    return as(user, command).expect(0).out();
  }
}
