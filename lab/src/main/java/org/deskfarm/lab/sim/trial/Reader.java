package org.deskfarm.lab.sim.trial;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.deskfarm.format.parity.Galois;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Term;
import org.jspecify.annotations.Nullable;

/** One fetch, after {@code Fetch}: reads from holders, and rebuilds what none of them has. */
final class Reader {
  private final Station station;
  private final @Nullable ModelStorage local;
  private final Set<Long> missing = new LinkedHashSet<>();
  private final Set<String> failed = new TreeSet<>();
  private final Long2LongMap terms = new Long2LongOpenHashMap();
  private LongConsumer progress = _ -> {};

  /** A client has no {@code local} store. */
  Reader(Station station, @Nullable ModelStorage local) {
    this.station = station;
    this.local = local;
  }

  Reader reportingTo(LongConsumer progress) {
    this.progress = progress;
    return this;
  }

  /** {@code done} gets the objects that could not be had. */
  void fetch(Collection<Long> objects, Locations known, Consumer<Set<Long>> done) {
    missing.addAll(objects);
    missing.removeIf(id -> local != null && local.read(id).isPresent());
    use(
        known,
        () -> {
          failed.clear();
          locate(() -> done.accept(missing));
        });
  }

  void readAny(ObjectRef object, List<Contact> holders, Consumer<Optional<Long>> done) {
    if (holders.isEmpty()) {
      done.accept(Optional.empty());
      return;
    }
    station.stream(
        holders.getFirst(),
        object.getSize(),
        storage -> storage.read(object.getId()),
        bytes -> {
          if (bytes.isPresent()) {
            progress.accept(object.getSize());
            done.accept(bytes);
          } else {
            failed.add(holders.getFirst().getName());
            readAny(object, holders.subList(1, holders.size()), done);
          }
        });
  }

  /** Computes a recipe over GF(256), which must give the object's own bytes. */
  void sum(ObjectRef object, Recipe recipe, Consumer<Optional<Long>> done) {
    List<Integer> coefficients = recipe.getTermsList().stream().map(Term::getCoefficient).toList();
    var lacking = new AtomicInteger(recipe.getTermsCount());
    Station.together(
        recipe.getTermsList(),
        (term, added) ->
            readAny(
                term.getObject(),
                term.getHoldersList(),
                bytes -> {
                  if (bytes.isPresent()) {
                    terms.put(term.getObject().getId(), (long) bytes.get());
                    lacking.decrementAndGet();
                  }
                  added.run();
                }),
        () ->
            done.accept(
                lacking.get() > 0
                    ? Optional.empty()
                    : Optional.of(checked(object.getId(), sumAgain(recipe, coefficients)))));
  }

  /** Adds up the terms that {@link #sum} has read, with these coefficients. */
  long sumAgain(Recipe recipe, List<Integer> coefficients) {
    byte[] sum = new byte[Long.BYTES];
    for (int i = 0; i < coefficients.size(); i++) {
      long term = terms.get(recipe.getTerms(i).getObject().getId());
      byte[] block = ByteBuffer.allocate(Long.BYTES).putLong(term).array();
      Galois.multiplyAndAdd(coefficients.get(i), block, sum, Long.BYTES);
    }
    return ByteBuffer.wrap(sum).getLong();
  }

  private long checked(long object, long sum) {
    Office office = station.office;
    if (office.contents.precious(object)) {
      office.trace.note(station.name(), "rebuilds", TrialLog.object(object), "from parity");
      office.trace.require(sum == Contents.bytes(object), "parity rebuilt the wrong bytes");
    }
    return sum;
  }

  /** Asks again for as long as there are new failures to tell the leader about. */
  private void locate(Runnable done) {
    if (missing.isEmpty()) {
      done.run();
      return;
    }
    int avoided = failed.size();
    var locate = Locate.newBuilder().addAllObjects(missing).addAllAvoid(failed);
    station.ask(
        Request.newBuilder().setStore(StoreRequest.newBuilder().setLocate(locate)),
        reply ->
            use(
                reply.getStore().getLocations(),
                () -> {
                  if (failed.size() > avoided) {
                    locate(done);
                  } else {
                    done.run();
                  }
                }),
        done);
  }

  private void use(Locations locations, Runnable then) {
    Station.together(
        locations.getLocationsList().stream()
            .filter(location -> missing.contains(location.getObject().getId()))
            .toList(),
        (location, done) -> {
          ObjectRef object = location.getObject();
          Consumer<Optional<Long>> got =
              bytes -> {
                bytes.ifPresent(value -> arrived(object, value, location.hasRecipe()));
                done.run();
              };
          if (location.hasRecipe()) {
            sum(object, location.getRecipe(), got);
          } else {
            readAny(
                object, location.getPresentList().stream().map(locations::getPeers).toList(), got);
          }
        },
        then);
  }

  private void arrived(ObjectRef object, long bytes, boolean rebuilt) {
    missing.remove(object.getId());
    if (rebuilt && local != null && local.write(object, bytes).isPresent()) {
      local.announce(object.getId());
    }
  }
}
