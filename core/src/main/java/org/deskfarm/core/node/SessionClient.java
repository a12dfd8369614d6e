package org.deskfarm.core.node;

import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.client.Heirs;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Dial;
import org.deskfarm.format.wire.Dismissal;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Orders;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.WakeCall;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer's end of its session with the leader. Whatever is lost, the cure is the same: drop the
 * session and open another, which starts from the whole truth. Silence alone ends no session, since
 * a leader that is only slow would be sunk by everyone starting afresh.
 */
public final class SessionClient implements Network.Receiver {
  private static final Logger log = LoggerFactory.getLogger(SessionClient.class);

  private static final long WELCOME_MILLIS = 1_000;
  private static final long REFUSED_MILLIS = 1_000;
  private static final long WANTED_MILLIS = 15_000;

  private final Loop loop;
  private final Network network;
  private final Directory directory;
  private final DiskAgreement diskAgreement = new DiskAgreement();
  private final Storage storage;
  final TaskSlots taskSlots;
  private final long boot;

  private PeerInfo self;
  private Runnable welcomed = () -> {};
  private Consumer<WakeCall> alarm = _ -> {};
  private long policyVersion;
  private Node.PolicyListener policyListener = (_, _) -> {};
  private @Nullable Link link;
  private Report.Builder report = Report.newBuilder();
  private long session;
  private long nextReport;
  private long nextOrders;
  private long openedAt = Long.MIN_VALUE / 2;
  private long heardAt;
  private long sentAt;
  private long beatSpacingMillis;
  private long trunkReportedAt;
  private long refusedUntil = Long.MIN_VALUE;
  private String refusal = "";
  private long openAt = Long.MIN_VALUE;
  private long wantedAt = Long.MIN_VALUE / 2;
  private boolean overdue;
  private boolean flushDue;
  private boolean gone;

  /** Each new session tells of it again, until the PC is in quarantine. */
  private boolean stuckBit;

  public SessionClient(
      Loop loop, Network network, Directory directory, PeerInfo self, Storage storage, Work work) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;

