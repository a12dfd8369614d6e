package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a peer's certificate fresh. */
final class Renewal {
  private static final Logger log = LoggerFactory.getLogger(Renewal.class);
  private static final Duration INTERVAL = Duration.ofMinutes(10);

  private Renewal() {}

  /** Runs until the thread is interrupted. */
  static void keepUp(Path folder, Credentials first, Transport transport, Requests requests) {
    Credentials current = first;
    try {
      while (true) {
        try {
          current.requireBegun();
          if (current.isDueForRenewal()) {
            Credentials renewed = current.renewed(requests);
            renewed.write(folder);
            transport.renew(renewed);
            current = renewed;
            log.info("Renewed this peer's certificate until {}", renewed.expires());
          }
        } catch (IOException | Refused e) {
          log.warn(
              "Can't use or renew the certificate, which ends {}: {}",
              current.expires(),
              e.getMessage());
        }
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      // The peer is closing.
    }
  }
}
