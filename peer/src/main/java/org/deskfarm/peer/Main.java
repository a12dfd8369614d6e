package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;

/** The peer's process. It is built to be killed: a signal only adds a moment's notice. */
public final class Main {
  /** The exit status after which a service manager should not start the peer again. */
  public static final int REVOKED = 4;

  private Main() {}

  public static void main(String[] args) throws InterruptedException {
    if (args.length != 1) {
      System.err.println("usage: org.deskfarm.peer.Main PEER_FOLDER");
      System.exit(2);
    }
    start(Path.of(args[0]), Peer.Limits.NONE);
    Thread.currentThread().join();
  }

  /** Starts this process's peer, which gives notice when the process exits. */
  public static void start(Path folder, Peer.Limits limits) throws InterruptedException {
    // Netty's pools never shrink: they kept 30 MB after a job, and saved no time over malloc.
    System.getProperties().putIfAbsent("io.netty.allocator.type", "unpooled");
    try {
      var peer = new Peer(folder, limits);
      HeapSweeper.start();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> giveNotice(peer), "notice"));
      peer.whenRevoked(() -> Thread.ofPlatform().start(Main::stopAsRevoked));
    } catch (IOException e) {
      System.err.println("The peer can't start: " + e);
      System.exit(1);
    }
  }

  private static void stopAsRevoked() {
    System.err.println("This peer has been revoked.");
    System.exit(REVOKED);
  }

  private static void giveNotice(Peer peer) {
    try {
      peer.giveNotice();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
