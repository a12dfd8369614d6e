package org.deskfarm.lab.pc;

import java.util.List;
import java.util.Optional;
import org.deskfarm.core.node.Storage;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TagOrder;

/** Carries out the store's orders on an {@link ObjectDisk}, but for getting copies from others. */
public abstract class DiskOrders implements Storage {
  protected final ObjectDisk disk;

  protected DiskOrders(ObjectDisk disk) {
    this.disk = disk;
  }

  /** Passes it on to the leader. */
  protected abstract void tell(StoreEvent.Builder event);

  /** Only a peer that writes runs needs it. */
  protected void use(DepotList depots) {}

  /** Ends with {@link #announce}. */
  protected abstract void acquire(Acquire order);

  @Override
  public final DiskState state() {
    return disk.unlistable ? disk.state().toBuilder().setInventoryDigest(1).build() : disk.state();
  }

  @Override
  public final void execute(StoreOrder order) {
    switch (order.getKindCase()) {
      case LIST_INVENTORY -> {
        var inventory = Inventory.newBuilder().addAllObjects(disk.objects());
        if (!disk.unlistable) {
          tell(StoreEvent.newBuilder().setInventory(inventory));
        }
      }
      case DELETE -> {
        order.getDelete().getObjectsList().forEach(disk.tags::remove);
        delete(order.getDelete().getObjectsList());
      }
      case VERIFY -> verify(order.getVerify());
      case ACQUIRE -> acquire(order.getAcquire());
      case CHECK_SEAL -> read(order.getCheckSeal().getObject().getId());
      case DELETE_OLD_LOGS -> throw new IllegalArgumentException("this disk has reported none");
      case DEPOTS -> use(order.getDepots());
      case TAGS -> obey(order.getTags());
      case KIND_NOT_SET -> throw new IllegalArgumentException("an order of no kind");
    }
  }

  @Override
  public final void noteQuarantine(long epoch) {
    disk.quarantinedInEpoch = epoch;
  }

  @Override
  public void avoid(String peer) {}

  @Override
  public void sessionEnded() {}

  /** A rotten copy is found out when it is read, and taken out of service. */
  public final Optional<Long> read(long object) {
    ObjectDisk.Held copy = disk.find(object);
    if (copy != null && copy.rotten()) {
      disk.remove(object);
      tell(StoreEvent.newBuilder().setDamaged(object));
      return Optional.empty();
    }
    return Optional.ofNullable(copy).map(ObjectDisk.Held::bytes);
  }

  /** False if there is no room. */
  public final boolean write(ObjectRef object, long bytes) {
    if (read(object.getId()).isEmpty()) {
      if (disk.full || disk.refusesObjects || disk.freeBytes() < object.getSize()) {
        return false;
      }
      disk.add(new ObjectDisk.Held(object, bytes, false));
    }
    return true;
  }

  public final boolean write(ObjectRef object) {
    return write(object, ObjectDisk.usualBytes(object.getId()));
  }

  /** Tells the leader that a copy is here, or that it isn't. */
  public final void announce(long object) {
    ObjectDisk.Held copy = disk.find(object);
    var event = StoreEvent.newBuilder();
    tell(copy == null ? event.setAcquireFailed(object) : event.setAcquired(copy.object()));
  }

  protected void delete(List<Long> objects) {
    objects.forEach(disk::remove);
  }

  protected void obey(TagOrder order) {
    disk.tags
        .obey(order, disk.failsTags)
        .map(StoreEvent.newBuilder()::setTags)
        .ifPresent(this::tell);
  }

  protected void verify(long object) {
    var event = StoreEvent.newBuilder().setUnsound(object);
    read(object)
        .ifPresent(bytes -> event.setSound(object).setSize(disk.size(object)).setDigest(bytes));
    tell(event);
  }
}
