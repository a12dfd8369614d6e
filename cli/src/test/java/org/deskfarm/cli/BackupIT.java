package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Folders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The office burns down. */
final class BackupIT {
  @TempDir Path folder;

  @Test
  void everythingComesBackIntoANewCluster() throws Exception {
    Path backup = folder.resolve("backup");
    Path authority = folder.resolve("authority.pem");
    List<String> views =
        List.of(
            "ls / --json",
            "ls /*/* --json",
            "describe /claims --json",
            "cat /noted --table",
            "cat /gone@q4",
            "share /claims",
            "group list",
            "snapshot list --json",
            "job status /risk --json");
    Map<String, String> before = new LinkedHashMap<>();
    Object[] risk = {
      "run",
      "risk",
      "--input=/claims",
      "--output=/risk",
      "--replace",
      "--incremental=/kept/state",
      "--json"
    };
    JsonElement digest;
    try (Farm old = Farm.start(Files.createDirectory(folder.resolve("old")), 3)) {
      Files.copy(old.profile().resolveSibling("authority.pem"), authority);
      old.ok("user", "add", "ann");
      old.ok("user", "add", "bob");
      old.ok("user", "quota", "ann", "5MB");
      old.ok("group", "add", "reserving", "bob");
      old.ok("gen", "claims", "claims", "--size=3MB");
      old.ok("--profile=ann.profile", "put", "claims", "/claims", "--chunk-size=100KB");
      old.ok("share", "/claims", "--with=reserving");
      assertThat(old.refused("--profile=ann.profile", "admin", "backup", backup))
          .contains("administrator");
      old.ok("admin", "backup", backup);
      Path rotten = objectsIn(backup).getFirst();
      byte[] sound = Files.readAllBytes(rotten);
      OnOneFarm.flipABit(rotten);
      Files.delete(objectsIn(backup).getLast());

      Path noted = Samples.text(folder.resolve("noted"), "policy,paid\n#P-7731,999\nP2,300\n");
      old.ok("put", noted, "/noted", "--skip-prefix=#");
      old.ok("put", noted, "/gone");
      old.ok("snapshot", "create", "/gone", "q4");
      old.ok("snapshot", "create", "/claims", "q4");
      old.ok("rm", "/gone");
      digest = old.ok(risk).json().getAsJsonObject().get("output_digest");
      old.peer(old.leader()).crash();
      old.ok("admin", "backup", backup, "--verify");
      assertThat(rotten).hasBinaryContent(sound);
      assertThat(old.ok("admin", "backup", backup, "--prune").err()).contains(" 0 B copied");
      old.up();
      old.ok("rm", "/kept/state");
      for (String view : views) {
        before.put(view, old.ok((Object[]) view.split(" ")).out());
      }
    }
    Folders.delete(folder.resolve("old"));
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .doesNotContain("P-7731", "claims", "reserving");
      }
    }

    try (Farm next = Farm.start(Files.createDirectory(folder.resolve("next")), 4)) {
      Object[] restore = {"admin", "restore", backup, "--authority", authority};
      assertThat(next.refused("admin", "restore", backup, "--authority=cluster/authority.pem"))
          .contains("another cluster's");
      List<Path> onlyCopies = objectsIn(backup);
      assertThat(next.refused("admin", "backup", backup, "--prune")).contains("another cluster's");
      assertThat(next.refused("admin", "backup", backup)).contains("another cluster's");
      assertThat(objectsIn(backup)).isEqualTo(onlyCopies);
      Path hidden = objectsIn(backup).getFirst();
      Files.move(hidden, folder.resolve("hidden"));
      assertThat(next.refused(restore)).contains("missing or damaged");
      assertThat(next.ok("ls").out()).isEmpty();
      assertThat(next.refused("admin", "backup", backup)).contains("a restore is unfinished");
      assertThat(next.ok("admin", "backup", "meanwhile").err()).contains("are not in this backup");
      Files.move(folder.resolve("hidden"), hidden);
      next.peer(next.leader()).crash();
      next.up();

      next.ok(restore);

      for (String view : views) {
        assertThat(next.ok((Object[]) view.split(" ")).out()).as(view).isEqualTo(before.get(view));
      }
      assertThat(next.refused(restore)).contains("empty cluster");
      next.ok("user", "add", "ann");
      Path more = Samples.random(folder.resolve("more"), 2_500_000);
      assertThat(next.refused("--profile=ann.profile", "put", more, "/more"))
          .contains("quota of 5.0 MB", "3.0 MB in files");
      next.ok("user", "add", "bob");
      next.ok("--profile=bob.profile", "head", "/claims@q4");
      next.refused("--profile=bob.profile", "cat", "/noted");
      assertThat(next.ok(risk).json().getAsJsonObject().get("output_digest")).isEqualTo(digest);
      next.awaitProtection();
      next.ok("fsck");
    }
    try (Farm last = Farm.start(Files.createDirectory(folder.resolve("last")), 3)) {
      last.ok("admin", "restore", backup, "--authority", authority);
      assertThat(last.refused("admin", "backup", backup, "--prune")).contains("another cluster's");
      List<Path> inherited;
      try (var moments = Files.list(backup.resolve("catalogues"))) {
        inherited = moments.toList();
      }
      assertThat(last.ok("admin", "backup", backup).err()).contains(" 0 B copied");
      assertThat(last.refused("admin", "backup", backup, "--prune")).contains("another cluster's");
      for (Path moment : inherited) {
        Files.delete(moment);
      }
      assertThat(last.ok("admin", "backup", backup, "--prune").err()).contains(" 0 B copied");
      last.recoverFromTags();
      assertThat(last.refused("admin", "backup", backup, "--prune")).contains("was recovered");
    }
    try (Farm unlucky = Farm.start(Files.createDirectory(folder.resolve("unlucky")), 3)) {
      unlucky.ok("admin", "restore", backup, "--authority=../last/cluster/authority.pem");
      unlucky.recoverFromTags();
      assertThat(unlucky.ok("cat", "/recovered/noted").out()).contains("P2,300");
      assertThat(unlucky.ok("cat", "/recovered-trash/gone*").out()).contains("P2,300");
    }
  }

  private static List<Path> objectsIn(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup.resolve("objects"))) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
