package org.deskfarm.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PolicyFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a running PC has been given another address, as by DHCP after a sleep, or another
 * floor or switch by the office's table of subnets.
 */
final class AddressWatch {
  private static final Logger log = LoggerFactory.getLogger(AddressWatch.class);
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private AddressWatch() {}

  /** Returns once the PC has lost this address, and its settings give another, or has moved. */
  static void awaitMove(Path folder, PeerConfig started) throws InterruptedException {
    String host = started.contact().getHost();
    long policyChangedAt = 0;
    while (true) {
      Thread.sleep(INTERVAL);
      try {
        if (isLost(host) && !PeerConfig.read(folder).contact().getHost().equals(host)) {
          log.info("This PC no longer has the address {}, so the peer starts again", host);
          return;
        }
        long changedAt = folder.resolve(PolicyFile.FILE).toFile().lastModified();
        if (changedAt != policyChangedAt
            && !place(PeerConfig.read(folder)).equals(place(started))) {
          log.info("This PC has a new floor or switch, so the peer starts again");
          return;
        }
        policyChangedAt = changedAt;
      } catch (IOException e) {
        log.debug("This PC has no new address yet: {}", e.toString());
      }
    }
  }

  private static List<String> place(PeerConfig config) {
    return List.of(config.contact().getFloor(), config.switchName());
  }

  private static boolean isLost(String host) throws SocketException {
    InetAddress address;
    try {
      address = InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException _) {
      return false;
    }
    return !address.isLoopbackAddress() && NetworkInterface.getByInetAddress(address) == null;
  }
}
