package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.microraft.statemachine.StateMachine;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.Reigns;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.format.wire.Reply;

/**
 * The {@link Replica} as Raft's state machine, with a record of which leader wrote which entries.
 */
public final class RaftStateMachine implements StateMachine {
  /** A position from before this many elections is too old to check, and is let pass. */
  private static final int REIGNS_KEPT = 4_096;

  final Fuse fuse = new Fuse();
  public final RecentLog recent = new RecentLog();
  public final RetainedEntries tail = new RetainedEntries();
  public final StateDigests digests;
  public final Release release;
  private final LoggedState state;

  private final Loop loop;
  private final Replica replica;
  private final long epoch;
  private final List<Position> reigns = new ArrayList<>();
  private Position position;
  private Position claim = Position.getDefaultInstance();
  private Consumer<Reply> listener = _ -> {};
  private long replayEnd;
  private LongConsumer replaying = _ -> {};
  private ReleaseSwitch lastSwitch = ReleaseSwitch.getDefaultInstance();
  private boolean superseded;
  private long lastOutput;
  private long outputsKept;
  private long snapshotBytes;
  private long bytesSinceSnapshot;

  /** The index from which a snapshot is due, because the log on disk has what was erased; or 0. */
  private long scrubAt;

  public RaftStateMachine(Loop loop, Replica replica, Release release, long epoch) {
    this.loop = loop;
    this.replica = replica;
    this.epoch = epoch;
    this.release = release;
    state = new LoggedState(replica, release);
    digests = new StateDigests(loop, state);
    position = Positions.of(epoch, 0, 0);
  }

  static SnapshotParts snapshotOf(Reigns head, List<ByteString> state) {
    return SnapshotParts.of(List.of(head.toByteString())).followedBy(state);
  }

