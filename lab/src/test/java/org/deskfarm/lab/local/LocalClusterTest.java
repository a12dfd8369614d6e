package org.deskfarm.lab.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.lab.local.LocalCluster.Shape;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real peer processes. Each test covers much, because starting them takes seconds. */
@EnabledOnOs(OS.LINUX)
@Timeout(240)
@Tag("slow")
class LocalClusterTest {
  private static final Shape THREE = new Shape(3, 2, 1);

  @TempDir private Path temporary;
  private ClusterFolders layout;
  private LocalCluster cluster;

  @BeforeEach
  void name() throws IOException {
    layout = new ClusterFolders(temporary.resolve("the office"));
    cluster = new LocalCluster(layout.root(), _ -> {});
  }

  @AfterEach
  void stop() throws Exception {
    if (Files.exists(layout.plan())) {
      cluster.down();
    }
  }

  @Test
  void everyEventOfATraceTakesEffect() throws Exception {
    cluster.up(THREE);
    try (Cluster client = Cluster.connect(cluster.profile(), Duration.ofSeconds(60))) {
      assertThat(client.status().getSeatsList()).containsExactlyInAnyOrder("0", "1", "2");
      assertThatThrownBy(() -> play("0,2,crash", "1,3,crash")).hasMessageContaining("line 3");
      assertThat(cluster.peer(2).isRunning()).isTrue();

      long pid = pid(2);
      for (var pair : List.of(List.of("cut", "heal"), List.of("sleep", "wake"))) {
        play("0,2," + pair.getFirst());
        await(client, 2, false);
        play("0,2," + pair.getLast());
        await(client, 2, true);
      }
      assertThat(pid(2)).isEqualTo(pid);

      long disk = await(client, 2, true).getInfo().getDisk();
      play("0,2,leave");
      assertThat(cluster.peer(2).isRunning()).isFalse();
      await(client, 2, false);
      play("0,2,join", "0,2,crash", "0,2,crash", "0.1,2,join", "0.1,2,join");
      assertThat(await(client, 2, true).getInfo().getDisk()).isEqualTo(disk);

      play("0,2,wipe");
      assertThat(layout.disk(2)).doesNotExist();
      await(client, 2, false);
      cluster.start(2);
      assertThat(await(client, 2, true).getInfo().getDisk()).isNotEqualTo(disk);
    }
  }

  @Test
  void itComesBackWithItsFounderWipedAndAPortTaken() throws Exception {
    cluster.up(THREE);
    assertThat(floor(0) + floor(1) + floor(2)).isEqualTo("112");
    assertThatThrownBy(() -> cluster.up(new Shape(4, 0, 0))).hasMessageContaining("has 3 peers");
    assertThatThrownBy(() -> cluster.start(3)).hasMessageContaining("numbered 0 to 2");
    long pid = pid(1);
    cluster.up(THREE);
    assertThat(pid(1)).isEqualTo(pid);

    cluster.peer(1).sleep();
    cluster.down();
    assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command())).isEmpty();

    cluster.peer(0).wipe();
    int port = PeerConfig.read(layout.disk(1)).contact().getPort();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      cluster.up(new Shape(3, 0, 0));
    }
    assertThat(PeerConfig.read(layout.disk(0)).founder()).isFalse();
    assertThat(PeerConfig.read(layout.disk(1)).contact().getPort()).isNotEqualTo(port);
  }

  @Test
  void downSparesAProcessThatHasInheritedAPeersId() throws Exception {
    new Provisioner(layout).establish(THREE);
    Process stranger = new ProcessBuilder("setsid", "sleep", "60").start();
    try {
      Files.createDirectories(layout.pid(0).getParent());
      Files.writeString(layout.pid(0), stranger.pid() + "\n");
      cluster.down();
      assertThat(stranger.waitFor(Duration.ofMillis(200))).isFalse();
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void aPeerThatCannotStartIsExplainedAndNothingIsLeftRunning() throws Exception {
    Files.createDirectories(layout.root());
    Files.writeString(layout.tuning(), "version = 1\n1.java_options = -XX:+NoSuchOption\n");
    assertThatThrownBy(() -> cluster.up(THREE))
        .hasMessageContainingAll("peer 1 has stopped", "NoSuchOption");
    assertThat(cluster.peer(0).isRunning()).isFalse();
  }

  private void play(String... rows) throws Exception {
    String text = "at_s,peer,event\n" + String.join("\n", rows);
    Churn.play(cluster, Files.writeString(temporary.resolve("trace.csv"), text));
  }

  private long pid(int peer) throws IOException {
    return Long.parseLong(Files.readString(layout.pid(peer)).strip());
  }

  private String floor(int peer) throws IOException {
    return PeerConfig.read(layout.disk(peer)).contact().getFloor();
  }

  private static PeerStatus await(Cluster client, int number, boolean present) throws Exception {
    while (true) {
      for (PeerStatus peer : client.status().getPeersList()) {
        if (peer.getInfo().getContact().getName().equals(Integer.toString(number))
            && (peer.getPresence() == Presence.PRESENT) == present) {
          return peer;
        }
      }
      Thread.sleep(100);
    }
  }
}
