package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One fetch: reads from holders, falls over to others, and rebuilds what none of them has. */
final class Fetch<T> {
  private static final Logger log = LoggerFactory.getLogger(Fetch.class);

  private static final int MOST_STREAMS = 8;

  private static final int MOST_REBUILDS = 2;
  private static final int MOST_PER_LOCATE = 10_000;

  private record Lacked(long object, String peer) {}

  private final Holders holders;
  private final Requests requests;

  private final Map<Long, List<ObjectSlice>> wanted = new LinkedHashMap<>();
  private final Destination<T> destination;
  private final LongConsumer progress;
  private final Semaphore streams = new Semaphore(MOST_STREAMS);
  private final Semaphore rebuilds = new Semaphore(MOST_REBUILDS);
  private final Map<Long, Map<ObjectSlice, T>> found = new ConcurrentHashMap<>();

  /** By address as well as name, so that a peer that has moved is tried again. */
  private final Set<Contact> unreachable = ConcurrentHashMap.newKeySet();

  /** Given up on in haste. They are tried again, with patience, if nobody else will do. */
  private final Set<Contact> doubted = ConcurrentHashMap.newKeySet();

  private final Set<Lacked> lacked = ConcurrentHashMap.newKeySet();

  /** Peers to tell the coordinator about, so that it offers recipes that do without them. */
  private final Set<String> failed = ConcurrentHashMap.newKeySet();

  Fetch(
      Holders holders,
      Requests requests,
      Collection<ObjectSlice> pieces,
      Destination<T> destination,
      LongConsumer progress) {
    this.holders = holders;
    this.requests = requests;

    for (ObjectSlice piece : pieces) {
      wanted.computeIfAbsent(piece.object(), _ -> new ArrayList<>()).add(piece);
    }
    this.destination = destination;
    this.progress = progress;
  }

  Fetched<T> run(Locations known) throws IOException, InterruptedException {
    Set<Long> pending = new LinkedHashSet<>(wanted.keySet());
    for (long id : pending) {
      Map<ObjectSlice, T> local = destination.local(id, piecesOf(id));
      if (!local.isEmpty()) {
        found.put(id, local);
      }
    }
    pending.removeIf(found::containsKey);
    // Locations in hand may be old, so a suspect among them isn't worth waiting for.
    use(known, pending, holders.suspects().names());
    rebuild(known, pending);
    // The first question avoids nobody, since a failure so far may be due to an old address.
    failed.clear();
    Set<String> avoided = null;
    while (!pending.isEmpty() && !failed.equals(avoided)) {
      avoided = Set.copyOf(failed);
      Locations fresh = locate(requests, pending, avoided);
      use(fresh, pending, Set.of());
      rebuild(fresh, pending);
    }
    Map<ObjectSlice, T> all = new HashMap<>();
    found.values().forEach(all::putAll);
    return new Fetched<>(all, List.copyOf(pending));
  }

  static Locations locate(Requests requests, Collection<Long> objects, Collection<String> avoid)
      throws IOException, InterruptedException {
    List<Long> all = List.copyOf(objects);
    Locations.Builder merged = Locations.newBuilder();
    for (int from = 0; from < all.size(); from += MOST_PER_LOCATE) {
      List<Long> some = all.subList(from, Math.min(all.size(), from + MOST_PER_LOCATE));
      var locate = Locate.newBuilder().addAllObjects(some).addAllAvoid(avoid);
      var request = Request.newBuilder().setStore(StoreRequest.newBuilder().setLocate(locate));
      Transfers.append(merged, requests.ask(request).getStore().getLocations());
    }
    return merged.build();
  }

  private void use(Locations locations, Set<Long> pending, Set<String> skipped)
      throws IOException, InterruptedException {
    Map<Long, List<Contact>> present = new LinkedHashMap<>();
    for (Location location : locations.getLocationsList()) {
      if (pending.contains(location.getObject().getId())) {
        present.put(
            location.getObject().getId(),
            location.getPresentList().stream()
                .map(locations::getPeers)
                .filter(peer -> !skipped.contains(peer.getName()))
                .toList());
      }
    }
    read(present.keySet(), present);
    pending.removeIf(found::containsKey);
    present.forEach(
        (id, peers) -> {
          if (pending.contains(id)) {
            peers.forEach(peer -> failed.add(peer.getName()));
          }
        });
  }

