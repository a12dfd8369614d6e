package org.deskfarm.peer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.node.Node;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.engine.process.CorePools;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.worker.Workers;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Renewal;
import org.deskfarm.net.Transport;
import org.deskfarm.net.WakeOnLan;
import org.deskfarm.peer.PolicyFollower.Allowances;
import org.deskfarm.peer.disk.PeerStorage;
import org.deskfarm.peer.release.ReleaseFollower;
import org.deskfarm.peer.seat.Bookmark;
import org.deskfarm.peer.seat.CopyFile;
import org.deskfarm.peer.seat.SeatFiles;
import org.deskfarm.peer.seat.SeatKeys;
import org.deskfarm.peer.tasks.DirectHost;
import org.deskfarm.peer.tasks.PcSensors;
import org.deskfarm.peer.tasks.PieceMemory;
import org.deskfarm.peer.tasks.TaskHost;
import org.deskfarm.peer.tasks.Tools;
import org.jspecify.annotations.Nullable;

/** A running peer: a deciding {@link Node}, wired to real disks, sockets and processes. */
public final class Peer implements Closeable {
  /**
   * What the PC's owner leaves to tasks. The settings may allow fewer slots. A PC that isn't {@code
   * owned} has no working hours.
   */
  public record Limits(int slots, long memoryBytes, boolean owned) {
    public static final Limits NONE = new Limits(Integer.MAX_VALUE, Long.MAX_VALUE, false);
  }

  static final String STORE = "store";
  static final String SCRATCH = "scratch";
  static final String WORKERS = "workers";
  private static final String SEAT = "seat";
  private static final String DIRECTORY = "directory";

  private static final Duration REQUEST_PATIENCE = Duration.ofSeconds(30);
  private static final long WORK_CHECK_MILLIS = 2_000;

  final EventLoop loop = new EventLoop();
  private final Transport transport;
  private final PeerStorage storage;
  private final DirectoryFile memory;
  private final SeatFiles seatFiles;
  private final Workers workers;
  private final Thread renewal;
  private final Thread policyFollower;
  private final Thread releaseFollower;
  private final CompletableFuture<Boolean> switched = new CompletableFuture<>();
  private volatile @Nullable Node node;

  /** Starts the peer whose settings, keys and data are in this folder. */
  public Peer(Path peerFolder, Limits limits) throws IOException, InterruptedException {
    this(peerFolder, Bookmark.accountCaches(), limits);
  }

