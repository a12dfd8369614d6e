package org.deskfarm.core.roster;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Dial;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Orders;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.WakeCall;
import org.jspecify.annotations.Nullable;

/**
 * One stay of a present peer, as the leader sees it. While it lasts, the peer gets orders, and the
 * leader gets reports, once each and in order. An order that is given after it ends goes nowhere.
 */
public final class Session {
  final Link link;
  final long boot;
  final long number;
  long nextReport;
  long heardAt;
  long dueAt;
  long sentAt;
  long beatMillis;
  long toldSpacingMillis;
  boolean busy;
  long busyAt = Long.MIN_VALUE;
  long nextSilentCallAt;
  long calledSilentAt = Long.MIN_VALUE / 2;
  DiskState disk;
  boolean diskTrusted;
  Departure departure = Departure.NOT_KNOWN;
  final Complaints.Standing complaints = new Complaints.Standing();
  final List<String> silentPeers = new ArrayList<>();

  private final PeerInfo info;
  private final String name;

  /** Interned, since it is compared for each holder of millions of chunks. */
  private final String floor;

  private final String site;

  private final SessionManager sessionManager;
  private final List<StoreOrder> storeOrders = new ArrayList<>();
  private final List<JobOrder> jobOrders = new ArrayList<>();
  private final List<Dial> dials = new ArrayList<>();
  private final List<WakeCall> wakes = new ArrayList<>();
  private boolean diskAgreed;
  private long loggedReports;
  private long nextOrders;
  private long policyVersion;
  private @Nullable Seating toldSeating;
  private List<TrunkAllowance> toldAllowances = List.of();

  Session(SessionManager sessionManager, Link link, Hello hello) {
    this.sessionManager = sessionManager;
    this.link = link;
    boot = hello.getBoot();
    number = hello.getSession();
    info = hello.getInfo();
    name = info.getContact().getName();
    floor = info.getContact().getFloor().intern();
    site = Floors.site(floor).intern();
    policyVersion = hello.getPolicyVersion();
    disk = hello.getReport().getDisk();
  }

  public String name() {
    return name;
  }

  /** The path of its floor, which no other site has. */
  public String floor() {
    return floor;
  }

  @SuppressWarnings("ReferenceEquality") // Both are interned.
  public boolean sharesFloorWith(Session other) {
    return floor == other.floor;
  }

  /** Empty in an office that names no sites. */
  public String site() {
    return site;
  }

  public PeerInfo info() {
    return info;
  }

  /** As {@link Link#expiryMillis}. */
  public long expiryMillis() {
    return link.expiryMillis();
  }

  /** Whether the last leader's check of its disk still holds, so that its copies count at once. */
  public boolean diskTrusted() {
    return diskTrusted;
  }

  /** The catalogue matches its disk. The peer hears with its next orders, for the next leader. */
  public void diskAgreed() {
    diskAgreed = true;
  }

  /** The log has all that it has reported of copies. */
  public void reportsLogged() {
    loggedReports = nextReport;
  }

  /** When it last had an attempt. */
  public long busyAt() {
    return busyAt;
  }

  /** When its last report came. */
  public long heardAt() {
    return heardAt;
  }

  /** As of the last report. */
  public DiskState disk() {
    return disk;
  }

  /**
   * Whether it is suspected of being asleep, hung or cut off, though it still counts as present.
   */
  public boolean quiet(long now) {
    return silent(now) || complaints.suspected(now);
  }

  /** Whether it has missed two heartbeats, or more in a large or busy office. */
  public boolean silent(long now) {
    return now - dueAt > sessionManager.silenceLimit.millis();
  }

  /** Long before it is silent. That is enough to prefer a peer that would do as well. */
  public boolean late(long now) {
    return overdueMillis(now) > 2 * Timing.BUSY_BEAT_MILLIS;
  }

  /** How late its next heartbeat is; negative if that isn't due yet. */
  public long overdueMillis(long now) {
    return now - dueAt;
  }

  /** How it ended. Not known if it lasts, or if the leader ended it for another to be opened. */
  public Departure departure() {
    return departure;
  }

  public void order(WakeCall call) {
    wakes.add(call);
    sessionManager.flushSoon(this);
  }

  void dial(Dial dial) {
    dials.add(dial);
    sessionManager.flushSoon(this);
  }

  public void order(StoreOrder order) {
    storeOrders.add(order);
    sessionManager.flushSoon(this);
  }

  public void order(JobOrder order) {
    jobOrders.add(order);
    if (order.hasStart()) {
      sessionManager.expectReport(this);
    }
    sessionManager.flushSoon(this);
  }

  /** For an order that can wait for another, or for the heartbeat. */
  public void orderWithNext(JobOrder order) {
    jobOrders.add(order);
  }

  /** Whether the next heartbeat would say more than that the leader lives. */
  boolean hasNews() {
    return !jobOrders.isEmpty()
        || !silentPeers.isEmpty()
        || toldSpacingMillis != sessionManager.spacing.millis()
        || policyVersion != sessionManager.policy.getVersion()
        || (busy && !allowances().equals(toldAllowances));
  }

  private List<TrunkAllowance> allowances() {
    return sessionManager.trunkAllowances.getOrDefault(floor, List.of());
  }

  void flush(Position position, Seating seating, long now) {
    toldSpacingMillis = sessionManager.spacing.millis();
    if (toldSpacingMillis > beatMillis) {
      beatMillis = toldSpacingMillis;
      dueAt = heardAt + beatMillis;
    }
    var orders =
        Orders.newBuilder()
            .setBoot(boot)
            .setSession(number)
            .setNumber(nextOrders++)
            .setSeen(position)
            .setBeatSpacingMillis(toldSpacingMillis)
            .setDiskAgreed(diskAgreed)
            .setLoggedReports(loggedReports)
            .addAllDials(dials)
            .addAllWakes(wakes)
            .addAllStore(storeOrders)
            .addAllJobs(jobOrders)
            .addAllSilent(silentPeers)
            .setQuarantined(info().getQuarantined());
    List<TrunkAllowance> allowances = allowances();
    if (!allowances.equals(toldAllowances)) {
      orders.addAllTrunks(allowances);
      toldAllowances = allowances;
    }
    if (!seating.equals(toldSeating)) {
      orders.setSeating(seating);
      toldSeating = seating;
    }
    if (policyVersion != sessionManager.policy.getVersion()) {
      orders.setPolicy(sessionManager.policy);
      policyVersion = sessionManager.policy.getVersion();
    }
    storeOrders.clear();
    jobOrders.clear();
    silentPeers.clear();
    dials.clear();
    wakes.clear();
    diskAgreed = false;
    sentAt = now;
    link.send(Message.newBuilder().setOrders(orders).build());
  }
}
