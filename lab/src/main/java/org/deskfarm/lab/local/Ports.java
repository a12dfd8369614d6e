package org.deskfarm.lab.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.deskfarm.format.wire.Contact;

/** Finds ports for local peers. */
final class Ports {
  // Below the ports that systems hand to outgoing connections, which would take a stopped peer's.
  private static final int FIRST = 10_000;
  private static final int END = 32_000;

  private Ports() {}

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Tuning.LOOPBACK))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A free port that none of {@code others} has. Random, so that clusters rarely collide. */
  static int pick(List<Contact> others) throws IOException {
    for (int tries = 0; tries < 1_000; tries++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST, END);
      if (others.stream().noneMatch(other -> other.getPort() == port) && isFree(port)) {
        return port;
      }
    }
    throw new IOException("found no free port on " + Tuning.LOOPBACK);
  }
}