  /** Each holder's share is planned again as soon as it fails, while the others carry on. */
  private void read(Collection<Long> objects, Map<Long, List<Contact>> present)
      throws IOException, InterruptedException {
    Set<String> suspects = holders.suspects().names();
    Map<Long, List<Contact>> choices = new LinkedHashMap<>();
    Set<Long> lastChance = new HashSet<>();
    for (long id : objects) {
      List<Contact> untried =
          present.getOrDefault(id, List.of()).stream()
              .filter(peer -> !unreachable.contains(peer))
              .filter(peer -> !lacked.contains(new Lacked(id, peer.getName())))
              .toList();
      List<Contact> trusted =
          untried.stream()
              .filter(peer -> !suspects.contains(peer.getName()) && !doubted.contains(peer))
              .toList();
      choices.put(id, trusted.isEmpty() ? untried : trusted);
      if (trusted.isEmpty() || untried.size() == 1) {
        lastChance.add(id);
      }
    }
    Parallel.forEach(
        holders.cover(choices).entrySet(),
        share -> {
          Contact holder = share.getKey();
          boolean hasty = !lastChance.containsAll(share.getValue());

          streams.acquire();

          try {
            // Another share may have found it silent while this one waited its turn.
            if (!unreachable.contains(holder) && !(hasty && doubted.contains(holder))) {
              readFrom(holder, share.getValue(), hasty);
            }
          } finally {

            streams.release();
          }
          List<Long> rest = share.getValue().stream().filter(id -> !found.containsKey(id)).toList();
          if (!rest.isEmpty()) {
            read(rest, present);
          }
        });
  }

  private void readFrom(Contact holder, List<Long> objects, boolean hasty) throws IOException {

    Map<Long, List<ObjectSlice>> pieces = new LinkedHashMap<>();
    objects.forEach(id -> pieces.put(id, piecesOf(id)));
    try {
      new HolderRead<>(holders, holder, destination, progress).run(pieces, hasty, found::put);
      objects.stream()
          .filter(id -> !found.containsKey(id))
          .forEach(id -> lacked.add(new Lacked(id, holder.getName())));
    } catch (BulkStream.Broken e) {
      log.debug("A read falls over: {}", e.getMessage());
      (hasty ? doubted : unreachable).add(holder);
      holders.failed(holder.getName());
    } catch (DamagedObjectException e) {
      lacked.add(new Lacked(e.object(), holder.getName()));
      holders.reportDamage(holder, e);
    }
  }

  private List<ObjectSlice> piecesOf(long id) {
    return wanted.getOrDefault(id, List.of());
  }

  private void rebuild(Locations locations, Set<Long> pending)
      throws IOException, InterruptedException {
    Parallel.forEach(
        locations.getLocationsList().stream()
            .filter(each -> each.hasRecipe() && pending.contains(each.getObject().getId()))
            .toList(),
        location -> rebuild(location.getObject(), location.getRecipe()));
    pending.removeIf(found::containsKey);
  }

  private void rebuild(ObjectRef object, Recipe recipe) throws IOException, InterruptedException {
    long id = object.getId();
    Bytes.Receiver<Map<ObjectSlice, T>> receiver =
        sum ->
            destination.rebuilt(
                object,
                piecesOf(id),
                sum.checkedBy(ObjectVerifier.ofObject(id)).countedBy(progress));
    rebuilds.acquire();
    try {
      found.put(id, holders.sum(recipe, object.getSize(), receiver));
    } catch (Sum.TermFailed e) {
      for (Term term : recipe.getTermsList()) {
        if (term.getObject().getId() == e.failure().getObject()) {
          term.getHoldersList().forEach(holder -> failed.add(holder.getName()));
        }
      }
    } catch (DamagedObjectException e) {
      log.warn("Parity did not add up: {}", e.getMessage());
    } finally {
      rebuilds.release();
    }
  }
}
