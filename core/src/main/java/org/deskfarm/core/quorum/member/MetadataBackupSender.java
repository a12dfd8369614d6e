package org.deskfarm.core.quorum.member;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Kept;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/** One leader's care of the sealed copies: it chooses the keepers, and sends the log on to them. */
final class MetadataBackupSender {
  /** Records that nobody waits for are gathered for this long. */
  private static final long ROUND_MILLIS = 1_000;

  private static final long SPREAD_MILLIS = 5_000;
  private static final long SHUN_MILLIS = 30_000;

  /** Snapshots that are not urgent are spaced out so as to take about 2 MB/s. */
  private static final long BYTES_PER_MILLI = 2_000;

  /** The office takes no changes while its keepers are sent their last snapshot. */
  private static final long LAST_SNAPSHOT_MILLIS = 15_000;

  private static final long LOOK_MILLIS = 5;

  private final Loop loop;
  private final SeatPorts ports;
  private final RaftStateMachine machine;
  private final AgreedClock clock;
  private final MembershipManager membershipManager;
  private final Map<String, KeeperFeed> feeds = new LinkedHashMap<>();
  private final Map<String, Long> shunnedAt = new LinkedHashMap<>();

  private final Map<String, Long> disownedAt = new HashMap<>();
  private Replica.@Nullable Leadership leadership;
  private long roundAt;
  private long spreadAt;
  private long snapshotsPaidAt;

  /** It begins with the last leader's keepers, whose copies it can continue. */
  MetadataBackupSender(
      SeatPorts ports,
      RaftStateMachine machine,
      AgreedClock clock,
      MembershipManager membershipManager) {
    this.ports = ports;
    this.machine = machine;
    this.clock = clock;
    this.membershipManager = membershipManager;
    loop = ports.loop();
    spreadAt = loop.now() + SPREAD_MILLIS;
    membershipManager
        .seating()
        .getKeepersList()
        .forEach(keeper -> add(ports.directory().addresses().current(keeper)));
  }

  void open(Replica.Leadership opened) {
    leadership = opened;
  }

  /** Somebody is about to wait for the keepers, so a lack of them can't wait for the next round. */
  void recruit() {
    if (feeds.size() < Acknowledgements.ENOUGH) {
      choose();
    }
  }

  /** Somebody waits for the keepers to have the entry at this index. */
  void hurryTo(long index) {
    feeds.values().stream().filter(feed -> !feed.has(index)).forEach(KeeperFeed::advance);
  }

  /**
   * Before a switch: replaces the keepers' records, which the next release's own code can't apply,
   * with a snapshot. A keeper that is silent or too slow is left to the converter.
   */
  void leaveOnlySnapshots(Runnable done) {
    machine.renewKeepersSnapshot();
    feeds.values().forEach(KeeperFeed::startAfresh);
    awaitSnapshots(machine.position().getIndex(), loop.now() + LAST_SNAPSHOT_MILLIS, done);
  }

  private void awaitSnapshots(long index, long until, Runnable done) {
    if (loop.now() < until
        && feeds.values().stream()
            .anyMatch(feed -> feed.worthWaitingFor() && !feed.beginsAt(index))) {
      loop.after(LOOK_MILLIS, () -> awaitSnapshots(index, until, done));
    } else {
      done.run();
    }
  }

  Acknowledgements.Spread spread(long index) {
    var spread = new Acknowledgements.Spread(new HashSet<>(), new HashSet<>());
    feeds.forEach(
        (name, feed) -> {
          if (feed.has(index)) {
            spread.having().add(name);
          } else if (feed.worthWaitingFor()) {
            spread.awaited().add(name);
          }
        });
    return spread;
  }

  /** This peer holds, or has seen, a client's change that the leader lacks. */
  void disownedBy(String peer) {
    disownedAt.put(peer, loop.now());
  }

