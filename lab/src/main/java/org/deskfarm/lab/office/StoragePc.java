package org.deskfarm.lab.office;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.WakeCall;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.pc.DiskOrders;
import org.deskfarm.lab.pc.ObjectDisk;

/**
 * A PC as a hundred days can afford it: a modelled disk, and a session in which it obeys the store,
 * with no heartbeats, tags or tasks.
 */
final class StoragePc extends DiskOrders implements Link {
  /** How long a PC that was woken stays on once it is not needed. */
  static final long LINGERING_MILLIS = 5 * Clock.MINUTE;

  final int number;
  final int site;
  final int floor;
  final int zone;
  final int switchNumber;

  private final StorageOffice office;
  private final Identity identity;
  private boolean hearsCalls;
  private PeerInfo info;
  private int reasonsToBeAway = 1;
  private int nightsOff;
  private int calls;
  private boolean woken;
  private boolean present;
  private boolean couldBeWoken;
  private long keptAwakeAt;
  private long session;
  private long reports;

  StoragePc(StorageOffice office, Hardware hardware, int number) {
    super(
        new ObjectDisk(
            0, hardware.stores(number) ? hardware.diskBytes() : 0, ObjectDisk.Detail.SIZES));
    this.office = office;
    this.number = number;
    floor = hardware.floorOf(number);
    site = hardware.premises().siteOf(floor);
    zone = hardware.premises().zoneOf(floor);
    switchNumber = hardware.switchOf(number);
    identity = new Identity(Identity.Role.PEER, Integer.toString(number));
    info = hardware.describe(number);
    hearsCalls = hardware.canBeWoken(number);
  }

  boolean present() {
    return present;
  }

  /** Changes whenever it leaves or returns. */
  long session() {
    return session;
  }

  long usedBytes() {
    return disk.usedBytes();
  }

  boolean holds(long object) {
    return disk.holds(object);
  }

  List<Long> objects() {
    return disk.objects();
  }

  Copy copy() {
    return Copy.newBuilder().setPeer(identity.name()).setDisk(info.getDisk()).build();
  }

  void arrive() {
    if (--reasonsToBeAway == 0) {
      office.noteChange(this, Trace.Event.JOIN);
    }
    settle();
  }

  /** Unlike other absences, this one ends for as long as a job has the PC woken. */
  void goOffFor(long millis, Trace.Event how) {
    nightsOff++;
    leave(how);
    office.timeline.after(
        millis,
        () -> {
          nightsOff--;
          arrive();
        });
  }

  /** Repeats a change that a PC of another office has been through. */
  void undergo(Trace.Event event) {
    if (event.bringsBack()) {
      arrive();
    } else {
      leave(event);
    }
    if (event == Trace.Event.WIPE) {
      replaceDisk();
    }
  }

  /** The same, for being off and within call. */
  void doze(boolean dozes) {
    hearsCalls = dozes;
    nightsOff = 1;
    settle();
  }

  boolean couldBeWoken() {
    return couldBeWoken;
  }

  void beWoken(boolean value) {
    woken = value;
    settle();
  }

  /** A PC that has been woken stays on while it serves or takes copies. */
  private void stayAwake() {
    long now = office.timeline.millis();
    if (present && now - keptAwakeAt >= Clock.MINUTE) {
      keptAwakeAt = now;
      answerCall();
    }
  }

  private void answerCall() {
    if (couldBeWoken) {
      calls++;
      settle();
      office.timeline.after(
          LINGERING_MILLIS,
          () -> {
            calls--;
            settle();
          });
    }
  }

  private void settle() {
    boolean canBeWoken = hearsCalls && nightsOff > 0 && reasonsToBeAway == nightsOff;
    if (canBeWoken != couldBeWoken) {
      couldBeWoken = canBeWoken;
      office.dozes.add(new Evening.Change(office.timeline.millis(), number, canBeWoken));
    }
    if (present != (reasonsToBeAway == 0 || ((woken || calls > 0) && canBeWoken))) {
      present = !present;
      session++;
      office.present += present ? 1 : -1;
      if (!office.joinsLeader) {
        return;
      }
      if (present) {
        reports = 0;
        var hello = Hello.newBuilder().setSession(session).setInfo(info).setReport(nextReport());
        office.coordinator.roster.hello(this, hello.build());
      } else {
        office.coordinator.roster.broken(this);
      }
    }
  }

  void leaveFor(long millis, Trace.Event how) {
    leave(how);
    office.timeline.after(millis, this::arrive);
  }

  void leave(Trace.Event how) {
    if (reasonsToBeAway++ == 0) {
      office.noteChange(this, how);
    }
    settle();
  }

  void loseDisk(long millisUntilReplaced) {
    leaveFor(millisUntilReplaced, Trace.Event.WIPE);
    replaceDisk();
  }

  private void replaceDisk() {
    disk.objects().forEach(this::erase);
    info = info.toBuilder().setDisk(info.getDisk() + 1).build();
  }

  /** False if there is no room. */
  boolean store(ObjectRef object) {
    if (!holds(object.getId()) && write(object)) {
      office.copies.addTo(object.getId(), 1);
    }
    return holds(object.getId());
  }

  /** Stores an object that was copied or rebuilt here, and tells the leader. */
  void keep(ObjectRef object) {
    store(object);
    announce(object.getId());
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
    for (WakeCall call : message.getOrders().getWakesList()) {
      office.timeline.after(Clock.MINUTE, office.desk(call.getPeer().getName())::answerCall);
    }
    if (message.getOrders().getStoreCount() > 0) {
      inThisSession(0, () -> message.getOrders().getStoreList().forEach(this::execute));
    }
  }

  @Override
  protected void delete(List<Long> objects) {
    objects.forEach(this::erase);
    beat();
  }

  @Override
  protected void tell(StoreEvent.Builder event) {
    office.coordinator.roster.report(this, nextReport().addStore(event).build());
  }

  @Override
  protected void acquire(Acquire order) {
    ObjectRef object = order.getObject();
    List<StoragePc> sources = new ArrayList<>();
    if (order.hasRecipe()) {
      sources.addAll(office.sources(order.getRecipe()));
    } else {
      sources.add(office.holder(order.getSources(0).getName(), object.getId()));
    }
    stayAwake();
    sources.forEach(StoragePc::stayAwake);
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
    if (disk.remove(object) != null && office.copies.addTo(object, -1) == 1) {
      office.copies.remove(object);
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

  private Report.Builder nextReport() {
    return Report.newBuilder().setSession(session).setNumber(reports++).setDisk(state());
  }
}
