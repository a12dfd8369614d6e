package org.deskfarm.core.store.repair;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Zones;
import org.deskfarm.format.topology.LinkGauge;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.PeerInfo;

/**
 * A share of every port, switch's uplink, floor's link and site's link. Each link is booked for as
 * long as a transfer's bytes take at that share, and takes on nothing new until its bookings have
 * run out.
 */
public final class Budget {
  /** Bytes that go from one peer to another. */
  public record Flow(Member from, Member to, long bytes) {}

  /** A link may be booked this far ahead, so that it isn't idle until the next tick. */
  private static final long LOOKAHEAD_MILLIS = 100;

  /** Further for senders, or a rebuild would seldom find all of its many sources free at once. */
  private static final long SENDER_LOOKAHEAD_MILLIS = 1_000;

  /** For the same reason, further still for large objects: this many reads at full speed. */
  private static final int SENDER_LOOKAHEAD_READS = 16;

  /** One direction of the link of a place, which is named within its floor or its site. */
  private record Lane(Tier tier, boolean outward, String within, String name) {
    static Lane of(Tier tier, boolean outward, Member member) {
      return switch (tier) {
        case SITE -> new Lane(tier, outward, member.session.site(), "");
        case FLOOR -> new Lane(tier, outward, member.floor(), "");
        case SWITCH ->
            new Lane(tier, outward, member.floor(), member.session.info().getSwitchName());
        case MACHINE -> new Lane(tier, outward, member.floor(), member.name());
      };
    }
  }

  private final Map<Lane, Double> bookedUntil = new HashMap<>();
  private final Zones zones;

  LinkGauge gauge = (_, _) -> Double.POSITIVE_INFINITY;

  /** How far ahead the links that many peers share may be booked. */
  long sharedLookaheadMillis = LOOKAHEAD_MILLIS;

  private long receiverLookaheadMillis = LOOKAHEAD_MILLIS;

  Budget(Zones zones) {
    this.zones = zones;
  }

  /** A busy leader ticks seldom, and its orders must last until it does. */
  void nextTickIn(long millis) {
    receiverLookaheadMillis = Math.clamp(millis, LOOKAHEAD_MILLIS, SENDER_LOOKAHEAD_MILLIS);
  }

  /** The bytes a second at which a transfer takes the time that was booked for it. */
  public static long rate(long bytes, double millis) {
    return Math.max(1, (long) (bytes * 1000.0 / millis));
  }

  boolean canSend(Member source, long bytes, long now) {
    return free(Lane.of(Tier.MACHINE, true, source), millisThroughPort(source, bytes), now);
  }

  double millisThroughPort(Member member, long bytes) {
    return bytes * 8_000.0 / bitsPerSecond(Tier.MACHINE, member);
  }

  boolean canReceive(Member target, long now) {
    return free(Lane.of(Tier.MACHINE, false, target), 0, now);
  }

  /** Whether the links into the peer's site and floor have time. */
  boolean canEnter(Member target, long now) {
    return free(Lane.of(Tier.SITE, false, target), 0, now)
        && free(Lane.of(Tier.FLOOR, false, target), 0, now);
  }

  /** How long so many bytes would fill the whole link out of the peer's zone. */
  double millisToLeave(Member source, long bytes) {
    return bytes * 8_000.0 / bitsPerSecond(zones.areSites() ? Tier.SITE : Tier.FLOOR, source);
  }

  boolean allows(List<Flow> flows, long now) {
    double oneRead =
        flows.getFirst().bytes * 8_000.0 / bitsPerSecond(Tier.MACHINE, flows.getFirst().from);
    return fullSpeedMillis(flows, true).keySet().stream()
        .allMatch(lane -> free(lane, oneRead, now));
  }