  /**
   * Whether the seats have evidently been restored from old disks. A laptop's word can't be
   * checked, so it takes two peers, and more of them than keep this history.
   */
  boolean disowned() {
    disownedAt.values().removeIf(at -> loop.now() - at > 2 * SHUN_MILLIS);
    return disownedAt.size() >= 2 && disownedAt.size() > spread(0).having().size();
  }

  void storing(Link from, long serial) {
    KeeperFeed feed = feeds.get(from.remote().name());
    if (feed != null) {
      feed.storing(serial);
    }
  }

  void receive(Link from, Kept answer) {
    KeeperFeed feed = feeds.get(from.remote().name());
    if (feed != null) {
      membershipManager.showBranchOf(answer.getCopyChange());
      boolean lacking = feed.answered(answer);
      if (feed.disowns(answer)) {
        disownedBy(from.remote().name());
      }
      sendSnapshots();

      if (lacking) {
        feed.advance();
      }
    }
  }

  void broken(Link link) {
    KeeperFeed feed = feeds.get(link.remote().name());
    if (feed != null && feed.uses(link)) {
      feeds.remove(link.remote().name());
      if (!feed.everAnswered()) {
        shunnedAt.put(link.remote().name(), loop.now());
      }
    }
  }

  void tick() {
    feeds.values().forEach(KeeperFeed::tick);
    if (loop.now() >= roundAt) {
      roundAt = loop.now() + ROUND_MILLIS;
      choose();
      sendSnapshots();
      feeds.values().forEach(KeeperFeed::advance);
    }
  }

  private void sendSnapshots() {
    for (KeeperFeed feed : feeds.values()) {
      boolean affordable = snapshotsPaidAt <= loop.now() + ROUND_MILLIS;
      if (feed.following()
          ? feed.outdated() && affordable && feeds.values().stream().noneMatch(KeeperFeed::drafting)
          : affordable
              || feeds.values().stream().filter(KeeperFeed::worthWaitingFor).count()
                  < Acknowledgements.ENOUGH) {
        snapshotsPaidAt =
            Math.max(snapshotsPaidAt, loop.now()) + machine.recent.base().bytes() / BYTES_PER_MILLI;
        feed.startAfresh();
      }
    }
  }

  private void choose() {
    if (leadership == null) {
      return;
    }
    Seating seating = membershipManager.seating();
    Set<String> members = new LinkedHashSet<>();
    seating.getSeatsList().forEach(seat -> members.add(seat.getName()));
    seating.getStandbysList().forEach(standby -> members.add(standby.getName()));
    feeds.values().stream()
        .filter(KeeperFeed::gone)
        .forEach(feed -> shunnedAt.put(feed.contact.getName(), loop.now()));
    feeds.keySet().removeIf(name -> members.contains(name) || shunnedAt.containsKey(name));

    if (feeds.size() == KeeperPlan.KEEPERS && shunnedAt.isEmpty() && !spreadIsDue()) {
      return;
    }
    var plan = new KeeperPlan(leadership.present(), members);
    shunnedAt
        .entrySet()
        .removeIf(
            shunned ->
                loop.now() - shunned.getValue() > SHUN_MILLIS || !plan.isPresent(shunned.getKey()));
    if (spreadIsDue() && feeds.size() == KeeperPlan.KEEPERS) {
      spreadAt = loop.now() + SPREAD_MILLIS;
      plan.replaceable(feeds.keySet(), shunnedAt.keySet()).ifPresent(feeds::remove);
    }
    while (feeds.size() < KeeperPlan.KEEPERS) {
      Optional<PeerInfo> newcomer = plan.newcomer(feeds.keySet(), shunnedAt.keySet());
      if (newcomer.isEmpty()) {
        break;
      }
      add(newcomer.get().getContact());
    }
    membershipManager.keepersAre(feeds.values().stream().map(feed -> feed.contact).toList());
  }

  private boolean spreadIsDue() {
    return loop.now() >= Math.max(spreadAt, snapshotsPaidAt);
  }

  private void add(Contact keeper) {
    feeds.put(keeper.getName(), new KeeperFeed(ports, machine, clock, membershipManager, keeper));
  }
}
