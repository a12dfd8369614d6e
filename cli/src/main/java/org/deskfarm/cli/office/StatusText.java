package org.deskfarm.cli.office;

import static org.deskfarm.cli.text.Units.bytes;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.quorum.log.FailureDomains;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.QuarantinedPeer;

/** The cluster, described for people. */
public final class StatusText {
  private static final int MOST_NAMED = 8;

  private StatusText() {}

  static String of(ClusterStatus status, boolean everyPeer) {
    var table = new TextTable("ll");
    table.row(
        "peers",
        running(status).size()
            + " present, "
            + count(status, Presence.AWAY)
            + " away, "
            + count(status, Presence.LOST)
            + " lost"
            + (removed(status) > 0 ? ", " + removed(status) + " removed" : ""));
    List<String> uncallable =
        running(status).stream()
            .filter(peer -> peer.getPresence() == Presence.UNCALLABLE)
            .map(StatusText::name)
            .toList();
    if (!uncallable.isEmpty()) {
      table.row("uncallable", firstOf(uncallable));
      table.row(
          "",
          "other PCs can't connect to these, so they get no tasks and their copies don't count");
    }
    table.row("leader", status.getLeader());
    table.row("seats", names(status.getSeatsList()));
    table.row("missing seats", names(missingSeats(status)));
    if (status.getRetiringSeatsCount() > 0) {
      table.row(
          "failing seats",
          names(status.getRetiringSeatsList()) + ": leaving, or the disk is full or failing");
    }
    table.row("standbys", names(status.getStandbysList()));
    for (Tier tier : List.of(Tier.SITE, Tier.FLOOR)) {
      vital(tier, status)
          .ifPresent(
              place ->
                  table.row(
                      "vital " + tier,
                      (place.isEmpty() ? "the one with no name" : place)
                          + " has half of the seats or more, so the office stops without it; see"
                          + " `peer join --witness`"));
    }
    table.row(
        "jobs",
        status.getRunningJobs()
            + " running, on "
            + Units.count(sum(status, peer -> peer.getInfo().getSlots()), "slot"));
    var policy = new OfficePolicy(status.getPolicy());
    if (policy.paused()) {
      table.row("paused", "no PC runs tasks until `admin policy paused=false`");
    } else if (policy.inWorkingHours(LocalDateTime.now(ZoneId.systemDefault()))) {
      table.row(
          "working hours", "only servers run tasks, " + policy.value(PolicyKey.WORKING_HOURS));
    }
    table.row(
        "store",
        Units.count(status.getObjects(), "object")
            + "; present peers hold "
            + bytes(sum(status, peer -> peer.getDisk().getUsedBytes()))
            + " and have "
            + bytes(sum(status, peer -> peer.getDisk().getFreeBytes()))
            + " free");
    table.row(
        "repair",
        bytes(status.getRepairBytes())
            + " copied, "
            + Units.count(status.getRepairBacklog(), "object")
            + " waiting");
    ReleaseText.describe(status, table);
    for (QuarantinedPeer peer : status.getQuarantinedList()) {
      table.row(
          "quarantined",
          "%s, since %s: %s"
              .formatted(peer.getPeer(), Units.date(peer.getSinceMillis()), peer.getReason()));
      table.row("", outputs(peer.getOutputsList(), peer.getOutputsIncomplete()));
    }
    return table + (everyPeer ? "\n" + peers(status) : "");
  }

  static String of(QuorumStatus roll) {
    if (roll.seats().isEmpty()) {
      return "no quorum: no peer that the profile names has answered";
    }
    var table = new TextTable("ll");
    table.row("leader", roll.leader().isEmpty() ? "none" : roll.leader());
    table.row("seats", names(roll.seats()));
    if (roll.missing().equals(roll.seats()) && roll.reasons().isEmpty()) {
      table.row("", "none answers, so these are as this profile last knew them");
    }
    table.row("missing seats", names(roll.missing()));
    roll.reasons().forEach((peer, why) -> table.row("peer " + peer, "runs, but " + why));
    if (!roll.leader().isEmpty()) {
      return table
          + "the leader has its quorum, but has not answered: it is busy, or this PC can't reach"
          + " it";
    }
    int needed = roll.seats().size() / 2 + 1;
    return table
        + "no quorum: files and jobs wait until "
        + needed
        + " of the seats are back and have chosen a leader";
  }