  static Reigns reignsIn(List<ByteString> snapshot) {
    try {
      return Reigns.parseFrom(snapshot.getFirst());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> List<T> stateIn(List<T> snapshot) {
    return snapshot.subList(1, snapshot.size());
  }

  /** Where a snapshot with this head was taken. */
  static Position positionOf(Reigns head, long epoch, long index) {
    if (head.getStartsCount() == 0) {
      return Positions.of(epoch, 0, 0);
    }
    var position = head.getStartsList().getLast().toBuilder().setIndex(index);
    return (head.hasChange() ? position.setChange(head.getChange()) : position).build();
  }

  public Replica replica() {
    return replica;
  }

  /** The last entry applied. */
  public Position position() {
    return position;
  }

  public ReleaseSwitch lastSwitch() {
    return lastSwitch;
  }

  /** Whether the log has been handed to a later release. */
  public boolean superseded() {
    return superseded;
  }

  private void noteSwitch(ReleaseSwitch latest) {
    lastSwitch = latest;
    superseded = Releases.isAfter(latest.getRelease(), release.getVersion());
  }

  /** The index at which a job last committed. */
  public long lastOutput() {
    return lastOutput;
  }

  /** The jobs that committed up to this index have been on three PCs. */
  public long outputsKept() {
    return outputsKept;
  }

  /** Prepares the entry with which this member's reign begins, should it win this term. */
  void standIn(int term) {
    claim = Position.newBuilder().setTerm(term).setReign(loop.random().nextLong()).build();
  }

  /** Whether the last entry applied is of this member's latest reign. */
  public boolean reigning() {
    return claim.getTerm() > 0 && position.getReign() == claim.getReign();
  }

  /** A large state is not saved anew, with a pause and a write on every seat, for a few changes. */
  boolean worthASnapshot() {
    return bytesSinceSnapshot >= snapshotBytes / 8 || scrubIsDue();
  }

  long snapshotBytes() {
    return snapshotBytes;
  }

  boolean logKeepsErasedData() {
    return scrubAt > 0;
  }

  private boolean scrubIsDue() {
    return logKeepsErasedData() && position.getIndex() >= scrubAt;
  }

  /** The listener hears each index up to {@code end} before it is applied, and 0 afterwards. */
  public void onReplay(long end, LongConsumer listener) {
    replayEnd = end;
    replaying = listener;
  }

  /** The listener gets the result of each record of this member's reign, in order. */
  public void onApplied(Consumer<Reply> listener) {
    this.listener = listener;
  }

  /** Whether this history includes a commit that someone has seen. */
  public boolean includes(Position seen) {
    if (seen.getEpoch() != epoch) {
      return seen.getEpoch() < epoch;
    }
    return seen.getIndex() <= position.getIndex() && Lineages.includes(reigns, seen);
  }

  @Override
  public Object runOperation(long index, Object operation) {
    if (operation instanceof RaftModels.Held held) {
      fuse.guard(
          () -> {
            LongConsumer note = index <= replayEnd ? replaying : _ -> {};
            note.accept(index);
            run(index, held);
            note.accept(0);
          });
    }
    return operation;
  }

  private void run(long index, RaftModels.Held held) {
    RaftOperation entry = held.checked();
    digests.reached(index - 1);
    Position change = Positions.change(position);
    if (entry.hasReign()) {
      position = entry.getReign().toBuilder().setEpoch(epoch).setIndex(index).build();
      reigns.add(position);
      if (reigns.size() > REIGNS_KEPT) {
        reigns.removeFirst();
      }
    } else {
      position = position.toBuilder().setIndex(index).build();
      bytesSinceSnapshot += entry.getSerializedSize();
    }
    tail.applied(entry.getSerializedSize());
    position = position.toBuilder().setChange(change).build();
    outputsKept = Math.max(outputsKept, entry.getBatch().getOutputsKept());
    long erasures = replica.erasures();
    state.follow(entry.getLogFormat(), entry.getBatch(), this::applied);
    if (replica.erasures() > erasures) {
      // By then each member has taken a snapshot since this record, or may take one.
      scrubAt = index + SnapshotSpacing.FEWEST_ENTRIES;
    }
    if (entry.hasSwitchTo()) {
      noteSwitch(
          ReleaseSwitch.newBuilder()
              .setRelease(entry.getSwitchTo())
              .setOrLater(entry.getOrLater())
              .setPosition(position)
              .build());
    }
    // No keeper's copy gets as far as a switch, so the next release begins each from its snapshot.
    if (!superseded) {
      recent.applied(position, held);
    }
    digests.applied(index);
  }

  private void applied(LoggedState.Effect effect) {
    if (effect.changesForClient()) {
      position = position.toBuilder().setChange(position.toBuilder().clearChange()).build();
    }
    if (effect.commitsJob()) {
      lastOutput = position.getIndex();
    }
    if (reigning()) {
      listener.accept(effect.reply());
    }
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> parts) {
    fuse.guard(
        () -> {
          Reigns head =
              Reigns.newBuilder()
                  .addAllStarts(reigns)
                  .setChange(Positions.change(position))
                  .setLastOutput(lastOutput)
                  .setLastSwitch(lastSwitch)
                  .setOutputsKept(outputsKept)
                  .build();
          List<Checksummed> snapshot = snapshotOf(head, state.snapshot()).unread();
          recent.snapshotTaken(weigh(snapshot));
          tail.snapshotTaken();
          snapshot.forEach(parts);
        });
  }

  @Override
  public void installSnapshot(long index, List<Object> snapshot) {
    fuse.guard(
        () -> {
          List<Checksummed> parts = snapshot.stream().map(Checksummed.class::cast).toList();
          // The last snapshot holds on to the old state, and a large one doesn't fit twice.
          recent.snapshotInstalled(new RecentLog.Base(position, List.of()));
          install(index, new SnapshotParts(parts));
          recent.snapshotInstalled(weigh(parts));
          tail.snapshotInstalled();
        });
  }

  /** Takes a snapshot for the keepers alone. The Raft library allows its own only now and then. */
  public void renewKeepersSnapshot() {
    recent.snapshotTaken(new RecentLog.Base(position, SnapshotParts.of(state.snapshot()).unread()));
  }

  private RecentLog.Base weigh(List<Checksummed> snapshot) {
    var base = new RecentLog.Base(position, stateIn(snapshot));
    snapshotBytes = base.bytes();
    bytesSinceSnapshot = 0;
    scrubAt = scrubIsDue() ? 0 : scrubAt;
    return base;
  }

  private void install(long index, List<ByteString> parts) {
    Reigns head = reignsIn(parts);
    reigns.clear();
    reigns.addAll(head.getStartsList());
    position = positionOf(head, epoch, index);
    lastOutput = head.getLastOutput();
    noteSwitch(head.getLastSwitch());
    outputsKept = head.getOutputsKept();
    state.restore(stateIn(parts));
    digests.installed(index);
  }

  @Override
  public Object getNewTermOperation() {
    return RaftModels.decode(marked(RaftOperation.newBuilder().setReign(claim).build()));
  }

  /** An entry as this release writes it. */
  RaftOperation marked(RaftOperation operation) {
    return operation.toBuilder().setLogFormat(release.getLogFormat()).build();
  }
}
