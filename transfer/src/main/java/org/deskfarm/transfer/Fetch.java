package org.deskfarm.transfer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.ReadPlan;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.net.BulkStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out a {@link ReadPlan}, on a thread for each holder. */
final class Fetch<T> {
  private static final Logger log = LoggerFactory.getLogger(Fetch.class);

  private static final int MOST_PER_LOCATE = 10_000;

  private final Holders holders;
  private final Requests requests;

  private final Map<Long, List<ObjectSlice>> wanted = new LinkedHashMap<>();
  private final Destination<T> destination;
  private final LongConsumer progress;
  private final Semaphore streams = new Semaphore(ReadPlan.MOST_READS_AT_ONCE);
  private final Semaphore rebuilds = new Semaphore(ReadPlan.MOST_REBUILDS_AT_ONCE);
  private final Map<ObjectSlice, T> found = new ConcurrentHashMap<>();
  private final ReadPlan plan;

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
    plan = new ReadPlan(holders.chooser(), wanted.keySet());
  }

  Fetched<T> run(Locations known) throws IOException, InterruptedException {
    for (long id : wanted.keySet()) {
      Map<ObjectSlice, T> local = destination.local(id, piecesOf(id));
      if (!local.isEmpty()) {
        arrived(id, local);
      }
    }
    for (Location location : known.getLocationsList()) {
      long id = location.getObject().getId();
      if (!location.getNearestFolder().isEmpty() && !found.keySet().containsAll(piecesOf(id))) {
        readFromFile(id, new File(location.getNearestFolder(), ObjectIds.name(id)));
      }
    }
    use(known);
    for (Locate question; (question = plan.nextQuestion()) != null; ) {
      use(locate(requests, question.getObjectsList(), question.getAvoidList()));
    }
    return new Fetched<>(found, plan.missing());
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

  private void use(Locations locations) throws IOException, InterruptedException {
    Parallel.forEach(plan.reads(locations), this::read);
    Parallel.forEach(plan.rebuilds(), each -> rebuild(each.getObject(), each.getRecipe()));
  }

  private void read(ReadPlan.Share share) throws IOException, InterruptedException {
    streams.acquire();
    try {
      if (plan.isWorthReading(share)) {
        readFromHolder(share);
      }
    } finally {
      streams.release();
    }
    Parallel.forEach(plan.after(share), this::read);
  }

  private void readFromHolder(ReadPlan.Share share) throws IOException {
    Map<Long, List<ObjectSlice>> pieces = new LinkedHashMap<>();
    share.objects().forEach(id -> pieces.put(id, piecesOf(id)));
    try {
      new HolderRead<>(holders, share.holder(), destination, progress)
          .run(pieces, share.hasty(), this::arrived);
      plan.answered(share);
    } catch (BulkStream.Broken e) {
      log.debug("A read falls over: {}", e.getMessage());
      plan.broke(share);
    } catch (DamagedObjectException e) {
      plan.lacks(share, e.object());
      holders.reportDamage(share.holder(), e);
    }
  }

  /** A neighbour on this machine is one more source, with no connection between. */
  private void readFromFile(long id, File copy) {
    if (!copy.isFile()) {
      return;
    }
    try (FileChannel file = FileChannel.open(copy.toPath())) {
      ObjectIndex index = ObjectIndex.read(id, ByteSource.of(file), file.size());
      Map<ObjectSlice, T> pieces =
          new LinkedHashMap<>(destination.shared(index, copy.toPath(), piecesOf(id)));
      for (ObjectSlice piece : piecesOf(id)) {
        long length = index.length(piece.first(), piece.count());
        Bytes bytes =
            Bytes.of(file.position(index.position(piece.first())), length)
                .checkedBy(ObjectVerifier.ofSections(id, piece.first(), piece.count()))
                .countedBy(progress);
        if (pieces.containsKey(piece)) {
          bytes.writeTo(_ -> {});
        } else {
          pieces.put(piece, destination.receive(piece, length, bytes));
        }
      }
      arrived(id, pieces);
    } catch (IOException e) {
      // Its holder is asked next, and so hears of any damage.
      log.debug("A read falls over: {}", e.getMessage());
    }
  }

  private void arrived(long id, Map<ObjectSlice, T> pieces) {
    found.putAll(pieces);
    plan.arrived(id);
  }

  private List<ObjectSlice> piecesOf(long id) {
    return wanted.getOrDefault(id, List.of());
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
    long begunAt = System.nanoTime();
    try {
      arrived(
          id,
          Holders.sum(
              recipe,
              terms ->
                  new ResumedSum(holders, requests, plan.resumption(id, terms), object.getSize()),
              receiver));
    } catch (Sum.TermFailed e) {
      plan.termFailed(recipe, e.failure());
    } catch (DamagedObjectException e) {
      log.warn("Parity did not add up: {}", e.getMessage());
    } finally {
      rebuilds.release();
      log.debug(
          "A rebuild with {} spares ended after {} ms, {}",
          recipe.getSparesCount(),
          NANOSECONDS.toMillis(System.nanoTime() - begunAt),
          found.keySet().containsAll(piecesOf(id)) ? "whole" : "in vain");
    }
  }
}
