package org.deskfarm.lab.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Identity;
import org.deskfarm.net.IoThreads;
import org.deskfarm.net.Isolation;
import org.deskfarm.peer.PeerMain;

/**
 * The ordinary peer, with a network cable that can be pulled without root's rights: it is out while
 * a file named {@link #MARK} is in the working folder. If the file names peers, those can still be
 * reached.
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
      awaitMark();
      var healed = new CompletableFuture<Boolean>();
      Set<Identity> side = side();
      if (side.isEmpty()) {
        IoThreads.stallUntil(healed);
      } else {
        Isolation.keepTo(side, healed);
      }
      while (new File(MARK).exists() && side().equals(side)) {
        LockSupport.parkNanos(POLL.toNanos());
      }
      healed.complete(true);
    }
  }

  private static Set<Identity> side() {
    try {
      return Files.readAllLines(Path.of(MARK)).stream()
          .map(name -> new Identity(Identity.Role.PEER, name))
          .collect(Collectors.toSet());
    } catch (IOException _) {
      // It has been healed just now, which the next look will show.
      return Set.of();
    }
  }

  private static void awaitMark() {
    var mark = new File(MARK);
    while (!mark.exists()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
