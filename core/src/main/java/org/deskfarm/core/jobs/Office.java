package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Roster;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.core.store.Whereabouts;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.jspecify.annotations.Nullable;

/** What all jobs share under one leader: the peers that can work, the store, the log, the clock. */
final class Office {
  /** Long enough for a restarted peer to be back. */
  private static final long RETURN_MILLIS = 10_000;

  /** Sets of floors are bit masks. Floors past this many share the last bit. */
  static final int FLOOR_BITS = 14;

  final Loop loop;
  final Roster roster;
  final Whereabouts store;
  final Chronicle chronicle;
  final Trunk trunk;

  /** Tells this leader's leases from those of the leaders before it. */
  final long mark;

  /** How many more splits the jobs may look up in this review. */
  int surveyBudget;

  private final Replica.Log log;
  private final Map<Session, Hand> hands = new LinkedHashMap<>();
  private final Set<Hand> working = new LinkedHashSet<>();
  private final Map<String, Integer> floorBits = new HashMap<>();
  private int slots;
  private long changedAt;

  Office(Loop loop, Roster roster, Whereabouts store, Replica.Log log) {
    this.loop = loop;
    this.roster = roster;
    this.store = store;
    this.log = log;
    chronicle = new Chronicle(loop);
    trunk = new Trunk(loop.now());
    mark = loop.random().nextLong();
    changedAt = loop.now();
  }

  long now() {
    return loop.now();
  }

  int slots() {
    return slots;
  }

  int floorBit(String floor) {
    return floorBits.computeIfAbsent(floor, _ -> 1 << Math.min(floorBits.size(), FLOOR_BITS - 1));
  }

  /** Shares the trunk out afresh. */
  void paceTrunk() {
    trunk.tick(now());
    store.trunkCarries(trunk.bytesPerSecond());
    trunk.floors().forEach(floor -> roster.allowTrunk(floor, trunk.allowance(floor)));
  }

  /** Those that may be given work. */
  Collection<Hand> hands() {
    return working;
  }

  /** With those that are spared, which may still have work from an earlier leader. */
  Collection<Hand> everyHand() {
    return hands.values();
  }

  @Nullable Hand hand(Session session) {
    return hands.get(session);
  }

  /** Whether only one peer can work, and no other has left lately. */
  boolean hasOneHand() {
    return hands.size() == 1 && now() - changedAt >= RETURN_MILLIS;
  }

  void join(Session session) {
    if (session.info().getSlots() > 0) {
      var hand = new Hand(session);
      hands.put(session, hand);
      if (!store.spared(session)) {
        working.add(hand);
      }
      slots += session.info().getSlots();
    }
  }

  @Nullable Hand leave(Session session) {
    Hand hand = hands.remove(session);
    working.remove(hand);
    changedAt = hand == null ? changedAt : now();
    slots -= hand == null ? 0 : hand.slots();
    return hand;
  }

  void append(JobRecord.Builder record, Consumer<Reply> applied) {
    log.append(
        LogRecord.newBuilder().setTimeMillis(loop.wallClock()).setJob(record).build(), applied);
  }
}