  /**
   * Books a transfer, and returns the milliseconds that it must take to keep within every share.
   *
   * @param summed whether another floor or site adds up what it sends, so that only one flow leaves
   *     it
   */
  double book(List<Flow> flows, boolean summed, double share, long now) {
    double longest = 0;
    for (var use : fullSpeedMillis(flows, summed).entrySet()) {
      double millis = use.getValue() / share;
      double start = Math.max((double) now, bookedUntil.getOrDefault(use.getKey(), (double) now));
      bookedUntil.put(use.getKey(), start + millis);
      longest = Math.max(longest, millis);
    }
    return longest;
  }

  /**
   * Whether so many sums of these reads are quicker one by one than from one reading. Another floor
   * then sends one stream for each, and not all its terms, which pays only over a narrow trunk.
   */
  boolean quickerApart(List<Flow> reads, long sums) {
    return sums * Collections.max(fullSpeedMillis(reads, true).values())
        < Collections.max(fullSpeedMillis(reads, false).values());
  }

  private boolean free(Lane lane, double readMillis, long now) {
    double senderMillis = SENDER_LOOKAHEAD_READS * readMillis;
    double uplinkMillis =
        Math.max(SENDER_LOOKAHEAD_MILLIS, senderMillis / Topology.PORTS_PER_UPLINK);
    double lookahead =
        switch (lane.tier) {
          case MACHINE ->
              lane.outward
                  ? Math.max(SENDER_LOOKAHEAD_MILLIS, senderMillis)
                  : (double) receiverLookaheadMillis;
          case SWITCH -> Math.max(uplinkMillis, (double) sharedLookaheadMillis);
          // Within a site, a rebuild reads from many floors at once.
          case FLOOR ->
              Math.max(zones.areSites() ? uplinkMillis : 0, (double) sharedLookaheadMillis);
          case SITE -> (double) sharedLookaheadMillis;
        };
    return bookedUntil.getOrDefault(lane, (double) now) <= now + lookahead;
  }

  private Map<Lane, Double> fullSpeedMillis(List<Flow> flows, boolean summed) {
    var uses = new HashMap<Lane, Double>();
    var leaving = new LinkedHashMap<List<Lane>, Flow>();
    for (Flow flow : flows) {
      cross(uses, Tier.MACHINE, flow);
      for (Tier tier : Tier.between(flow.from.session.info(), flow.to.session.info())) {
        if (tier == Tier.SWITCH) {
          cross(uses, tier, flow);
        } else if (tier != Tier.MACHINE) {
          List<Lane> ends = List.of(Lane.of(tier, true, flow.from), Lane.of(tier, false, flow.to));
          leaving.merge(ends, flow, (a, b) -> combined(a, b, summed));
        }
      }
    }
    leaving.forEach((ends, flow) -> cross(uses, ends.getFirst().tier, flow));
    return uses;
  }

  private static Flow combined(Flow a, Flow b, boolean summed) {
    return new Flow(a.from, a.to, summed ? Math.max(a.bytes, b.bytes) : a.bytes + b.bytes);
  }

  private void cross(Map<Lane, Double> uses, Tier tier, Flow flow) {
    double millibits = flow.bytes * 8_000.0;
    uses.merge(
        Lane.of(tier, true, flow.from), millibits / bitsPerSecond(tier, flow.from), Double::sum);
    uses.merge(
        Lane.of(tier, false, flow.to), millibits / bitsPerSecond(tier, flow.to), Double::sum);
  }

  /** How many times its floor's stated link is of what is shared out, which leaves out headers. */
  double statedOverBooked(Member member) {
    return (double) zones.topology().bitsPerSecond(Tier.FLOOR, member.session.info())
        / bitsPerSecond(Tier.FLOOR, member);
  }

  private long bitsPerSecond(Tier tier, Member member) {
    PeerInfo peer = member.session.info();
    return (long)
        Math.min(
            (double) zones.topology().bitsPerSecond(tier, peer),
            Byte.SIZE * gauge.bytesPerSecond(tier, peer));
  }
}
