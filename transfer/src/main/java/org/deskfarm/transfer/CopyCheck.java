package org.deskfarm.transfer;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.net.BulkStream;

/**
 * What holders found on reading their copies through.
 *
 * @param unreached the peers that could not be asked, or that left before they had finished
 */
public record CopyCheck(List<DamagedCopy> damaged, List<String> unreached) {
  private static final int MOST_PEERS_AT_ONCE = 256;

  /** It is out of service now. */
  public record DamagedCopy(long object, String peer) {}

  static CopyCheck ofObjects(Holders holders, Locations locations)
      throws IOException, InterruptedException {
    Map<Contact, CheckObjects.Builder> requests = new HashMap<>();
    for (Location location : locations.getLocationsList()) {
      for (int holder : location.getPresentList()) {
        requests
            .computeIfAbsent(locations.getPeers(holder), _ -> CheckObjects.newBuilder())
            .addObjects(location.getObject().getId());
      }
    }
    return run(holders, requests);
  }

  static CopyCheck ofPeers(Holders holders, Collection<Contact> peers)
      throws IOException, InterruptedException {
    Map<Contact, CheckObjects.Builder> requests = new HashMap<>();
    peers.forEach(peer -> requests.put(peer, CheckObjects.newBuilder().setEverything(true)));
    return run(holders, requests);
  }

  private static CopyCheck run(Holders holders, Map<Contact, CheckObjects.Builder> requests)
      throws IOException, InterruptedException {
    Queue<DamagedCopy> damaged = new ConcurrentLinkedQueue<>();
    Queue<String> unreached = new ConcurrentLinkedQueue<>();
    Semaphore turns = new Semaphore(MOST_PEERS_AT_ONCE);
    Parallel.forEach(
        requests.entrySet(),
        request -> {
          String peer = request.getKey().getName();
          turns.acquire();
          try {
            holders.check(
                request.getKey(), request.getValue(), id -> damaged.add(new DamagedCopy(id, peer)));
          } catch (BulkStream.Broken e) {
            unreached.add(peer);
          } finally {
            turns.release();
          }
        });
    return new CopyCheck(List.copyOf(damaged), List.copyOf(unreached));
  }
}
