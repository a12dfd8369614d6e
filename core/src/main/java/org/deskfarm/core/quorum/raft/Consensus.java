package org.deskfarm.core.quorum.raft;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderBackoffResetTask;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftAppended;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.RaftSnapshotPart;
import org.deskfarm.format.wire.RaftSnapshotPull;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatMessage;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, run on the loop. The library replicates, votes and commits; when to hold an
 * election is left to {@link Elections}, what has reached the disk to {@link RaftLogStore}, and
 * when a message may leave to {@link Outbox}. That takes some of the library's inner classes, and
 * nothing outside this package's Raft files sees them.
 */
public final class Consensus {
  /** How long the library stands by a leader, unless {@link #forgetLeader} cuts it short. */
  private static final int LOYALTY_SECONDS = 3_600;

  private static final int PADDING_ENTRIES = 64;

  private static final long LOADED_BYTES_PER_MILLI = 10_000;

  private final Loop loop;
  private final SeatDisk disk;
  private final RaftStateMachine machine;
  private final RaftLogStore journal;
  private final Outbox outbox;
  private final Runnable changed;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final FirstCommit firstCommit;
  private final Laggards laggards;
  private final SnapshotWindows windows = new SnapshotWindows();
  private final LongAppends longAppends = new LongAppends(member -> follower(member) != null);

  /** The library's clock. It moves only when we have given up on a leader. */
  private long clockMillis;

  private boolean stopped;