  /** {@code caches} is for the seat's bookmark, if any, and must lie outside the peer's folder. */
  public Peer(Path peerFolder, @Nullable Path caches, Limits limits)
      throws IOException, InterruptedException {
    Path folder = peerFolder.toAbsolutePath();
    OwnModes modes =
        caches == null
            ? OwnModes.restoredIn(folder)
            : OwnModes.restoredIn(folder, Bookmark.folderIn(caches));
    PeerConfig config = PeerConfig.read(folder);
    var alarm = new Alarm(folder);
    Credentials credentials = Credentials.read(folder);
    credentials.requireUnexpired();
    ClusterMark.require(folder, credentials);
    SeatKeys seatKeys = SeatKeys.of(folder);
    SeatFiles.requireKey(folder.resolve(SEAT), seatKeys);
    transport = new Transport(credentials, loop);
    // Opening the store locks the folder, so it comes before anything else there is touched.
    storage = PeerStorage.open(folder.resolve(STORE), config, transport, this::tell);
    storage.watchSeat(folder.resolve(SEAT));
    ClusterMark.leave(folder, credentials);
    transport.rememberRevocations(folder.resolve("revocations"));
    memory = new DirectoryFile(folder.resolve(DIRECTORY), credentials);
    seatFiles =
        new SeatFiles(
            folder.resolve(SEAT),
            caches == null
                ? Bookmark.none()
                : Bookmark.of(caches, credentials.cluster(), config.name()),
            loop::executeFirst,
            config.founder(),
            seatKeys);
    Optional<Launcher> launcher = Confinement.guarding(folder, seatKeys);
    int slots = launcher.isEmpty() ? 0 : Math.min(config.slots(), limits.slots());
    // A PC that only serves while its owner is there still has its memory, and jobs wait for it.
    boolean everWorks = launcher.isPresent() && config.slots() > 0;
    var own =
        new Allowances(slots, everWorks ? limits.memoryBytes() : 0, config.diskAllowanceBytes());
    var policy = new PolicyFollower(folder, own, limits.owned());
    Allowances allowed = policy.allowed();
    storage.allow(allowed.diskBytes());
    boolean confines = launcher.filter(Launcher::keepsApart).isPresent();
    Folders.delete(folder.resolve(WORKERS));
    // A confined job has one mount to write in, since no hard link leads from one to another.
    workers =
        new Workers(
            launcher.orElse(Launcher.NONE), folder.resolve(confines ? SCRATCH : WORKERS), slots);

    var directory = new Directory(loop, transport, memory, config.peers());
    var caller = new Caller(loop, transport, directory);
    var requests = new BlockingRequests(loop, caller, directory, REQUEST_PATIENCE);
    var sensors = new PcSensors(storage.syncs());
    var tools =
        new Tools(
            config.contact(),
            loop,
            sensors.timed(requests),
            storage.transfers(sensors.timed(requests)),
            storage,
            workers,
            PieceMemory.ofThisPc(allowed.memoryBytes()),
            folder.resolve(SCRATCH),
            confines ? modes::restore : () -> {});
    var copy = new CopyFile(folder.resolve(SEAT), loop, credentials);
    var tasks = new TaskHost(tools, sensors);
    storage.server().findGatheredWith(tasks::gathered);
    var ports = new Node.Ports(loop, transport, seatFiles, copy, storage, tasks);
    var warmUp = new LeaderWarmUp(loop);
    var started =
        new Node(
            describe(config, alarm, allowed, storage),
            directory,
            caller,
            ports,
            coordinator -> {
              warmUp.seated();
              return coordinator;
            });
    storage.server().hostQueriesWith(new DirectHost(tools, started, slots));
    started.wakeOthersWith(alarm::ring);
    started.followPolicy(
        policy.version(),
        (heard, missed) -> {
          policy.hear(heard);
          if (missed) {
            policy.allowNow((was, now) -> obey(started, was, now));
          }
        });
    var releases = new ReleaseFollower(folder);
    started.followRelease(releases::welcomed, releases::switched);
    transport.listen(config.listenHost(), config.contact().getPort());
    loop.execute(
        () -> {
          node = started;
          transport.receiveWith(started);
          started.start();
        });
    // These wake every few seconds, and a virtual thread would wake two others each time.
    policyFollower =
        Thread.ofPlatform()
            .name("policy")
            .daemon()
            .start(
                () ->
                    policy.keepUp(
                        () -> officeSize(directory), (was, now) -> obey(started, was, now)));
    releaseFollower =
        Thread.ofPlatform().name("release").daemon().start(() -> follow(releases, started));
    renewal =
        Thread.startVirtualThread(
            new Renewal(credentials, transport, requests, renewed -> renewed.write(folder))
                ::keepUp);
  }

