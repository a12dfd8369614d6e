package org.deskfarm.lab.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A cluster of real peer processes on this machine, kept in one folder. The peers outlive the
 * caller, and any process may manage them later. Each {@link IOException} has a message for people.
 */
public final class LocalCluster {
  public static final int MAX_PEERS = 1_000;
  public static final int MAX_SLOTS = 256;

  /** Sites, floors in each or slots of 0 mean what the folder remembers, or else the default. */
  public record Shape(int peers, int sites, int floors, int slots) {
    public Shape {
      check("peers", peers, 1, MAX_PEERS);
      check("sites", sites, 0, peers);
      check("floors", floors, 0, MAX_PEERS);
      check("slots", slots, 0, MAX_SLOTS);
    }

    public Shape(int peers, int floors, int slots) {
      this(peers, 0, floors, slots);
    }

    private static void check(String what, int count, int least, int most) {
      if (count < least || count > most) {
        throw new IllegalArgumentException(
            "the number of " + what + " must be from 1 to " + most + ", not " + count);
      }
    }
  }

  /** A peer that has just been told to leave is given this long before it counts as running. */
  private static final Duration LEAVING_TIME = Duration.ofSeconds(3);

  /** Another program may take a port between our check and the peer's start. */
  private static final int LAUNCH_TRIES = 3;

  private final ClusterFolders layout;
  private final Provisioner provisioner;
  private final Consumer<String> progress;

  public LocalCluster(Path folder, Consumer<String> progress) throws IOException {
    // Links are resolved, because processes are recognised by their real working folder.
    this.layout = new ClusterFolders(folder.toFile().getCanonicalFile().toPath());
    this.provisioner = new Provisioner(layout);
    this.progress = progress;
  }

  /** The file that lets a client in, as an administrator. */
  public Path profile() {
    return layout.profile();
  }

  public int size() throws IOException {
    return provisioner.plan().peers();
  }

  /** Each peer's floor, by its number. */
  public List<String> floors() throws IOException {
    return provisioner.plan().floorOfEach();
  }

  public LocalPeer peer(int number) {
    return new LocalPeer(layout, number);
  }

  /**
   * Makes the cluster, or brings it back, and returns when every peer is present and the seats are
   * filled. If that fails, it stops the peers that it started.
   */
  public void up(Shape shape) throws IOException, InterruptedException {
    provisioner.establish(shape);
    Together.forEach(
        everyone(),
        number -> {
          peer(number).wake();
          peer(number).heal();
        });
    List<Integer> stopped = stopped(everyone());
    report("Starting " + stopped.size() + " of " + shape.peers() + " peers in " + layout.root());
    launchAndWait(stopped, this::awaitEveryone);
  }

  /** Returns when every peer is present and the seats are filled. Throws if a peer has stopped. */
  public void awaitEveryone() throws IOException, InterruptedException {
    readiness().awaitEveryone();
  }

  /** Starts a stopped peer. If the cluster has a leader, returns when the peer is present. */
  public void start(int number) throws IOException, InterruptedException {
    if (number < 0 || number >= size()) {
      throw new IOException(
          "there is no peer " + number + "; they are numbered 0 to " + (size() - 1));
    }
    if (!peer(number).awaitExit(LEAVING_TIME)) {
      throw new IOException("peer " + number + " is already running");
    }
    launchAndWait(
        List.of(number),
        () -> {
          if (!readiness().await(number)) {
            report("Peer " + number + " runs, but has not reached a leader yet");
          }
        });
  }

  /** Ends every process at once, as a power cut would. The data stays. */
  public void down() throws IOException, InterruptedException {
    Together.forEach(everyone(), number -> peer(number).crash());
  }

  /** Starts those of the peers that aren't running, and doesn't wait for them. */
  public void launch(List<Integer> numbers) throws IOException, InterruptedException {
    List<Integer> stopped = stopped(numbers);
    // A dead peer's frozen tasks may still be there.
    Together.forEach(stopped, number -> peer(number).crash());
    Tuning tuning = Tuning.read(layout.tuning());
    Plan plan = provisioner.assignAddresses(stopped, tuning);
    Together.forEach(
        stopped,
        number -> {
          provisioner.equip(number, plan, tuning);
          peer(number).start(PeerCommandLine.of(layout, tuning, number, plan.slots()));
        });
  }

  void report(String message) {
    progress.accept(message);
  }

  private Readiness readiness() throws IOException {
    return new Readiness(layout, number -> peer(number).verifyRunning());
  }

  private interface Wait {
    void run() throws IOException, InterruptedException;
  }

  private void launchAndWait(List<Integer> numbers, Wait wait)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        launch(numbers);
        wait.run();
        return;
      } catch (IOException | InterruptedException e) {
        Together.forEach(numbers, number -> peer(number).crash());
        if (e instanceof InterruptedException || tries == LAUNCH_TRIES || !lostAPort(numbers)) {
          throw e;
        }
      }
    }
  }

  private boolean lostAPort(List<Integer> stopped) throws IOException {
    Plan plan = provisioner.plan();
    return stopped.stream().anyMatch(number -> !Ports.isFree(plan.contact(number).getPort()));
  }

  private List<Integer> everyone() throws IOException {
    return IntStream.range(0, size()).boxed().toList();
  }

  private List<Integer> stopped(List<Integer> numbers) {
    return numbers.stream().filter(number -> !peer(number).isRunning()).toList();
  }
}
