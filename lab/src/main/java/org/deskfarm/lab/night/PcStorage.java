package org.deskfarm.lab.night;

import org.deskfarm.core.node.Storage;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TrunkUse;

/** Carries out the store's orders on a modelled PC, and reports its use of the trunk. */
final class PcStorage implements Storage {
  private final PeerProcess process;
  private final Site site;
  private final NightPc pc;

  // As of the last report.
  private long reportedAt;
  private double sent;
  private double received;
  private long heldMillis;

  PcStorage(PeerProcess process) {
    this.process = process;
    site = process.site;
    pc = process.pc;
    startMeasuring();
  }

  @Override
  public DiskState state() {
    return pc.state();
  }

  @Override
  public TrunkUse takeTrunkUse() {
    var use =
        TrunkUse.newBuilder()
            .setMillis((int) Math.max(1, process.loop.now() - reportedAt))
            .setSentBytes((long) (pc.allowance.carried - sent))
            .setReceivedBytes((long) (pc.imports.carried - received))
            .setHeldMillis((int) (pc.allowance.fullMillis - heldMillis))
            .setFarDelayMillis((int) roundTripMillis(1 - pc.floor))
            .setNearDelayMillis((int) roundTripMillis(pc.floor));
    startMeasuring();
    return use.getSentBytes() + use.getReceivedBytes() > 0
        ? use.build()
        : TrunkUse.getDefaultInstance();
  }

  @Override
  public void limitTrunk(long bytesPerSecond) {
    pc.allowance.capacity = bytesPerSecond == 0 ? NightPc.UNLIMITED : (double) bytesPerSecond;
  }

  @Override
  public void execute(StoreOrder order) {
    switch (order.getKindCase()) {
      case LIST_INVENTORY ->
          process.tell(
              StoreEvent.newBuilder()
                  .setInventory(Inventory.newBuilder().addAllObjects(pc.objects())));
      case DELETE -> order.getDelete().getObjectsList().forEach(pc::erase);
      case VERIFY -> process.tell(StoreEvent.newBuilder().setSound(order.getVerify()));
      case ACQUIRE -> acquire(order.getAcquire());
      case CHECK_SEAL -> {}
      case TAGS -> throw new IllegalArgumentException("it never offered to keep tags");
      case KIND_NOT_SET -> throw new IllegalArgumentException("an order of no kind");
    }
  }

  @Override
  public void avoid(String peer) {}

  @Override
  public void sessionEnded() {}

  private void acquire(Acquire order) {
    ObjectRef object = order.getObject();
    Runnable failed = () -> process.tell(StoreEvent.newBuilder().setAcquireFailed(object.getId()));
    var reading = new Reading(site, pc);
    if (!reading.copy(object, order.getSourcesList()) && !reading.rebuild(order.getRecipe())) {
      process.later(failed);
      return;
    }
    ResourceDemand demand = reading.demand.add(pc.disk, (double) object.getSize());
    for (Delivery delivery : order.getDeliveriesList()) {
      NightPc target = site.pc(delivery.getTarget());
      site.carry(demand, pc, target, (double) object.getSize());
      demand.add(target.disk, (double) object.getSize());
    }
    process.run(
        demand.lasting((double) object.getSize() / order.getBytesPerSecond()),
        () -> {
          for (Delivery delivery : order.getDeliveriesList()) {
            site.pc(delivery.getTarget())
                .acquire(object.toBuilder().setId(delivery.getObject()).build());
          }
          pc.acquire(object);
        },
        failed);
  }

  private long roundTripMillis(int toFloor) {
    return site.delayMillis(pc.portOut, pc.floor, toFloor)
        + site.delayMillis(pc.portIn, toFloor, pc.floor);
  }

  private void startMeasuring() {
    reportedAt = process.loop.now();
    sent = pc.allowance.carried;
    received = pc.imports.carried;
    heldMillis = pc.allowance.fullMillis;
  }
}