  /**
   * For a folder that has just been admitted by a working coordinator. What it knew of one is out
   * of date, may be another cluster's, and holds every file's key, which the new peer may not be
   * trusted with.
   */
  public static void forgetCoordinator(Path folder, boolean mayHoldSeat) throws IOException {
    Files.deleteIfExists(folder.resolve(DIRECTORY));
    if (Files.isDirectory(folder.resolve(SEAT))) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder.resolve(SEAT))) {
        for (Path file : files) {
          // What was set aside may have changes that the coordinator lacks.
          if (!(mayHoldSeat && file.getFileName().toString().contains(".set-aside-"))) {
            Files.delete(file);
          }
        }
      }
    }
  }

  /** Takes a person's word that the folder was moved here, and has not run since it left. */
  public static void declareMoved(Path folder) throws IOException {
    SeatFiles.declareMoved(folder.resolve(SEAT), SeatKeys.of(folder));
  }

  /**
   * Runs the action on the loop once this peer has seen the cluster's signed word that it is
   * revoked.
   */
  public void whenRevoked(Runnable action) {
    transport.whenRevoked(action);
  }

  /** Runs the action once this peer is to stop, so that a later release can take its folder. */
  public void whenSwitched(Runnable action) {
    var _ = switched.thenRun(action);
  }

  private void follow(ReleaseFollower releases, Node running) {
    try {
      releases.awaitSwitch(installed -> loop.execute(() -> running.offerReleases(installed)));
      switched.complete(true);
    } catch (InterruptedException _) {
      // The peer is closing.
    }
  }

  /**
   * Runs the action on the loop every few seconds, for as long as this peer takes part in a job,
   * holds a seat or serves objects.
   */
  public void whileWorking(Runnable action) {
    loop.after(
        WORK_CHECK_MILLIS,
        () -> {
          Node running = node;
          if (transport.streams().takeServed() || (running != null && running.working())) {
            action.run();
          }
          whileWorking(action);
        });
  }

  /** Says that this peer is going, kills its tasks and hands over any seat, in about a second. */
  public void giveNotice() throws InterruptedException {
    var given = new CountDownLatch(1);
    Node running = node;
    if (running != null) {
      loop.execute(() -> running.leave(given::countDown));
      workers.close();
      var _ = given.await(1, TimeUnit.SECONDS);
      var rested = new CountDownLatch(1);
      seatFiles.rest(rested::countDown);
      var _ = rested.await(200, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() throws IOException {
    renewal.interrupt();
    policyFollower.interrupt();
    releaseFollower.interrupt();
    loop.close();
    transport.close();
    workers.close();
    seatFiles.close();
    memory.close();
    storage.close();
  }

  private int officeSize(Directory directory) throws InterruptedException {
    var size = new ArrayBlockingQueue<Integer>(1);
    loop.execute(() -> size.add(directory.size()));
    return size.take();
  }

  private void obey(Node running, Allowances was, Allowances now) {
    storage.allow(now.diskBytes());
    if (now.slots() != was.slots() || now.memoryBytes() != was.memoryBytes()) {
      loop.execute(() -> running.resetSlots(now.slots(), now.memoryBytes()));
    }
  }

  private void tell(StoreEvent event) {
    Node running = node;
    if (running != null) {
      loop.execute(() -> running.tell(event));
    }
  }

  private static PeerInfo describe(
      PeerConfig config, Alarm alarm, Allowances allowed, PeerStorage storage) throws IOException {
    return PeerInfo.newBuilder()
        .setContact(config.contact())
        .setDisk(storage.diskId())
        .setObjectsFolder(storage.objectsFolder().toString())
        .setRelease(Releases.own())
        .addAllInstalledReleases(ReleaseFollower.installed())
        .setSwitchName(config.switchName())
        .setMachine(config.machine())
        .setSlots(allowed.slots())
        .setUsualSlots(allowed.memoryBytes() > 0 ? config.slots() : 0)
        .addAllCorePools(
            CorePools.ofThisProcess(List.of(config.machine(), config.contact().getHost())))
        .setTaskMemoryBytes(allowed.memoryBytes())
        .setMemoryBytes(Runtime.getRuntime().maxMemory())
        .setMayHoldSeat(config.mayHoldSeat())
        .setOptimised(Compilers.optimising())
        .setNetworkCard(WakeOnLan.cardOf(config))
        .setHasWakeCommand(alarm.hasCommand())
        .setTimeZone(ZoneId.systemDefault().getId())
        .setStoresNothing(config.diskAllowanceBytes() == 0)
        .setPortBitsPerSecond(config.portBitsPerSecond())
        .setTrunkBitsPerSecond(config.trunkBitsPerSecond())
        .build();
  }
}
