package org.deskfarm.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.peer.tasks.PieceMemory;

/** The peer's process. It is built to be killed: a signal only adds a moment's notice. */
public final class PeerMain {
  /** The exit status after which a service manager should not start the peer again. */
  public static final int REVOKED = 4;

  public static final String REVOKED_WORDS = "This peer has been revoked.";

  /** The exit status after which the peer is to be started again, as another release. */
  public static final int SWITCHED = 5;

  private static final CountDownLatch switched = new CountDownLatch(1);

  private PeerMain() {}

  public static void main(String[] args) throws InterruptedException {
    if (args.length != 1) {
      System.err.println("usage: org.deskfarm.peer.Main PEER_FOLDER");
      System.exit(2);
    }
    start(Path.of(args[0]), Peer.Limits.NONE, () -> {});
    Thread.currentThread().join();
  }

  /**
   * Starts this process's peer, which gives notice when the process exits.
   *
   * @param atWork is run {@link Peer#whileWorking while the peer works}
   */
  public static void start(Path folder, Peer.Limits limits, Runnable atWork)
      throws InterruptedException {
    // For the few buffers that Netty takes by itself, since its pools never shrink.
    System.getProperties().putIfAbsent("io.netty.allocator.type", "unpooled");
    var running = new AtomicReference<Peer>();
    PeerConfig config = open(folder, limits, atWork, running);
    HeapSweeper.start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> giveNotice(Objects.requireNonNull(running.get())), "notice"));
    Thread.ofPlatform()
        .name("address")
        .daemon()
        .start(() -> followAddress(folder, limits, atWork, running, config));
  }

  /** Starts the peer in place of any that runs, and returns its settings. */
  private static PeerConfig open(
      Path folder, Peer.Limits limits, Runnable atWork, AtomicReference<Peer> running)
      throws InterruptedException {
    try {
      Peer old = running.get();
      if (old != null) {
        old.close();
      }
      PeerConfig config = PeerConfig.read(folder);
      var peer = new Peer(folder, limits);
      running.set(peer);
      peer.whileWorking(atWork);
      peer.whenSwitched(() -> Thread.ofPlatform().start(() -> makeWay(peer)));
      peer.whenRevoked(() -> Thread.ofPlatform().start(PeerMain::stopAsRevoked));
      return config;
    } catch (IOException e) {
      System.err.println("The peer can't start: " + e);
      System.exit(1);
      throw new UncheckedIOException(e);
    }
  }

  /** Every connection dies with the address, so a new start loses nothing more. */
  private static void followAddress(
      Path folder,
      Peer.Limits limits,
      Runnable atWork,
      AtomicReference<Peer> running,
      PeerConfig first) {
    try {
      for (PeerConfig config = first; ; config = open(folder, limits, atWork, running)) {
        AddressWatch.awaitMove(folder, config);
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  /** Returns once this process's peer has stopped, to make way for a later release. */
  public static void awaitSwitch() throws InterruptedException {
    switched.await();
  }

  private static void makeWay(Peer peer) {
    try (peer) {
      giveNotice(peer);
    } catch (IOException e) {
      System.err.println("The peer did not close cleanly: " + e);
    } finally {
      switched.countDown();
    }
  }

  private static void stopAsRevoked() {
    System.err.println(REVOKED_WORDS);
    System.exit(REVOKED);
  }

  private static void giveNotice(Peer peer) {
    try {
      peer.giveNotice();
      PieceMemory.freeOwn();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
