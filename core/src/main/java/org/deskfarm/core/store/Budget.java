package org.deskfarm.core.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A share of every port and of every link between floors. Each link is booked for as long as a
 * transfer's bytes take at that share, and takes on nothing new until its bookings have run out.
 */
final class Budget {
  /** Bytes that a transfer reads from one peer. */
  record Read(Member from, long bytes) {}

  private static final long USUAL_BITS_PER_SECOND = 1_000_000_000;

  /** A link may be booked this far ahead, so that it isn't idle until the next tick. */
  private static final long LOOKAHEAD_MILLIS = 100;

  /** Further for senders, or a rebuild would seldom find all of its many sources free at once. */
  private static final long SENDER_LOOKAHEAD_MILLIS = 1_000;

  /** For the same reason, further still for large objects: this many reads at full speed. */
  private static final int SENDER_LOOKAHEAD_READS = 16;

  private enum Part {
    IN,
    OUT,
    LEAVING_FLOOR,
    ENTERING_FLOOR
  }

  private record Lane(Part part, String name) {}

  private final Map<Lane, Double> bookedUntil = new HashMap<>();

  boolean canReceive(Member target, long now) {
    return free(new Lane(Part.IN, target.name()), 0, now);
  }

  boolean allows(Member target, List<Read> reads, long now) {
    double oneRead = reads.getFirst().bytes * 8_000.0 / port(reads.getFirst().from);
    return fullSpeedMillis(target, reads).keySet().stream()
        .allMatch(lane -> free(lane, oneRead, now));
  }

  /**
   * Books a transfer, and returns the milliseconds that it must take to keep within every share.
   */
  double book(Member target, List<Read> reads, double share, long now) {
    double longest = 0;
    for (var use : fullSpeedMillis(target, reads).entrySet()) {
      double millis = use.getValue() / share;
      double start = Math.max((double) now, bookedUntil.getOrDefault(use.getKey(), (double) now));
      bookedUntil.put(use.getKey(), start + millis);
      longest = Math.max(longest, millis);
    }
    return longest;
  }

  private boolean free(Lane lane, double readMillis, long now) {
    double lookahead =
        lane.part == Part.OUT
            ? Math.max(SENDER_LOOKAHEAD_MILLIS, SENDER_LOOKAHEAD_READS * readMillis)
            : LOOKAHEAD_MILLIS;
    return bookedUntil.getOrDefault(lane, (double) now) <= now + lookahead;
  }

  private static Map<Lane, Double> fullSpeedMillis(Member target, List<Read> reads) {
    var uses = new HashMap<Lane, Double>();
    var arriving = new TreeMap<String, Double>();
    for (Read read : reads) {
      Member from = read.from;
      double millibits = read.bytes * 8_000.0;
      uses.merge(new Lane(Part.OUT, from.name()), millibits / port(from), Double::sum);
      uses.merge(new Lane(Part.IN, target.name()), millibits / port(target), Double::sum);
      if (!from.floor().equals(target.floor())) {
        // Another floor adds up its terms of a recipe, and sends only their sum.
        uses.merge(new Lane(Part.LEAVING_FLOOR, from.floor()), millibits / trunk(from), Math::max);
        arriving.merge(from.floor(), millibits / trunk(target), Math::max);
      }
    }
    for (double millis : arriving.values()) {
      uses.merge(new Lane(Part.ENTERING_FLOOR, target.floor()), millis, Double::sum);
    }
    return uses;
  }

  private static long port(Member member) {
    long stated = member.session.info().getPortBitsPerSecond();
    return stated > 0 ? stated : USUAL_BITS_PER_SECOND;
  }

  private static long trunk(Member member) {
    long stated = member.session.info().getTrunkBitsPerSecond();
    return stated > 0 ? stated : port(member);
  }
}
