package org.deskfarm.lab.pc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.transfer.KeptLists;
import org.deskfarm.core.transfer.RenewalQueue;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.TagOrder;

/** A modelled peer's part in the store, after {@code PeerStorage}. */
public class ModelStorage extends DiskOrders {
  private static final long SCRUB_MILLIS = 10_000;
  private static final long TAG_SYNC_MILLIS = 2;

  /** As in {@code OrderExecutor}. */
  private static final int MOST_ACQUIRED_AT_ONCE = 4;

  final Copy identity;

  private final ModelPc pc;
  private final Station station;
  private final World.Observer observer;
  private final Turns turns = new Turns(MOST_ACQUIRED_AT_ONCE);
  private final Set<ModelAcquisition> acquisitions = new LinkedHashSet<>();

  private final RenewalQueue renewals = new RenewalQueue();

  /** Sessions are numbered from 1, and each ends before the next opens. */
  private long lastEndedSession;

  private long sessionOfOrders;

  public ModelStorage(ModelPc pc, Station station) {
    super(pc.disk);
    this.pc = pc;
    this.station = station;
    observer = station.world.observer();
    identity = Copy.newBuilder().setPeer(pc.name()).setDisk(disk.id).build();
    station.loop.after(SCRUB_MILLIS, this::scrub);
  }

  @Override
  public final void officeHas(int peers) {
    station.chooser.officeHas(peers);
  }

  @Override
  public final void avoid(String peer) {
    station.avoid(peer);
  }

  /**
   * Drops the orders that have not begun, but for renewals. Copies that are on their way still
   * arrive.
   */
  @Override
  public final void sessionEnded() {
    lastEndedSession++;
    turns.dropWaiting();
    acquisitions.removeIf(each -> !each.begun());
  }

  @Override
  protected final void tell(StoreEvent.Builder event) {
    pc.tell(event.build());
  }

  @Override
  protected final void use(DepotList depots) {
    station.chooser.shelves.use(depots);
  }

  @Override
  protected final void acquire(Acquire order) {
    observer.acquiring(order);
    if (order.getCopiesLeft() > 0) {
      renewals.add(order);
      renewMore();
      return;
    }
    var acquisition = new ModelAcquisition(station, this, order);
    acquisitions.add(acquisition);
    turns.take(
        acquisition::run,
        () -> {
          acquisitions.remove(acquisition);
          announce(order.getObject().getId());
        });
  }

  private void renewMore() {
    for (Acquire order : renewals.takeDue()) {
      var acquisition = new ModelAcquisition(station, this, order);
      acquisitions.add(acquisition);
      acquisition.run(
          () -> {
            acquisitions.remove(acquisition);
            renewals.ended(order.getObject().getId());
            announce(order.getObject().getId());
            station.loop.execute(this::renewMore);
          });
    }
  }

  @Override
  protected final void delete(List<Long> objects) {
    for (long object : objects) {
      if (sessionOfOrders <= lastEndedSession) {
        observer.obeyedAnEndedSession(object, pc.name());
      }
      acquisitions.forEach(each -> each.cancelIfOf(object));
      if (renewals.cancel(object)) {
        announce(object);
      }
      if (disk.holds(object)) {
        disk.deleteUnsynced(object, station.world.timeline().millis());
        observer.deleted(object, pc.name());
      }
    }
  }

  /** An order that a crash overtakes is lost. */
  @Override
  protected final void obey(TagOrder order) {
    station.loop.after(
        TAG_SYNC_MILLIS,
        () -> {
          super.obey(order);
          if (!disk.failsTags) {
            order
                .getKeep()
                .getTagsList()
                .forEach(tag -> observer.tagged(tag.getObject(), pc.name()));
          }
        });
  }

  @Override
  protected final void verify(long object) {
    super.verify(object);
    if (disk.holds(object)) {
      observer.vouchedFor(object);
    }
  }

  public final KeptLists lists() {
    return station.chooser.lists;
  }

  /** Sees each message just before the node does. */
  final Network.Receiver doorman() {
    return new Network.Receiver() {
      @Override
      public void receive(Link from, Message message) {
        sessionOfOrders = message.getOrders().getSession();
      }

      @Override
      public void broken(Link link) {}
    };
  }

  private void scrub() {
    disk.rotten().forEach(this::read);
    station.loop.after(SCRUB_MILLIS, this::scrub);
  }
}
