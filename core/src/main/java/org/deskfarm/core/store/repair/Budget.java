package org.deskfarm.core.store.repair;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.store.placement.Member;

/**
 * A share of every port, switch's uplink and link between floors. Each link is booked for as long
 * as a transfer's bytes take at that share, and takes on nothing new until its bookings have run
 * out.
 */
public final class Budget {
  /** Bytes that go from one peer to another. */
  public record Flow(Member from, Member to, long bytes) {}

  private static final long USUAL_BITS_PER_SECOND = 1_000_000_000;

  /** An office switch's uplink is usually this many times as fast as its ports. */
  private static final int PORTS_PER_UPLINK = 10;

  /** A link may be booked this far ahead, so that it isn't idle until the next tick. */
  private static final long LOOKAHEAD_MILLIS = 100;

  /** Further for senders, or a rebuild would seldom find all of its many sources free at once. */
  private static final long SENDER_LOOKAHEAD_MILLIS = 1_000;

  /** For the same reason, further still for large objects: this many reads at full speed. */
  private static final int SENDER_LOOKAHEAD_READS = 16;

  private enum Part {
    IN,
    OUT,
    LEAVING_SWITCH,
    ENTERING_SWITCH,
    LEAVING_FLOOR,
    ENTERING_FLOOR
  }

  private record Lane(Part part, String floor, String name) {}

  private final Map<Lane, Double> bookedUntil = new HashMap<>();

  /** What the link between floors has been found to carry. */
  double trunkBitsPerSecond = Double.POSITIVE_INFINITY;

  /** The bytes a second at which a transfer takes the time that was booked for it. */
  public static long rate(long bytes, double millis) {
    return Math.max(1, (long) (bytes * 1000.0 / millis));
  }

  boolean canReceive(Member target, long now) {
    return free(new Lane(Part.IN, target.floor(), target.name()), 0, now);
  }

  boolean canEnter(String floor, long now) {
    return free(new Lane(Part.ENTERING_FLOOR, floor, ""), 0, now);
  }

  boolean allows(List<Flow> flows, long now) {
    double oneRead = flows.getFirst().bytes * 8_000.0 / port(flows.getFirst().from);
    return fullSpeedMillis(flows, true).keySet().stream()
        .allMatch(lane -> free(lane, oneRead, now));
  }

  /**
   * Books a transfer, and returns the milliseconds that it must take to keep within every share.
   *
   * @param summed whether another floor adds up what it sends, so that only one flow leaves it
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
    double lookahead =
        switch (lane.part) {
          case OUT -> Math.max(SENDER_LOOKAHEAD_MILLIS, senderMillis);
          case LEAVING_SWITCH, ENTERING_SWITCH ->
              Math.max(SENDER_LOOKAHEAD_MILLIS, senderMillis / PORTS_PER_UPLINK);
          case IN, LEAVING_FLOOR, ENTERING_FLOOR -> LOOKAHEAD_MILLIS;
        };
    return bookedUntil.getOrDefault(lane, (double) now) <= now + lookahead;
  }

  private Map<Lane, Double> fullSpeedMillis(List<Flow> flows, boolean summed) {
    var uses = new HashMap<Lane, Double>();
    var crossing = new TreeMap<String, Flow>();
    for (Flow flow : flows) {
      Member from = flow.from;
      Member to = flow.to;
      add(uses, new Lane(Part.OUT, from.floor(), from.name()), flow, port(from));
      add(uses, new Lane(Part.IN, to.floor(), to.name()), flow, port(to));
      boolean crosses = !from.floor().equals(to.floor());
      if (crosses || !switchName(from).equals(switchName(to))) {
        addUplink(uses, Part.LEAVING_SWITCH, from, flow);
        addUplink(uses, Part.ENTERING_SWITCH, to, flow);
      }
      if (crosses) {
        crossing.merge(from.floor(), flow, (a, b) -> combined(a, b, summed));
      }
    }
    for (Flow flow : crossing.values()) {
      add(uses, new Lane(Part.LEAVING_FLOOR, flow.from.floor(), ""), flow, trunk(flow.from));
      add(uses, new Lane(Part.ENTERING_FLOOR, flow.to.floor(), ""), flow, trunk(flow.to));
    }
    return uses;
  }

  private static Flow combined(Flow a, Flow b, boolean summed) {
    return new Flow(a.from, a.to, summed ? Math.max(a.bytes, b.bytes) : a.bytes + b.bytes);
  }

  private static void addUplink(Map<Lane, Double> uses, Part part, Member member, Flow flow) {
    var lane = new Lane(part, member.floor(), switchName(member));
    add(uses, lane, flow, PORTS_PER_UPLINK * port(member));
  }

  private static void add(Map<Lane, Double> uses, Lane lane, Flow flow, long bitsPerSecond) {
    uses.merge(lane, flow.bytes * 8_000.0 / bitsPerSecond, Double::sum);
  }

  private static String switchName(Member member) {
    return member.session.info().getSwitchName();
  }

  private static long port(Member member) {
    long stated = member.session.info().getPortBitsPerSecond();
    return stated > 0 ? stated : USUAL_BITS_PER_SECOND;
  }

  /** How many times its floor's stated link is of what is shared out, which leaves out headers. */
  double statedOverBooked(Member member) {
    return (double) statedTrunk(member) / trunk(member);
  }

  private long trunk(Member member) {
    return (long) Math.min((double) statedTrunk(member), trunkBitsPerSecond);
  }

  private static long statedTrunk(Member member) {
    long stated = member.session.info().getTrunkBitsPerSecond();
    return stated > 0 ? stated : port(member);
  }
}
