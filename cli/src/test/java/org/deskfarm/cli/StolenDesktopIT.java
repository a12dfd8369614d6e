package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The claims of docs/stolen-pc.md, on two desktops with a key, one without and a laptop. */
class StolenDesktopIT {
  private static final String NAME = "claims-of-the-board";
  private static final String KEY = "5a".repeat(32);
  private static final List<String> PCS = List.of("first", "sealed", "plain", "laptop");

  @TempDir Path folder;

  @Test
  void onlyADesktopWithNoKeyGivesTheCatalogueAwayAndRevokingItSaysSo() throws Exception {
    Path key = Files.writeString(folder.resolve("key"), KEY + "\n");
    String withKey = "--seat-key-command=cat '" + key + "'";
    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.ok(office.withPlace("first", "cluster", "init", "admin", withKey));
      office.start("first");
      office.awaitPresent(1);
      String token = office.invite("--seats", "--uses", 3);
      office.ok(office.withPlace("sealed", "peer", "join", token, "--desktop", withKey));
      office.start("sealed");
      office.add("plain", token, "--desktop");
      office.add("laptop", token, "--laptop");
      office.awaitPresent(4);
      Files.writeString(folder.resolve("notes"), "private\n");
      office.ok("put", "notes", "/" + NAME);

      for (String pc : PCS) {
        office.kill(pc);
      }
      assertThat(filesThatShow(NAME)).containsExactly(folder.resolve("plain/seat/log"));

      Files.writeString(key, "00".repeat(32));
      assertThat(office.refused("peer", "run", "--folder", "sealed"))
          .contains("is sealed under a key that seat_key_command didn't print");
      Files.writeString(key, KEY);
      for (String pc : List.of("first", "sealed", "laptop")) {
        office.start(pc);
      }
      office.awaitPresent(3);

      assertThat(office.ok("cat", "/" + NAME).out()).isEqualTo("private\n");
      assertThat(office.ok("peer", "revoke", "plain", "--force").err())
          .contains("plain has held the catalogue in the clear");
      for (String pc : List.of("first", "sealed")) {
        assertThat(office.ok("peer", "exposure", pc).out())
            .isEqualTo(pc + " has held the catalogue only sealed by its seat_key_command.\n");
      }
      assertThat(office.ok("peer", "exposure", "laptop").out())
          .isEqualTo("laptop has not held the catalogue.\n");
      assertThat(office.refused("peer", "exposure", "plane")).contains("no peer named plane");
    }
  }

  @Test
  @KnownBug(
      slug = "seats_folder_opens_every_file",
      rank = Rank.SECURITY,
      summary =
          "The disk of one stopped PC that had a seat has every file's name and key, unless"
              + " `seat_key_command` seals its log.",
      failsWith = "the files that show a name",
      seconds = 180)
  void noDesktopGivesTheCatalogueAwayByDefault() throws Exception {
    try (var office = new Rollout(Deskfarm.LAUNCHER, folder)) {
      office.found("first");
      String token = office.invite("--seats", "--uses", 3);
      for (String pc : PCS.subList(1, PCS.size())) {
        office.add(pc, token, "--desktop");
      }
      office.awaitPresent(PCS.size());
      Files.writeString(folder.resolve("notes"), "private\n");
      office.ok("put", "notes", "/" + NAME);
      for (String pc : PCS) {
        office.kill(pc);
      }
      assertThat(filesThatShow(NAME)).as("the files that show a name").isEmpty();
    }
  }

  private List<Path> filesThatShow(String text) throws IOException {
    List<Path> showing = new ArrayList<>();
    for (String pc : PCS) {
      try (Stream<Path> paths = Files.walk(folder.resolve(pc))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            showing.add(file);
          }
        }
      }
    }
    return showing;
  }
}
