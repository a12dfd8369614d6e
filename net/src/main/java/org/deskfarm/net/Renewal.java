package org.deskfarm.net;

import java.io.IOException;
import java.time.Duration;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a process's certificate fresh. */
public final class Renewal {
  /** Keeps renewed credentials for later processes. */
  public interface Store {
    void write(Credentials renewed) throws IOException;
  }

  private static final Logger log = LoggerFactory.getLogger(Renewal.class);
  private static final Duration INTERVAL = Duration.ofMinutes(10);

  private final Transport transport;
  private final Requests requests;
  private final Store store;
  private volatile Credentials current;

  public Renewal(Credentials first, Transport transport, Requests requests, Store store) {
    current = first;
    this.transport = transport;
    this.requests = requests;
    this.store = store;
  }

  public Credentials current() {
    return current;
  }

  /** Runs until the thread is interrupted. */
  public void keepUp() {
    try {
      while (true) {
        try {
          if (renewIfDue()) {
            log.info("Renewed the certificate until {}", current.expires());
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
      // The process is closing.
    }
  }

  /** Returns whether it was due. */
  public boolean renewIfDue() throws IOException, InterruptedException {
    current.requireBegun();
    if (!current.isDueForRenewal()) {
      return false;
    }
    Credentials renewed = current.renewed(requests);
    // Before it is stored, so that a process whose file is read-only lives on all the same.
    transport.renew(renewed);
    store.write(renewed);
    current = renewed;
    return true;
  }
}
