package org.deskfarm.transfer;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;

/**
 * What holders found on reading their copies through.
 *
 * @param sound by object, how many holders found theirs sound. Empty in a check of whole peers
 * @param differing the objects whose copies passed, but are not all alike. None counts as sound
 * @param unreached the peers that could not be asked, or that left before they had finished
 */
public record CopyCheck(
    Map<Long, Integer> sound,
    List<DamagedCopy> damaged,
    Set<Long> differing,
    List<String> unreached) {
  private static final int MOST_PEERS_AT_ONCE = 256;

  /** It is out of service now. */
  public record DamagedCopy(long object, String peer) {}

  /** The objects that at least this many holders found sound. */
  public Set<Long> soundOn(int holders) {
    return sound.entrySet().stream()
        .filter(each -> each.getValue() >= holders)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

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

  /** Adds a check of the blocks from which these objects would be rebuilt. */
  CopyCheck withRecipes(Holders holders, Locations locations)
      throws IOException, InterruptedException {
    Map<Contact, CheckObjects.Builder> requests = new HashMap<>();
    Set<Long> blocks = new HashSet<>();
    for (Location location : locations.getLocationsList()) {
      for (Term term : location.getRecipe().getTermsList()) {
        long block = term.getObject().getId();
        if (!sound.containsKey(block) && blocks.add(block)) {
          for (Contact holder : term.getHoldersList()) {
            requests.computeIfAbsent(holder, _ -> CheckObjects.newBuilder()).addObjects(block);
          }
        }
      }
    }
    CopyCheck more = run(holders, requests);
    return new CopyCheck(
        sound,
        Stream.concat(damaged.stream(), more.damaged.stream()).distinct().toList(),
        Stream.concat(differing.stream(), more.differing.stream()).collect(Collectors.toSet()),
        Stream.concat(unreached.stream(), more.unreached.stream()).distinct().toList());
  }

  static CopyCheck ofPeers(Holders holders, Collection<Contact> peers)
      throws IOException, InterruptedException {
    Map<Contact, CheckObjects.Builder> requests = new HashMap<>();
    peers.forEach(peer -> requests.put(peer, CheckObjects.newBuilder().setEverything(true)));
    return run(holders, requests);
  }

  private static CopyCheck run(Holders holders, Map<Contact, CheckObjects.Builder> requests)
      throws IOException, InterruptedException {
    Map<Long, Integer> sound = new ConcurrentHashMap<>();
    Queue<DamagedCopy> damaged = new ConcurrentLinkedQueue<>();
    Queue<String> unreached = new ConcurrentLinkedQueue<>();
    Map<Long, Long> digests = new ConcurrentHashMap<>();
    Set<Long> differing = ConcurrentHashMap.newKeySet();
    Semaphore turns = new Semaphore(MOST_PEERS_AT_ONCE);
    Parallel.forEach(
        requests.entrySet(),
        request -> {
          String peer = request.getKey().getName();
          turns.acquire();
          try {
            Set<Long> passed = new HashSet<>(request.getValue().getObjectsList());
            holders.check(
                request.getKey(),
                request.getValue(),
                report -> {
                  report.getDamagedList().forEach(id -> damaged.add(new DamagedCopy(id, peer)));
                  report.getDamagedList().forEach(passed::remove);
                  report.getAbsentList().forEach(passed::remove);
                  for (var copy : report.getDigestsMap().entrySet()) {
                    Long other = digests.putIfAbsent(copy.getKey(), copy.getValue());
                    if (other != null && !other.equals(copy.getValue())) {
                      differing.add(copy.getKey());
                    }
                  }
                });
            passed.forEach(id -> sound.merge(id, 1, Integer::sum));
          } catch (BulkStream.Broken e) {
            unreached.add(peer);
          } finally {
            turns.release();
          }
        });
    differing.forEach(sound::remove);
    return new CopyCheck(
        sound, List.copyOf(damaged), Set.copyOf(differing), List.copyOf(unreached));
  }
}
