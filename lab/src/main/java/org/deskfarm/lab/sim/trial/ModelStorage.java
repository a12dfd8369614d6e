package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.node.Storage;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;

/** A peer's object store, after {@code PeerStorage}. */
final class ModelStorage implements Storage {
  private static final long SCRUB_MILLIS = 10_000;

  private final Station station;
  private final Copy identity;
  private final ObjectDisk disk;
  private final ModelTags tags;
  private final Consumer<StoreEvent> events;
  private final List<Acquisition> acquisitions = new ArrayList<>();

  /** Sessions are numbered from 1, and each ends before the next opens. */
  private long lastEndedSession;

  private long sessionOfOrders;

  ModelStorage(Station station, String name, ObjectDisk disk, Consumer<StoreEvent> events) {
    this.station = station;
    this.disk = disk;
    this.events = events;
    tags =
        new ModelTags(station.loop, disk, events, id -> station.office.contents.tagged(id, name));
    identity = Copy.newBuilder().setPeer(name).setDisk(disk.id).build();
    station.loop.after(SCRUB_MILLIS, this::scrub);
  }

  @Override
  public DiskState state() {
    return station.office.keepsTags
        ? disk.state()
        : disk.state().toBuilder().clearTagsDigest().build();
  }

  @Override
  public void execute(StoreOrder order) {
    switch (order.getKindCase()) {
      case LIST_INVENTORY -> {
        var inventory = Inventory.newBuilder().addAllObjects(disk.objects());
        events.accept(StoreEvent.newBuilder().setInventory(inventory).build());
      }
      case DELETE -> order.getDelete().getObjectsList().forEach(this::delete);
      case VERIFY -> verify(order.getVerify());
      case ACQUIRE -> new Acquisition(order.getAcquire()).start();
      case CHECK_SEAL -> read(order.getCheckSeal().getObject().getId());
      case TAGS -> tags.execute(order.getTags());
      case KIND_NOT_SET -> throw new IllegalArgumentException("an order of no kind");
    }
  }

  @Override
  public void noteQuarantine(long epoch) {
    disk.quarantinedInEpoch = epoch;
  }

  @Override
  public void avoid(String peer) {
    station.avoid(peer);
  }

  /** Every acquisition has begun, and those still arrive. */
  @Override
  public void sessionEnded() {
    lastEndedSession++;
  }

  /** Sees each message just before the node does. */
  Network.Receiver doorman() {
    return new Network.Receiver() {
      @Override
      public void receive(Link from, Message message) {
        sessionOfOrders = message.getOrders().getSession();
      }

      @Override
      public void broken(Link link) {}
    };
  }

  /** A rotten copy is found out when it is read, and taken out of service. */
  Optional<Long> read(long object) {
    ObjectDisk.Held copy = disk.find(object);
    if (copy != null && copy.rotten()) {
      disk.remove(object);
      events.accept(StoreEvent.newBuilder().setDamaged(object).build());
      return Optional.empty();
    }
    return Optional.ofNullable(copy).map(ObjectDisk.Held::bytes);
  }

  Optional<Copy> write(ObjectRef object, long bytes) {
    if (read(object.getId()).isEmpty()) {
      if (disk.full || disk.freeBytes() < object.getSize()) {
        return Optional.empty();
      }
      disk.add(new ObjectDisk.Held(object, bytes, false));
    }
    return Optional.of(identity);
  }

  /** Tells the leader that a copy is here, or that it isn't. */
  void announce(long object) {
    ObjectDisk.Held copy = disk.find(object);
    var event = StoreEvent.newBuilder();
    events.accept(
        (copy == null ? event.setAcquireFailed(object) : event.setAcquired(copy.object())).build());
  }

  private void verify(long object) {
    var event = StoreEvent.newBuilder().setUnsound(object);
    ObjectDisk.Held copy = disk.find(object);
    if (read(object).isPresent() && copy != null) {
      station.office.readings.vouchedFor(object);
      event.setSound(object).setSize(copy.object().getSize()).setDigest(copy.bytes());
    }
    events.accept(event.build());
  }

  private void delete(long object) {
    // It does harm only if the copy was counted again meanwhile, which is too rare to wait for.
    station.office.trace.require(
        sessionOfOrders > lastEndedSession,
        "promise 1:",
        station.name(),
        "obeyed an order from an ended session to delete",
        TrialLog.object(object));
    acquisitions.forEach(each -> each.wanted &= each.order.getObject().getId() != object);
    disk.tags.remove(object);
    if (disk.find(object) != null) {
      station.office.trace.note(station.name(), "deletes", TrialLog.object(object));
      disk.delete(object, station.office.now());
      station.office.fences.deleted(object, station.name());
      station.office.readings.deleted(object, station.name());
    }
  }

  private void scrub() {
    disk.objects().forEach(this::read);
    station.loop.after(SCRUB_MILLIS, this::scrub);
  }

  private final class Acquisition {
    final Acquire order;
    final Reader reader = new Reader(station, ModelStorage.this);
    boolean wanted = true;

    Acquisition(Acquire order) {
      this.order = order;
    }

    void start() {
      acquisitions.add(this);
      station.office.readings.building(order);
      reader.readAny(
          order.getObject(),
          order.getSourcesList(),
          copied -> {
            if (copied.isEmpty() && order.hasRecipe()) {
              reader.sum(order.getObject(), order.getRecipe(), this::pace);
            } else {
              pace(copied);
            }
          });
    }

    private void pace(Optional<Long> bytes) {
      long millis = 1_000 * order.getObject().getSize() / order.getBytesPerSecond();
      station.loop.after(bytes.isPresent() ? millis : 0, () -> finish(bytes));
    }

    private void finish(Optional<Long> bytes) {
      var object = order.getObject().toBuilder();
      if (order.getParity()) {
        object.setSize(ObjectWriter.paritySize(object.getSize()));
      }
      if (!wanted || bytes.isEmpty()) {
        acquisitions.remove(this);
        announce(object.getId());
        return;
      }
      Station.together(
          order.getDeliveriesList(),
          (delivery, done) ->
              deliver(delivery, object.clone().setId(delivery.getObject()).build(), done),
          () -> {
            if (wanted) {
              write(object.build(), bytes.get());
            }
            acquisitions.remove(this);
            announce(object.getId());
          });
    }

    private void deliver(Delivery delivery, ObjectRef object, Runnable done) {
      long sum = reader.sumAgain(order.getRecipe(), delivery.getCoefficientsList());
      station.stream(
          delivery.getTarget(),
          object.getSize(),
          storage -> {
            Optional<Copy> copy = storage.write(object, sum);
            copy.ifPresent(_ -> storage.announce(object.getId()));
            return copy;
          },
          _ -> done.run());
    }
  }
}