  /** {@code changed} is called after each step of the node. */
  public Consensus(
      Loop loop,
      SeatDisk disk,
      StoredSeat stored,
      RaftStateMachine machine,
      Outbox.Sender sender,
      Runnable changed) {
    this.loop = loop;
    this.disk = disk;
    this.machine = machine;
    this.changed = changed;
    journal = new RaftLogStore(loop, disk, machine.fuse, stored);
    Outbox.Sender trimming = (to, message) -> sender.send(to, longAppends.trim(to, message));
    outbox = new Outbox(journal, machine.fuse, trimming, this::lastIndex);
    InstantSource clock = () -> Instant.ofEpochMilli(clockMillis);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP)
                .setConfig(config(stored))
                .setRestoredState(RaftModels.restore(stored))
                .setStateMachine(machine)
                .setStore(journal)
                .setExecutor(new OnLoop())
                .setTransport(outbox)
                .setRandom(Random.from(loop.random()))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
    machine.fuse.check();
    state = node.state();
    laggards = new Laggards(loop, state);
    firstCommit = new FirstCommit(state, this::handle);
    node.start().join();
    machine.fuse.check();
    forgetLeader();
    // It starts with a pre-vote of its own accord.
    outbox.discard();
    state.toFollower(state.term());
  }

  /**
   * The library's log is a ring that silently overwrites its oldest entries when it is loaded, and
   * a log whose compactions failed may be of any length.
   */
  private static RaftConfig config(StoredSeat stored) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LOYALTY_SECONDS)
        .setCommitCountToTakeSnapshot(SnapshotSpacing.MOST_ENTRIES)
        .setMaxPendingLogEntryCount(
            RaftConfig.DEFAULT_MAX_PENDING_LOG_ENTRY_COUNT + stored.entries().size())
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  public void stop() {
    stopped = true;
    journal.close();
  }

  public int term() {
    return state.term();
  }

  public boolean leading() {
    return state.role() == RaftRole.LEADER;
  }

  boolean candidate() {
    return state.role() == RaftRole.CANDIDATE;
  }

  public long lastIndex() {
    return state.log().lastLogOrSnapshotIndex();
  }

  public Position end() {
    return Positions.of(
        journal.charter().getEpoch(), state.log().lastLogOrSnapshotTerm(), lastIndex());
  }

  public long commitIndex() {
    return state.commitIndex();
  }

  public long snapshotIndex() {
    return state.log().snapshotIndex();
  }

  /** How long a slow PC may take to restore the snapshot, and say nothing meanwhile. */
  public long loadingMillis() {
    return machine.snapshotBytes() / LOADED_BYTES_PER_MILLI;
  }

  /** Beyond the time that it takes to restore and write a snapshot, if one has just come. */
  public long diskLagMillis() {
    return Math.max(
        0, journal.lagMillis() - (journal.savesReceivedSnapshot() ? loadingMillis() : 0));
  }

  /** The newest membership in the log, which is the one in force. */
  public Membership membership() {
    return RaftModels.membership(state.members(), state.votingMembers());
  }

  public long membershipIndex() {
    return state.effectiveGroupMembers().getLogIndex();
  }

  public StoredSeat stored() {
    return RaftModels.store(journal.charter(), state);
  }

  public void amend(SeatCharter charter) {
    journal.amend(charter);
  }

  /** While leading: the last entry that a member is known to have on its disk. */
  public long acknowledged(Member member) {
    if (leading() && member.equals(journal.charter().getMember())) {
      return state.leaderState().flushedLogIndex();
    }
    FollowerState follower = follower(member);
    return follower == null ? 0 : follower.matchIndex();
  }

  /** From now until {@link #forgetLeader}, other candidates are refused. */
  void standByLeader() {
    node.leaderHeartbeatReceived();
  }

  void forgetLeader() {
    clockMillis += TimeUnit.SECONDS.toMillis(LOYALTY_SECONDS);
    state.leader(null);
  }

  /** Gives up any candidacy or leadership, and moves on to {@code term} if it is later. */
  public void stepDown(int term) {
    step(() -> node.toFollower(Math.max(term, term())));
  }

  void campaign() {
    step(
        () -> {
          state.toFollower(term());
          if (state.votingMemberCount() > 1) {
            node.preCandidate();
          } else {
            node.toCandidate(false);
            int term = term();
            journal.whenSynced(() -> winAlone(term));
          }
        });
  }

  /** False if the entry must be offered again later. */
  public boolean propose(RaftOperation operation) {
    Object entry = RaftModels.decode(machine.marked(operation));
    long before = lastIndex();
    step(() -> node.replicate(entry).isDone());
    return lastIndex() > before;
  }

  /** As {@link #propose}. Each member takes a snapshot there, so empty entries may come first. */
  public boolean proposeSwitch(RaftOperation last) {
    var filler = RaftOperation.newBuilder().setBatch(RaftBatch.getDefaultInstance()).build();
    while (!SnapshotSpacing.leavesRoomAfter(lastIndex() + 1)) {
      if (!propose(filler)) {
        return false;
      }
    }
    return propose(last);
  }

  /**
   * For a leader. Only a snapshot takes erased data off the members' disks, or large entries out of
   * their memory, and the library allows one only after some thousands of entries. In a quiet
   * office that takes a day, so empty ones are logged, a few at a time.
   */
  public void hastenSnapshot() {
    if (machine.logKeepsErasedData() || machine.tail.tooLong()) {
      var empty = RaftOperation.newBuilder().setBatch(RaftBatch.getDefaultInstance()).build();
      for (long pending = lastIndex() - state.lastApplied(); pending < PADDING_ENTRIES; pending++) {
        var _ = propose(empty);
      }
    }
  }

  /** Finds out, by a round of messages and no clock, whether this member still leads. */
  public void confirm(Consumer<Boolean> result) {
    step(
        () ->
            node.query("confirm", QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .whenComplete(
                    (_, failure) -> loop.executeFirst(() -> result.accept(failure == null)))
                .isDone());
  }

  /** Sends a member what it lacks now, without waiting for an earlier message to time out. */
  public void resend(Member member) {
    FollowerState follower = follower(member);
    if (follower != null) {
      follower.resetRequestBackoff();
      step(() -> node.sendAppendEntriesRequest(RaftModels.endpoint(member)));
    }
  }

  /** Tells every member the commit index, in case the last word of it was lost. */
  public void remind() {
    step(node::broadcastAppendEntriesRequest);
  }

  public void receive(Member from, SeatMessage message) {
    laggards.heard(from);
    if (message.getVote().getTrial() && message.getTerm() > term() + 1) {
      // The library ignores the term of a refused pre-vote, so the best log could lag for ever.
      stepDown(message.getTerm());
      return;
    }
    if (message.hasVote() && candidate()) {
      machine.standIn(term());
    }
    if (message.hasAppended() && leading() && message.getTerm() == term()) {
      longAppends.answered(from, message);
      if (!message.getAppended().getSuccess()) {
        handle(from, skipBack(from, message));
        return;
      }
      if (message.getAppended().getLastIndex() > lastIndex()) {
        // Only a log that was put back to a backup lacks what it sent out in this very term.
        stepDown(term() + 1);
        return;
      }
      if (!machine.reigning() && firstCommit.holdsBack(from, message)) {
        return;
      }
    }
    // Only leaders serve snapshots, though the library would let a deposed one carry on.
    if (!message.hasSnapshotPull() || leading()) {
      handle(from, message);
    }
    if (message.getAppended().getSuccess()) {
      sendHeldEntries(from);
    } else if (message.hasSnapshotPull() && message.getTerm() == term()) {
      sendPartsAhead(from, message.getSnapshotPull());
    }
  }

  private Checksummed keep(RaftSnapshotPart part) {
    return part.getNumber() < SeatDisk.UNSPOOLED_PARTS
        ? new Checksummed(part.getContent())
        : disk.spool(part.getContent());
  }

  private void sendPartsAhead(Member member, RaftSnapshotPull pull) {
    FollowerState follower = follower(member);
    if (follower != null && pull.getIndex() == snapshotIndex()) {
      windows
          .advance(member, term(), pull, state.log().snapshotEntry().getSnapshotChunkCount())
          .forEach(
              part -> {
                follower.resetRequestBackoff();
                step(
                    () ->
                        node.sendSnapshotChunk(RaftModels.endpoint(member), pull.getIndex(), part));
              });
    }
  }

  /** The library holds entries back for any answer, but sends them only after one that has news. */
  private void sendHeldEntries(Member member) {
    FollowerState follower = follower(member);
    if (follower != null
        && !follower.isRequestBackoffSet()
        && follower.nextIndex() <= lastIndex()) {
      resend(member);
    }
  }

  private void handle(Member from, SeatMessage message) {
    step(
        () -> node.handle(RaftMessages.decode(RaftModels.endpoint(from), message, this::keep)),
        message.hasSnapshotPart());
  }

  /** The library goes back one entry per round trip, which would take a new standby seconds. */
  private SeatMessage skipBack(Member from, SeatMessage message) {
    FollowerState follower = follower(from);
    RaftAppended refusal = message.getAppended();
    long next = refusal.getLastIndex() + 2;
    if (follower == null
        || refusal.getRefusedIndex() != follower.nextIndex()
        || next >= follower.nextIndex()
        || refusal.getLastIndex() < follower.matchIndex()) {
      return message;
    }
    follower.nextIndex(next);
    return message.toBuilder().setAppended(refusal.toBuilder().setRefusedIndex(next)).build();
  }

  private void winAlone(int term) {
    if (candidate() && term() == term) {
      machine.standIn(term);
      step(node::toLeader);
    }
  }

  private @Nullable FollowerState follower(Member member) {
    return leading()
        ? state.leaderState().getFollowerStateOrNull(RaftModels.endpoint(member))
        : null;
  }

  private void step(Runnable action) {
    step(action, false);
  }

  private void step(Runnable action, boolean snapshotArriving) {
    if (stopped) {
      return;
    }
    long logEnd = lastIndex();
    action.run();
    if (SnapshotSpacing.allowsOne(state)
        && machine.worthASnapshot()
        && !candidate()
        && !laggards.wouldStartAgain(loadingMillis())) {
      laggards.keepingEntries(() -> node.takeSnapshot().isDone());
    }
    machine.fuse.check();
    journal.saveSnapshot(state, snapshotArriving);
    outbox.flush();
    if (leading() && lastIndex() > logEnd) {
      int term = term();
      long index = lastIndex();
      journal.whenSynced(() -> countOwnCopy(term, index));
    }
    changed.run();
  }

  private void countOwnCopy(int term, long index) {
    if (leading() && term() == term) {
      state.leaderState().flushedLogIndex(index);
      firstCommit.releaseIfSafe();
    }
    if (leading() && term() == term) {
      step(node::tryAdvanceCommitIndex);
    }
  }

  private final class OnLoop implements RaftNodeExecutor {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    /** The library submits only flushes, which would count entries that are not yet synced. */
    @Override
    public void submit(Runnable task) {}

    /** Of the library's timers, only the one that repeats unanswered messages is kept. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      if (task instanceof LeaderBackoffResetTask) {
        loop.after(unit.toMillis(delay), () -> step(task));
      }
    }
  }
}
