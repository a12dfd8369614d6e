package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PCs that are on neither floor: a witness, and a laptop behind a VPN. */
final class PlacesIT {
  @TempDir Path folder;
  @AutoClose private Rollout office;
  private String token;

  @BeforeEach
  void twoDesktopsOnEachOfTwoFloors() throws Exception {
    office = new Rollout(Deskfarm.LAUNCHER, folder);
    office.found("a");
    token = office.invite("--seats", "--uses=4");
    for (String name : List.of("b", "c", "d")) {
      office.add(name, token, "--desktop");
    }
    office.awaitPresent(4);
    Files.writeString(folder.resolve("claims"), "one\n");
  }

  @Test
  void withAWitnessTheFloorThatWasVitalMayGoDark() throws Exception {
    String vital = status().get("vital_floor").getAsString();
    int port = ReservedPorts.on("127.0.0.1");
    office.ok(
        "peer",
        "join",
        token,
        "--witness",
        "--name=w",
        "--folder=w",
        "--host=127.0.0.1",
        "--listen=127.0.0.1",
        "--port",
        port);
    office.start("w");
    Farm.eventually("all five have seats", () -> status().getAsJsonArray("seats").size() == 5);
    assertThat(office.ok("status").out()).doesNotContain("vital floor");
    office.ok("put", "claims", "/claims");
    office.ok("stream", "--mapper=cat", "--reducer=cat", "--input=/claims", "--output=/copy");

    for (String name : office.listed("floor", "--floor", vital).keySet()) {
      office.kill(name);
    }

    assertThat(office.ok("cat", "/copy").out().strip()).isEqualTo("one");
    assertThat(folder.resolve("w/store/objects")).isEmptyDirectory();
  }

  @Test
  void aLaptopThatCannotBeCalledIsNamedAndHoldsNothingUntilItCan() throws Exception {
    office.join("vpn", token, "--laptop").expect(0);
    Path settings = folder.resolve("vpn").resolve(PeerConfig.FILE);
    String reachable = Files.readString(settings);
    Files.writeString(settings, reachable.replaceFirst("(?m)^host = .*", "host = 127.0.0.99"));
    Deskfarm laptop = office.start("vpn");

    Farm.eventually("it is told why", () -> laptop.err().contains("can't call it at 127.0.0.99"));
    office.ok("put", "claims", "/claims");

    assertThat(office.listed("state")).containsEntry("vpn", "uncallable");
    assertThat(office.ok("status").out()).containsPattern("uncallable +vpn");
    assertThat(folder.resolve("vpn/store/objects")).isEmptyDirectory();

    office.kill("vpn");
    Files.writeString(settings, reachable);
    office.start("vpn");
    office.awaitPresent(5);
    assertThat(status().get("peers_uncallable").getAsInt()).isZero();
  }

  @Test
  void aPcWhoseTokenNamedOnlyPeersThatHaveGoneIsCalledByTheLeader() throws Exception {
    office.join("late", token, "--laptop").expect(0);
    Path settings = folder.resolve("late").resolve(PeerConfig.FILE);
    String gone = "peers = founder@127.0.0.1:" + ReservedPorts.on("127.0.0.1");
    Files.writeString(settings, Files.readString(settings).replaceFirst("(?m)^peers = .*", gone));

    office.start("late");

    office.awaitPresent(5);
  }

  private JsonObject status() throws Exception {
    return office.ok("status", "--json").json().getAsJsonObject();
  }
}
