package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.lab.local.LocalCluster;
import org.deskfarm.lab.local.LocalPeer;
import org.deskfarm.net.Profile;

/** A real local cluster for a test, driven through {@code ./deskfarm} from a working folder. */
final class Farm implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Path folder;
  private final int peers;
  private final LocalCluster cluster;

  Farm(Path folder, int peers) throws IOException {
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

  /** Starts the stopped peers, and doesn't wait for a leader. */
  void launchAll() throws IOException, InterruptedException {
    cluster.launch(IntStream.range(0, peers).boxed().toList());
  }

  /** The same, but waits until each takes calls. */
  void launchAllAndAwaitPorts() throws Exception {
    launchAll();
    for (Contact peer : Profile.read(profile()).peers()) {
      eventually(peer.getName() + " takes calls", () -> takesCalls(peer));
    }
  }

  /** Stops all at once, destroys every catalogue, and brings the files back below /recovered. */
  void recoverFromTags() throws Exception {
    for (int peer = 0; peer < peers; peer++) {
      peer(peer).crash();
    }
    for (int peer = 0; peer < peers; peer++) {
      Folders.delete(folder.resolve("cluster/peers/" + peer + "/seat"));
    }
    launchAllAndAwaitPorts();
    eventually("the files are back", () -> run("admin", "recover").out().contains("came back"));
  }

  private static boolean takesCalls(Contact peer) {
    try (var _ = new Socket(peer.getHost(), peer.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  ClusterStatus status() throws IOException, InterruptedException {
    try (Cluster client = connect()) {
      return client.status();
    }
  }

  int leader() throws IOException, InterruptedException {
    return Integer.parseInt(status().getLeader());
  }

  boolean isIdle() throws IOException, InterruptedException {
    return status().getPeersList().stream().allMatch(peer -> peer.getRunningAttempts() == 0);
  }

  String address(int peer) throws IOException {
    Contact contact = Profile.read(profile()).peers().get(peer);
    return contact.getHost() + ":" + contact.getPort();
  }

  /** Where a peer would keep its copy of an object. */
  Path copy(int peer, long object) {
    return folder.resolve("cluster/peers/" + peer + "/store/objects/" + ObjectIds.name(object));
  }

  /** The ids of the objects that are on any disk. A put's are in the order of its chunks. */
  SortedSet<Long> objects() throws IOException {
    SortedSet<Long> ids = new TreeSet<>();
    for (int peer = 0; peer < peers; peer++) {
      try (Stream<Path> files = Files.list(copy(peer, 0).getParent())) {
        files.forEach(
            file -> ids.add(HexFormat.fromHexDigitsToLong(file.getFileName().toString())));
      }
    }
    return ids;
  }

  /** The peers whose disks have an object, whatever the catalogue says. */
  List<Integer> holders(long object) {
    return IntStream.range(0, peers)
        .filter(peer -> Files.exists(copy(peer, object)))
        .boxed()
        .toList();
  }

  /** Waits until every file has its extra copies and parity. */
  void awaitProtection() throws Exception {
    try (Cluster client = connect()) {
      eventually("all is protected", () -> client.names().fsck("/").getUnprotected() == 0);
    }
  }

  /** Waits until seats have moved so far that these peers, and the stopped ones, are a minority. */
  void awaitQuorumWithout(Set<Integer> going) throws Exception {
    eventually(
        "a quorum can do without " + going,
        () -> {
          List<Integer> seats = status().getSeatsList().stream().map(Integer::valueOf).toList();
          return seats.stream()
                  .filter(seat -> !going.contains(seat) && peer(seat).isRunning())
                  .count()
              > seats.size() / 2;
        });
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
    for (int peer = 0; peer < peers; peer++) {
      PeerLogs.keep("" + peer, folder.resolve("cluster/run/" + peer + "/log"));
    }
  }
}
