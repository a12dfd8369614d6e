package org.deskfarm.lab.sim.trial;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.jspecify.annotations.Nullable;

/** Stores one object wherever the leader says, after {@code Replicator}. */
final class Writer {
  private final Station station;
  private final ObjectRef object;
  private final Place wish;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Set<String> failed = new TreeSet<>();

  /** A peer keeps the first copy in its {@code local} store. */
  Writer(Station station, @Nullable ModelStorage local, ObjectRef object, Place wish) {
    this.station = station;
    this.object = object;
    this.wish = wish;
    if (local != null) {
      record(station.name(), writeTo(local));
    }
  }

  void store(Consumer<StoredObject> stored, Runnable refused) {
    int failures = failed.size();
    var place =
        wish.toBuilder()
            .setCount(1)
            .setSize(object.getSize())
            .addAllHolders(copies.keySet())
            .addAllAvoid(failed);
    Runnable sent =
        () -> {
          if (failed.size() > failures) {
            store(stored, refused);
          } else {
            stored.accept(
                StoredObject.newBuilder().setObject(object).addAllCopies(copies.values()).build());
          }
        };
    station.ask(
        Request.newBuilder().setStore(StoreRequest.newBuilder().setPlace(place)),
        reply ->
            Station.together(
                reply.getStore().getPlacements().getPlacements(0).getTargetsList(),
                this::send,
                sent),
        refused);
  }

  private void send(Contact target, Runnable done) {
    station.stream(
        target,
        object.getSize(),
        this::writeTo,
        copy -> {
          record(target.getName(), copy);
          done.run();
        });
  }

  private Optional<Copy> writeTo(ModelStorage storage) {
    return storage.write(object, Contents.bytes(object.getId()));
  }

  private void record(String peer, Optional<Copy> outcome) {
    outcome.ifPresentOrElse(copy -> copies.put(peer, copy), () -> failed.add(peer));
  }
}
