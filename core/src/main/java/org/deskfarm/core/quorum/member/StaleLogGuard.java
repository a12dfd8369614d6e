package org.deskfarm.core.quorum.member;

import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SeatVote;

/**
 * The caution of a log that was found on disk, until it has had a leader. Raft counts on a voter's
 * memory, and an old copy has forgotten both entries and terms.
 */
final class StaleLogGuard {
  /** Long enough for a dormant log to wake and stand. */
  private static final long DEFERENCE_MILLIS = 4_000;

  private static final int MOST_TERMS_SKIPPED = 10_000;

  /** A copy that names no other seat waits to be called on by a leader that it has not heard of. */
  private static final long LONE_COPY_MILLIS = Seats.REMINDER_MILLIS + 5_000;

  private final Loop loop;

  /** For a log that is known to be a copy: the other voters that have yet to be heard from. */
  private final Set<String> unheard = new TreeSet<>();

  private long asleepUntil = Long.MIN_VALUE;
  private boolean doubting;
  private Position offer = Position.getDefaultInstance();
  private Position newest = Position.getDefaultInstance();
  private Position fence = Position.getDefaultInstance();
  private long deferUntil = Long.MIN_VALUE;

  StaleLogGuard(Loop loop) {
    this.loop = loop;
  }

  void begin(StoredSeat log) {
    doubting = true;
    if (log.membership().getVotersList().contains(log.charter().getMember())) {
      offer = log.end();
    }
  }

  /**
   * The log is a backup's or a clone's, so it and a bare majority may all lack a commit. Once every
   * seat is heard, and none has a leader, the newest log among them wins.
   */
  void copied(StoredSeat log) {
    log.membership().getVotersList().forEach(voter -> unheard.add(voter.getName()));
    unheard.remove(log.charter().getMember().getName());
    asleepUntil = unheard.isEmpty() ? loop.now() + LONE_COPY_MILLIS : asleepUntil;
  }

  /** Whether the log may vote without a leader's consent. */
  boolean mayWake() {
    return unheard.isEmpty() && loop.now() >= asleepUntil;
  }

  /** Why it may not. */
  String reason() {
    return "its log is a copy, which may be from a backup and lack changes. It votes "
        + (unheard.isEmpty()
            ? "if no leader calls within " + LONE_COPY_MILLIS / 1_000 + " s of its start"
            : "once these are on too: "
                + String.join(", ", unheard)
                + ". If its folder was only moved, run `deskfarm peer moved` there and restart it."
                + " If they are gone for good, run `deskfarm admin recover`");
  }

  /** Where this log ends, if others should wait for it. Otherwise a place before all logs. */
  Position offer() {
    return offer;
  }

  /** A running peer has a log that ends here, and no leader. */
  void heard(String peer, Position end) {
    unheard.remove(peer);
    if (Positions.before(newest, end)) {
      newest = end;
      deferUntil = loop.now() + DEFERENCE_MILLIS;
    }
  }

  /**
   * Whether to withhold a vote from a log that ends here, as a newer one is at hand. That one may
   * have the only copy of a commit. It may also never stand, so it is not waited for long.
   */
  boolean passesOver(Position end) {
    return beforeFence(end)
        || (doubting && loop.now() < deferUntil && Positions.before(end, newest));
  }

  void readmitted(Position committedWithout) {
    end();
    fence = committedWithout;
  }

  /**
   * An old copy also has an old membership, in which it may be a quorum with nobody who holds the
   * fence. So it neither stands nor votes for a log that ends before that commit.
   */
  boolean beforeFence(Position end) {
    return Positions.before(end, fence);
  }

  void end() {
    unheard.clear();
    asleepUntil = Long.MIN_VALUE;
    doubting = false;
    offer = Position.getDefaultInstance();
  }

  /**
   * A later term for a log, which is unlikely to have been used. If a forgotten term had a second
   * leader, Raft would take their different entries to be the same, and the seats would diverge.
   */
  SeatVote unusedTerm(StoredSeat log) {
    int term = log.vote().getTerm() + 1 + loop.random().nextInt(MOST_TERMS_SKIPPED);
    return SeatVote.newBuilder().setTerm(term).build();
  }
}
