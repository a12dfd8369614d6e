package org.deskfarm.core.quorum.member;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.StateDigests;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatBeat;
import org.deskfarm.format.wire.SeatEcho;
import org.deskfarm.format.wire.StateDigest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's comparison of the members' states, which differ only if a PC's memory is faulty.
 *
 * <p>Every echo carries a cheap summary, which a deletion waits for. Now and then all members
 * digest their whole state as of one index, and one that the majority contradicts gives up its log.
 * journal/unsound-pcs.md has the alternatives.
 */
final class StateAudit {
  private static final Logger LOG = LoggerFactory.getLogger(StateAudit.class);

  private static final long LEAST_GAP_MILLIS = 5_000;

  /** A seat digests about 400,000 bytes a millisecond, so this takes an 800th of its time. */
  private static final long BYTES_PER_MILLI_OF_GAP = 500;

  /** An audit for which there is cause comes this much sooner. */
  private static final int HASTE = 20;

  private record Waiter(long index, Runnable action) {}

  private final Loop loop;
  private final Consensus consensus;
  private final StateDigests own;
  private final Member self;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** Each member's digest as of {@link #index}. */
  private final Map<Member, Long> answers = new LinkedHashMap<>();

  private long index;
  private long begunAt;
  private long snapshotIndex;

  /** As of this index, another member had the very same state. */
  private long confirmedIndex;

  /** Somebody waits for an audit at or after this index. */
  private long demandedIndex;

  private boolean cause;
  private boolean warned;

  StateAudit(Loop loop, Consensus consensus, StateDigests own, Member self) {
    this.loop = loop;
    this.consensus = consensus;
    this.own = own;
    this.self = self;
    begunAt = loop.now();
    snapshotIndex = consensus.snapshotIndex();
  }

  /** Adds to a beat. A new index must reach the members before any entry that follows it. */
  void describe(Member to, SeatBeat.Builder beat) {
    beat.setAuditIndex(index).setOutvoted(isOutvoted(to));
  }

  /** Called before each round of beats. */
  void beginIfDue() {
    // A snapshot is what would carry damage to new members.
    cause |= snapshotIndex != consensus.snapshotIndex();
    long gap = Math.max(LEAST_GAP_MILLIS, own.wholeBytes() / BYTES_PER_MILLI_OF_GAP);
    if (isAlone()) {
      release(Long.MAX_VALUE);
    } else if ((index < demandedIndex || loop.now() - begunAt >= (cause ? gap / HASTE : gap))
        && consensus.lastIndex() > index
        && consensus.commitIndex() >= index) {
      begunAt = loop.now();
      snapshotIndex = consensus.snapshotIndex();
      cause = false;
      answers.clear();
      index = consensus.lastIndex();
      own.want(index);
    }
  }

  void echoed(Member member, SeatEcho echo) {
    Long summary = echo.hasSummary() ? own.summaryAt(echo.getSummary().getIndex()) : null;
    if (summary != null && summary == echo.getSummary().getValue()) {
      release(echo.getSummary().getIndex());
    } else if (summary != null) {
      cause = true;
    }
    note(member, echo.getWhole());
    note(self, own.whole());
    Long digest = answers.get(self);
    if (digest != null && digest.equals(answers.get(member))) {
      confirmedIndex = index;
    }
  }

  /** Whether this member's state has been found sound at or after this index, or can't be. */
  boolean confirms(long applied) {
    return isAlone() || confirmedIndex >= applied;
  }

  /** Has an audit begin with the next beats, unless one has begun at or after this index. */
  void demand(long applied) {
    demandedIndex = Math.max(demandedIndex, applied);
  }

  /** Runs the action once another member has come to the same summary as this one has now. */
  void whenAgreed(Runnable action) {
    if (isAlone()) {
      action.run();
    } else {
      waiters.add(new Waiter(own.applied(), action));
    }
  }

  /** Whether most voters have agreed on a digest that is not this member's. */
  boolean isOutvoted(Member member) {
    Long given = answers.get(member);
    return given != null
        && answers.values().stream().anyMatch(other -> !other.equals(given) && hasMajority(other));
  }

  private boolean hasMajority(Long digest) {
    List<Member> voters = consensus.membership().getVotersList();
    long agreeing = voters.stream().filter(voter -> digest.equals(answers.get(voter))).count();
    return agreeing > 1 && agreeing > voters.size() / 2;
  }

  private void note(Member member, StateDigest whole) {
    if (index > 0
        && whole.getIndex() == index
        && answers.put(member, whole.getValue()) == null
        && !warned
        && answers.values().stream().distinct().count() > 1) {
      warned = true;
      LOG.warn("The seats' copies of the catalogue differ as of entry {}", index);
    }
  }

  private void release(long agreed) {
    while (!waiters.isEmpty() && waiters.getFirst().index() <= agreed) {
      waiters.removeFirst().action().run();
    }
  }

  private boolean isAlone() {
    return consensus.membership().getVotersCount() < 2;
  }
}
