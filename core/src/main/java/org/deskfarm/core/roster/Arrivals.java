package org.deskfarm.core.roster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.wire.Departure;

/**
 * Whether the peers have found a new leader yet. That is certain once all are back that the log has
 * as present. If any of them has left meanwhile, it is taken to be so once most have come, and no
 * more are coming. Only a leader that few have found waits for as long as all their turns take.
 */
final class Arrivals {
  /** Long enough for every running peer to find a new leader. */
  static final long SETTLING_MILLIS = 2_000;

  /** Peers are still arriving while a step's worth of peers joins before each lull is over. */
  private static final int STEP = 10;

  private static final long LULL_MILLIS_PER_PEER = 20;
  private static final long LONGEST_LULL_MILLIS = 2_000;
  private static final long THINNING_MILLIS = 400;

  /** Longer than a pause of the leader's own, in which its callers wait unseen. */
  private static final long ENDED_MILLIS = 1_000;

  private static final long LONGEST_ARRIVAL_MILLIS = 30_000;
  private static final double ALMOST_ALL = 0.8;

  private final Loop loop;
  private final Replica.Log log;
  private final long openedAt;
  private final Set<String> awaited = new LinkedHashSet<>();
  private final List<String> awaitedSeats = new ArrayList<>();
  private final List<String> stoppedSeats = new ArrayList<>();

  /** How many the log had as present, or 0 if that says little of who is on its way. */
  private int expected;

  private int came;
  private int arrived;
  private long steppedAt;
  private long arrivingUntil = Long.MIN_VALUE;

  Arrivals(Loop loop, Replica.Log log) {
    this.loop = loop;
    this.log = log;
    openedAt = loop.now();
  }

  /**
   * Those that have only just left don't make it an office that is mostly away, unless most did.
   */
  void expect(Peers logged) {
    long lately = loop.wallClock() - Timing.NAP_MILLIS;
    long justLeft =
        logged.all().stream()
            .filter(peer -> peer.departure != Departure.NOT_KNOWN && peer.leftMillis > lately)
            .count();
    expect(
        logged.all().stream().filter(PeerRecord::present).map(PeerRecord::name).toList(),
        (int) Math.max(logged.members() - justLeft, logged.members() / 2));
  }

  /** An office that was mostly away may be starting up, and then everybody is on the way. */
  void expect(List<String> present, int members) {
    if (2 * present.size() > members) {
      expected = present.size();
      awaited.addAll(present);
      awaitedSeats.addAll(log.voters().all());
    }
  }

  /** A leader on a busy PC takes far longer to let the peers in than they take to call. */
  void joined(int present) {
    long now = loop.now();
    boolean early =
        now - openedAt < LONGEST_ARRIVAL_MILLIS
            && (arrivingUntil == Long.MIN_VALUE || now < arrivingUntil);
    if (early && present >= arrived + STEP) {
      arrived = present;
      steppedAt = now;
      arrivingUntil = now + Math.min(LULL_MILLIS_PER_PEER * size(), LONGEST_LULL_MILLIS);
    }
  }

  /**
   * Comes before {@link #joined}. Those that return from an absence are not of the crowd, and in a
   * storm they would keep it arriving for good. Returns whether the peer was awaited.
   */
  boolean calls(String peer) {
    boolean ofCrowd = awaited.contains(peer);
    came += ofCrowd ? 1 : 0;
    arrived += expected > 0 && !ofCrowd ? 1 : 0;
    return ofCrowd;
  }

  /** The peer's copies count again, or it has been seen to leave. */
  void accountedFor(String peer) {
    awaited.remove(peer);
  }

  /** Once the wait is over, returns the peers that did not come. */
  List<String> takeMissing(int present) {
    if (!awaitedSeats.isEmpty()) {
      // The last leader is seldom coming, and the seats are the first to know.

      List<String> working = log.voters().working();
      for (String seat : awaitedSeats) {
        if (!working.contains(seat) && awaited.remove(seat)) {
          stoppedSeats.add(seat);
        }
      }
      awaitedSeats.retainAll(awaited);
    }
    if (!over(present)) {
      return List.of();
    }
    List<String> missing = new ArrayList<>(stoppedSeats);
    missing.addAll(awaited);
    stoppedSeats.clear();
    awaited.clear();
    return missing;
  }

  /** Whether the peers are still taking their turns to call. */
  boolean crowdArriving(int present) {
    return !allThatWillAreBack()
        && (loop.now() - openedAt < turnsMillis()
            || (loop.now() < arrivingUntil
                && present < ALMOST_ALL * (expected > 0 ? expected : size())));
  }

  /**
   * The same, until none has come for a moment. In an exodus too few ever come, and a wrong guess
   * here only has some work done twice.
   */
  boolean rushing(int present) {
    long now = loop.now();
    // The last that is awaited is nearly always the last leader.
    return crowdArriving(present)
        && (expected == 0 || awaited.size() > 1)
        && (now - Math.max(steppedAt, openedAt) < THINNING_MILLIS
            || (2 * came < expected && now - openedAt < SETTLING_MILLIS));
  }

  /** Whether a peer that is absent now has really left. */
  boolean over(int present) {
    return allThatWillAreBack()
        || (loop.now() - openedAt >= SETTLING_MILLIS + turnsMillis() && !crowdArriving(present));
  }

  private boolean allThatWillAreBack() {
    long now = loop.now();
    return expected > 0
        && (awaited.isEmpty()
            || (2 * came > expected
                && now - openedAt >= SETTLING_MILLIS
                && now - steppedAt >= ENDED_MILLIS));
  }

  private long turnsMillis() {
    return 3 * Timing.arrivalMillis(size()) / 2;
  }

  private int size() {
    return log.seating().getSize();
  }
}
