package org.deskfarm.lab.local;

import java.io.File;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.net.IoThreads;
import org.deskfarm.peer.PeerMain;

/**
 * The ordinary peer, with a network cable that can be pulled without root's rights: it is out while
 * a file named {@link #MARK} is in the working folder.
 */
public final class CuttablePeer {
  static final String MARK = "cut";

  private static final Duration POLL = Duration.ofMillis(200);

  private CuttablePeer() {}

  public static void main(String[] arguments) throws InterruptedException {
    Thread.ofPlatform().name("cable").daemon().start(CuttablePeer::watch);
    PeerMain.main(arguments);
  }

  private static void watch() {
    while (true) {
      awaitMark(true);
      var healed = new CompletableFuture<Boolean>();
      IoThreads.stallUntil(healed);
      awaitMark(false);
      healed.complete(true);
    }
  }

  private static void awaitMark(boolean present) {
    var mark = new File(MARK);
    while (mark.exists() != present) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