    this.self = self;
    this.storage = storage;
    taskSlots =
        new TaskSlots(
            self.getSlots(), TaskMemory.allowance(self), loop::now, work, this::flushSoon);
    boot = loop.random().nextLong();
  }

  public void start() {
    directory.onLeader(this::leaderIs);
    tick();
  }

  void wakeOthersWith(Consumer<WakeCall> alarm) {
    this.alarm = alarm;
  }

  void followPolicy(long version, Node.PolicyListener listener) {
    policyVersion = version;
    policyListener = listener;
  }

  /** The next session starts from the whole truth, so the leader needs no other word of it. */
  void resetSlots(int slots, long memoryBytes) {
    self = self.toBuilder().setSlots(slots).setTaskMemoryBytes(memoryBytes).build();
    taskSlots.reset(slots, memoryBytes);
    open();
  }

  void onWelcome(Runnable listener) {
    welcomed = listener;
  }

  void offerReleases(List<String> installed) {
    if (!installed.equals(self.getInstalledReleasesList())) {
      self = self.toBuilder().clearInstalledReleases().addAllInstalledReleases(installed).build();
      open();
    }
  }

  /** Without a session the event is dropped: the next one reconciles the disk anyway. */
  public void tell(StoreEvent event) {
    diskAgreement.told(event, nextReport);
    if (link != null) {
      report.addStore(event);
      flushSoon();
    }
  }

  void reportStuckBit() {
    stuckBit = true;
    report.setStuckBit(true);
    flushSoon();
  }

  boolean busy() {
    return taskSlots.busy();
  }

  /** Whether the leader has just asked this PC to stay awake, or to take a copy. */
  boolean wanted() {
    return loop.now() - wantedAt < WANTED_MILLIS;
  }

  /** Gives notice, and opens no more sessions. */
  public void leave() {
    gone = true;
    report.setLeaving(true);
    flush();
    close();
  }

  @Override
  public void receive(Link from, Message message) {
    if (link == null || !from.remote().equals(link.remote())) {
      return;
    }
    Orders orders = message.getOrders();
    Dismissal dismissal = message.getDismissal();
    if (message.hasOrders() && current(orders.getBoot(), orders.getSession())) {
      obey(orders);
    } else if (message.hasDismissal() && current(dismissal.getBoot(), dismissal.getSession())) {
      dismissed(dismissal.getReason());
      if (dismissal.hasSendOut()) {
        storage.sendOut(dismissal.getSendOut());
      }
    }
  }

  @Override
  public void broken(Link broken) {
    if (broken.equals(link)) {
      close();
    }
  }

  private boolean current(long ofBoot, long ofSession) {
    return ofBoot == boot && ofSession == session;
  }

  private void obey(Orders orders) {
    if (orders.getNumber() > nextOrders) {
      open();
    } else if (orders.getNumber() == nextOrders) {
      stuckBit &= !orders.getQuarantined();
      storage.noteQuarantine(orders.getQuarantined() ? orders.getSeen().getEpoch() : 0);
      if (nextOrders++ == 0) {
        log.debug("The leader has welcomed this peer after {} ms", loop.now() - openedAt);
        welcomed.run();
      }
      heardAt = loop.now();
      beatSpacingMillis = orders.getBeatSpacingMillis();
      diskAgreement.heard(orders, heardAt);
      taskSlots.heardLeader();
      if (orders.hasPolicy()) {
        policyVersion = orders.getPolicy().getVersion();
        policyListener.hear(orders.getPolicy(), orders.getNumber() == 0);
      }
      boolean wasBusy = taskSlots.busy();
      if (orders.getTrunksCount() > 0) {
        storage.limitTrunks(orders.getTrunksList());
      }
      orders.getSilentList().forEach(storage::avoid);
      orders.getDialsList().forEach(this::dial);
      orders.getWakesList().forEach(this::wake);
      if (orders.getStoreList().stream().anyMatch(StoreOrder::hasAcquire)) {
        wantedAt = loop.now();
      }
      orders.getStoreList().forEach(storage::execute);
      orders.getJobsList().forEach(taskSlots::obey);
      if (taskSlots.busy() != wasBusy) {
        flushSoon();
      }
    }
  }

  private void wake(WakeCall call) {
    if (call.getPeer().getName().equals(self.getContact().getName())) {
      wantedAt = loop.now();
    } else {
      alarm.accept(call);
    }
  }

  private void dial(Dial dial) {
    long askedIn = session;
    network.probe(
        dial.getPeer(),
        answered -> {
          if (link != null && session == askedIn) {
            report
                .addDialledBuilder()
                .setCheck(dial.getCheck())
                .setPeer(dial.getPeer().getName())
                .setAnswered(answered);
            flushSoon();
          }
        });
  }

  private void dismissed(String reason) {
    close();
    if (!reason.isEmpty()) {
      refusedUntil = loop.now() + REFUSED_MILLIS;
      if (!reason.equals(refusal)) {
        log.warn("The leader refuses this peer: {}", reason);
      }
      refusal = reason;
    } else if (loop.now() - openedAt >= Timing.BUSY_BEAT_MILLIS) {
      open();
    }
  }

  /**
   * A session that the same leader has had time to see is kept: if it is over, the leader will say
   * so.
   */
  private void leaderIs(Contact leader) {
    boolean same = link != null && link.remote().name().equals(leader.getName());
    if (same && network.to(leader).equals(link) && (nextOrders > 0 || overdue)) {
      flushSoon();
    } else {
      if (link != null && !same) {
        // It neither ended the session nor closed the connection, so it is probably asleep.
        storage.avoid(link.remote().name());
      }
      if (Heirs.count(directory.size()) > 0
          && leader.getHost().equals(self.getContact().getHost())
          && !same) {
        // Its machine is to be spared, and it needs the cores most before it can say so.
        taskSlots.dropLeases();
      }
      long turn = directory.heirs.turnMillis(leader, same);
      openAt = loop.now() + turn;
      close();
      loop.after(turn, this::openIfClosed);
    }
  }

  private void openIfClosed() {
    if (link == null) {
      open();
    }
  }

  private void tick() {
    long now = loop.now();
    storage.officeHas(directory.size());
    directory.heirs.tick();
    taskSlots.meter.tick();
    taskSlots.stopLicensedIfCutOff();
    if (taskSlots.busy()) {
      storage.tasksAreRunning();
    }
    long usual = taskSlots.busy() ? busyBeatMillis() : Timing.idleBeatMillis(directory.size());
    long beat = Math.max(usual, beatSpacingMillis);
    if (link == null) {
      open();
    } else {
      if (now - sentAt > beat - Timing.BUSY_BEAT_MILLIS) {
        flush();
      }
      if (leaderIsOverdue(now, beat)) {
        // Its orders may be among the actions that this tick has overtaken.
        loop.execute(() -> suspectIfOverdue(now, beat));
      }
    }
    if (!gone) {
      loop.punctually(Timing.BUSY_BEAT_MILLIS, this::tick);
    }
  }

  private boolean leaderIsOverdue(long asOf, long beat) {
    return asOf - heardAt > patienceMillis(beat) + directory.heirs.deferenceMillis();
  }

  private void suspectIfOverdue(long asOf, long beat) {
    if (link != null && leaderIsOverdue(asOf, beat)) {
      heardAt = loop.now();
      overdue = true;
      log.debug("The leader is overdue");
      directory.suspect();
      if (sentAt < asOf) {
        flush();
      }
    }
  }

  private long busyBeatMillis() {
    return Timing.busyBeatMillis(directory.size());
  }

  private long patienceMillis(long beat) {
    long rarest = Timing.leaderBeatMillis(directory.size());
    return nextOrders == 0
        ? Math.max(WELCOME_MILLIS, rarest)
        : Math.max(beat, rarest) + Timing.PATIENCE_MILLIS;
  }

  private void open() {
    close();
    Contact leader =
        gone || loop.now() < Math.max(refusedUntil, openAt) ? null : directory.leader();
    if (leader == null) {
      return;
    }
    session++;
    nextReport = 0;
    nextOrders = 0;
    overdue = false;
    openedAt = loop.now();
    heardAt = openedAt;
    taskSlots.describeAll(report.setStuckBit(stuckBit));
    var hello =
        Hello.newBuilder()
            .setBoot(boot)
            .setSession(session)
            .setInfo(self)
            .setPolicyVersion(policyVersion)
            .setSeen(directory.seen())
            .setReport(takeReport());
    diskAgreement.addTo(hello, loop.now());
    log.debug(
        "Greeting {}, with {} results and {} maps in hand",
        leader.getName(),
        hello.getReport().getDoneCount(),
        hello.getReport().getLeasedCount());
    link = network.to(leader);
    link.send(Message.newBuilder().setHello(hello).build());
  }

  private void close() {
    if (link != null) {
      link = null;
      report = Report.newBuilder();
      storage.sessionEnded();
    }
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.execute(
          () -> {
            flushDue = false;
            flush();
          });
    }
  }

  private void flush() {
    if (link != null) {
      taskSlots.describeChanges(report);
      link.send(Message.newBuilder().setReport(takeReport()).build());
    }
  }

  private Report takeReport() {
    // Reports that follow each other closely would give rates over too short a time.
    if (loop.now() - trunkReportedAt >= Timing.BUSY_BEAT_MILLIS / 2) {
      trunkReportedAt = loop.now();
      report.addAllTrunks(storage.takeTrunkUses());
    }
    Report taken =
        report
            .setBoot(boot)
            .setSession(session)
            .setNumber(nextReport++)
            .setDisk(storage.state())
            .setBusyBeatMillis(taskSlots.busy() ? (int) busyBeatMillis() : 0)
            .build();
    report = Report.newBuilder();
    sentAt = loop.now();
    return taken;
  }
}
