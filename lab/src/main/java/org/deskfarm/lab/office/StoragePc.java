package org.deskfarm.lab.office;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;

/** A modelled PC: a list of objects for a disk, and a session in which it obeys the store. */
final class StoragePc implements Link {
  final int number;
  final int floor;
  final int switchNumber;

  private final StorageOffice office;
  private final Identity identity;
  private final Long2LongMap sizes = new Long2LongOpenHashMap();
  private final long diskBytes;
  private PeerInfo info;
  private long usedBytes;
  private long digest;
  private int reasonsToBeAway = 1;
  private long session;
  private long reports;

  StoragePc(StorageOffice office, Hardware hardware, int number) {
    this.office = office;
    this.number = number;
    diskBytes = hardware.diskBytes();
    floor = Hardware.floorOf(number);
    switchNumber = Hardware.switchOf(number);
    identity = new Identity(Identity.Role.PEER, Integer.toString(number));
    info = hardware.describe(number);
  }

  static String floorName(int floor) {
    return floor == 0 ? "lower" : "upper";
  }

  boolean present() {
    return reasonsToBeAway == 0;
  }

  /** Changes whenever it leaves or returns. */
  long session() {
    return session;
  }

  long usedBytes() {
    return usedBytes;
  }

  boolean holds(long object) {
    return sizes.containsKey(object);
  }

  LongSet objects() {
    return sizes.keySet();
  }

  Copy copy() {
    return Copy.newBuilder().setPeer(identity.name()).setDisk(info.getDisk()).build();
  }

  void arrive() {
    if (--reasonsToBeAway == 0) {
      session++;
      reports = 0;
      office.present++;
      office.noteChange(this);
      var hello = Hello.newBuilder().setSession(session).setInfo(info).setReport(nextReport());
      office.coordinator.roster.hello(this, hello.build());
    }
  }

  void leaveFor(long millis) {
    leave();
    office.timeline.after(millis, this::arrive);
  }

  void leave() {
    if (reasonsToBeAway++ == 0) {
      session++;
      office.present--;
      office.noteChange(this);
      office.coordinator.roster.broken(this);
    }
  }

  void loseDisk(long millisUntilReplaced) {
    leaveFor(millisUntilReplaced);
    for (long object : sizes.keySet().toLongArray()) {
      erase(object);
    }
    info = info.toBuilder().setDisk(info.getDisk() + 1).build();
  }

  /** False if there is no room. */
  boolean write(ObjectRef object) {
    if (!holds(object.getId()) && usedBytes + object.getSize() <= diskBytes) {
      sizes.put(object.getId(), object.getSize());
      usedBytes += object.getSize();
      digest += ObjectIds.hash(object.getId());
      office.copies.addTo(object.getId(), 1);
    }
    return holds(object.getId());
  }

  /** Stores an object that was copied or rebuilt here, and tells the leader. */
  void keep(ObjectRef object) {
    var event = StoreEvent.newBuilder();
    report(write(object) ? event.setAcquired(object) : event.setAcquireFailed(object.getId()));
  }

  /** Heartbeats are sent only when the disk has changed. */
  void beat() {
    office.coordinator.roster.report(this, nextReport().build());
  }

  @Override
  public Identity remote() {
    return identity;
  }

  @Override
  public void send(Message message) {
    if (message.getOrders().getStoreCount() > 0) {
      inThisSession(0, () -> message.getOrders().getStoreList().forEach(this::obey));
    }
  }

  private void obey(StoreOrder order) {
    switch (order.getKindCase()) {
      case LIST_INVENTORY -> {
        var inventory = Inventory.newBuilder().addAllObjects(sizes.keySet());
        report(StoreEvent.newBuilder().setInventory(inventory));
      }
      case DELETE -> {
        order.getDelete().getObjectsList().forEach(this::erase);
        beat();
      }
      case VERIFY -> report(StoreEvent.newBuilder().setSound(order.getVerify()));
      case ACQUIRE -> acquire(order.getAcquire());
      case CHECK_SEAL -> {}
      case TAGS -> throw new IllegalArgumentException("it never offered to keep tags");
      case KIND_NOT_SET -> throw new IllegalArgumentException("an empty order");
    }
  }

  private void acquire(Acquire order) {
    ObjectRef object = order.getObject();
    List<StoragePc> sources = new ArrayList<>();
    if (order.hasRecipe()) {
      sources.addAll(office.sources(order.getRecipe()));
    } else {
      sources.add(office.holder(order.getSources(0).getName(), object.getId()));
    }
    long paced = object.getSize() * 1_000 / order.getBytesPerSecond();
    boolean summed = order.getDeliveriesCount() == 0;
    long millis = Math.max(paced, office.cabling.carry(sources, this, object.getSize(), summed));
    for (Delivery delivery : order.getDeliveriesList()) {
      StoragePc target = office.desk(delivery.getTarget().getName());
      millis =
          Math.max(millis, office.cabling.carry(List.of(this), target, object.getSize(), true));
    }
    office.coordinator.ticker.ordered(sources.stream().anyMatch(source -> source.floor != floor));
    office.count(
        order.getParity(), (sources.size() + order.getDeliveriesCount()) * object.getSize());
    inThisSession(
        millis,
        () -> {
          order.getDeliveriesList().forEach(delivery -> deliver(delivery, object));
          keep(object);
        });
  }

  private void deliver(Delivery delivery, ObjectRef like) {
    StoragePc target = office.desk(delivery.getTarget().getName());
    if (target.present()) {
      target.keep(like.toBuilder().setId(delivery.getObject()).build());
    }
  }

  private void erase(long object) {
    if (holds(object)) {
      usedBytes -= sizes.remove(object);
      digest -= ObjectIds.hash(object);
      if (office.copies.addTo(object, -1) == 1) {
        office.copies.remove(object);
      }
    }
  }

  private void inThisSession(long delayMillis, Runnable action) {
    long current = session;
    office.timeline.after(
        delayMillis,
        () -> {
          if (session == current) {
            action.run();
          }
        });
  }

  private void report(StoreEvent.Builder event) {
    office.coordinator.roster.report(this, nextReport().addStore(event).build());
  }

  private Report.Builder nextReport() {
    var disk =
        DiskState.newBuilder()
            .setInventoryDigest(digest)
            .setUsedBytes(usedBytes)
            .setFreeBytes(diskBytes - usedBytes);
    return Report.newBuilder().setSession(session).setNumber(reports++).setDisk(disk);
  }
}