  private static String outputs(List<CommittedOutput> outputs, boolean incomplete) {
    if (outputs.isEmpty()) {
      return incomplete
          ? "it may have worked on outputs from before a recovery or an upgrade, of which there is"
              + " no record"
          : "it worked on no committed output";
    }
    List<String> latest =
        outputs.reversed().stream()
            .map(
                output ->
                    (output.getPath().isEmpty() ? "a private output" : output.getPath())
                        + " (job "
                        + output.getJob()
                        + ")")
            .toList();
    return "it worked on "
        + firstOf(latest)
        + (incomplete ? ", and perhaps on others of which there is no record" : "");
  }

  private static String firstOf(List<String> all) {
    int more = all.size() - MOST_NAMED;
    return names(all.stream().limit(MOST_NAMED).toList())
        + (more > 0 ? " and " + more + " more, which --json lists" : "");
  }

  static boolean quarantined(ClusterStatus status, PeerStatus peer) {
    return status.getQuarantinedList().stream().anyMatch(held -> held.getPeer().equals(name(peer)));
  }

  private static TextTable peers(ClusterStatus status) {
    var table = new TextTable("lllrrrr");
    table.row("PEER", "STATE", "FLOOR", "SLOTS", "ATTEMPTS", "USED", "FREE");
    for (PeerStatus peer : status.getPeersList()) {
      table.row(
          name(peer),
          state(peer) + (quarantined(status, peer) ? ", quarantined" : ""),
          Tier.FLOOR.of(peer.getInfo()),
          peer.getInfo().getSlots(),
          peer.getRunningAttempts(),
          bytes(peer.getDisk().getUsedBytes()),
          bytes(peer.getDisk().getFreeBytes()));
    }
    return table;
  }

  static long count(ClusterStatus status, Presence presence) {
    return status.getPeersList().stream()
        .filter(peer -> peer.getPresence() == presence && !peer.getRemoved())
        .count();
  }

  private static long removed(ClusterStatus status) {
    return status.getPeersList().stream().filter(PeerStatus::getRemoved).count();
  }

  static List<String> missingSeats(ClusterStatus status) {
    List<String> present = present(status).stream().map(StatusText::name).toList();
    return status.getSeatsList().stream().filter(seat -> !present.contains(seat)).toList();
  }

  /** Of several floors or sites, the one without which the seats have no majority. */
  static Optional<String> vital(Tier tier, ClusterStatus status) {
    Map<String, Integer> seats = new TreeMap<>();
    Set<String> named = new HashSet<>();
    for (PeerStatus peer : status.getPeersList()) {
      if (peer.getPresence() != Presence.LOST) {
        named.add(tier.of(peer.getInfo()));
        seats.merge(
            FailureDomains.place(tier, peer.getInfo()),
            status.getSeatsList().contains(name(peer)) ? 1 : 0,
            Integer::sum);
      }
    }
    return seats.keySet().stream()
        .filter(
            place -> named.size() > 1 && 2 * seats.getOrDefault(place, 0) >= status.getSeatsCount())
        .findFirst();
  }

  static String name(PeerStatus peer) {
    return peer.getInfo().getContact().getName();
  }

  public static String state(PeerStatus peer) {
    return peer.getRemoved() ? "removed" : peer.getPresence().name().toLowerCase(Locale.ROOT);
  }

  /** Those that are in touch with the leader, whether or not they can be called. */
  static List<PeerStatus> running(ClusterStatus status) {
    return status.getPeersList().stream()
        .filter(
            peer ->
                peer.getPresence() == Presence.PRESENT || peer.getPresence() == Presence.UNCALLABLE)
        .toList();
  }

  private static List<PeerStatus> present(ClusterStatus status) {
    return status.getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .toList();
  }

  private static long sum(ClusterStatus status, ToLongFunction<PeerStatus> figure) {
    return present(status).stream().mapToLong(figure).sum();
  }

  private static String names(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
