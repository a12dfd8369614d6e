package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.deskfarm.client.Cluster;
import org.deskfarm.lab.local.LocalCluster;
import org.deskfarm.lab.local.LocalPeer;

/** A real local cluster for a test, driven through {@code ./deskfarm} from a working folder. */
final class Farm implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Path folder;
  private final int peers;
  private final LocalCluster cluster;

  private Farm(Path folder, int peers) throws IOException {
    this.folder = folder;
    this.peers = peers;
    this.cluster = new LocalCluster(folder.resolve("cluster"), _ -> {});
  }

  static Farm start(Path folder, int peers) throws IOException, InterruptedException {
    var farm = new Farm(folder, peers);
    farm.up();
    return farm;
  }

  void up() throws IOException, InterruptedException {
    ok("local", "up", "cluster", "--peers", peers, "--slots", 2);
  }

  /** Starts a command, and doesn't wait for it. The locale is the plainest, as under cron. */
  Deskfarm begin(Object... arguments) throws IOException {
    return new Deskfarm(
        folder, Map.of("DESKFARM_PROFILE", profile().toString(), "LC_ALL", "C"), arguments);
  }

  Deskfarm.Result run(Object... arguments) throws IOException, InterruptedException {
    return begin(arguments).await();
  }

  /** Runs a command that must succeed. */
  Deskfarm.Result ok(Object... arguments) throws IOException, InterruptedException {
    return run(arguments).expect(0);
  }

  /** Runs a command that must exit 1, and returns what it said. */
  String refused(Object... arguments) throws IOException, InterruptedException {
    return run(arguments).expect(1).err();
  }

  /** The lines of a stored file or folder, sorted. */
  List<String> lines(String remote) throws IOException, InterruptedException {
    return ok("cat", remote).out().lines().sorted().toList();
  }

  Path profile() {
    return cluster.profile();
  }

  /** To kill, freeze or wipe. */
  LocalPeer peer(int number) {
    return cluster.peer(number);
  }

  /** A client in this process, for a test that must look more often than commands can start. */
  Cluster connect() throws IOException {
    return Cluster.connect(profile(), PATIENCE);
  }

  static void eventually(String what, Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .as("the wait until " + what)
          .isLessThan(PATIENCE);
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    ok("local", "down", "cluster");
  }
}
