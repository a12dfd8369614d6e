package org.deskfarm.core.quorum.member;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Barrier;
import org.deskfarm.core.quorum.log.DurabilityLevel;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;

/** The log as one spell of leading sees it. Records and reads that arrive together go together. */
final class LeaderLog implements Replica.Log {
  private static final int BATCH_BYTES = 1 << 20;
  private static final long RETRY_MILLIS = 20;

  private final Loop loop;
  private final MetadataBackupStore shelf;
  private final Consensus consensus;
  private final RaftStateMachine machine;
  private final MembershipManager membershipManager;
  private final AgreedClock clock;
  private final Acknowledgements acknowledgements;
  private final MetadataBackupSender backupSender;
  private final Barrier barrier;
  private final Deque<ByteString> unproposed = new ArrayDeque<>();
  private final Deque<Consumer<Reply>> unapplied = new ArrayDeque<>();
  private List<Runnable> reads = new ArrayList<>();
  private boolean confirming;
  private boolean switching;
  private boolean over;

  LeaderLog(
      SeatPorts ports,
      Consensus consensus,
      RaftStateMachine machine,
      MembershipManager membershipManager,
      AgreedClock clock,
      Acknowledgements acknowledgements,
      MetadataBackupSender backupSender) {
    this.backupSender = backupSender;
    loop = ports.loop();
    shelf = ports.shelf();
    this.clock = clock;
    this.acknowledgements = acknowledgements;
    this.consensus = consensus;
    this.machine = machine;
    this.membershipManager = membershipManager;
    barrier = new Barrier(loop, this::enqueue);
    machine.onApplied(reply -> unapplied.removeFirst().accept(reply));
  }

  void end() {
    over = true;
    machine.onApplied(_ -> {});
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    barrier.append(record, applied);
  }

  @Override
  public void decide(Runnable decision) {
    barrier.decide(() -> runUnlessOver(decision));
    loop.executeFirst(this::propose);
  }

  @Override
  public Release release() {
    return machine.release;
  }

  @Override
  public void switchTo(String release) {
    endWith(RaftOperation.newBuilder().setSwitchTo(release).build());
  }

  @Override
  public void stopForLaterRelease() {
    String earliest = Releases.justAfter(release().getVersion());
    endWith(RaftOperation.newBuilder().setSwitchTo(earliest).setOrLater(true).build());
  }

  private void endWith(RaftOperation last) {
    decide(
        () -> {
          if (!switching) {
            switching = true;
            backupSender.leaveOnlySnapshots(() -> proposeSwitch(last));
          }
        });
  }

  private void proposeSwitch(RaftOperation last) {
    if (!over && !consensus.proposeSwitch(last)) {
      loop.after(RETRY_MILLIS, () -> proposeSwitch(last));
    }
  }

  private void enqueue(LogRecord record, Consumer<Reply> applied) {
    if (switching) {
      return;
    }
    // An idle log doesn't wait for the loop's backlog, which is seconds long in a new leader.
    if (record.getJob().hasCancel()
        || (unproposed.isEmpty() && (barrier.busy() || unapplied.isEmpty()))) {
      loop.executeFirst(this::propose);
    } else if (unproposed.isEmpty()) {
      loop.execute(this::propose);
    }
    unproposed.add(
        record.toBuilder().setTimeMillis(clock.now()).setTimeAgreed(true).build().toByteString());
    unapplied.add(applied);
  }

  @Override
  public void read(Runnable read) {
    reads.add(read);
    if (!confirming) {
      confirming = true;
      loop.execute(this::confirm);
    }
  }

  @Override
  public void readSoon(Runnable read) {
    consensus.confirm(
        stillLeading -> {
          if (stillLeading) {
            loop.executeSoon(() -> runUnlessOver(read));
          } else {
            read(read);
          }
        });
  }

  @Override
  public void whenKept(DurabilityLevel stake, Runnable action) {
    if (!over) {
      acknowledgements.whenKept(stake, () -> runUnlessOver(action));
    }
  }

  @Override
  public void whenAgreed(Runnable action) {
    membershipManager.audit.whenAgreed(() -> runUnlessOver(action));
  }

  @Override
  public long agreedTime(long own) {
    return clock.now();
  }

  @Override
  public long tailBytes() {
    return machine.tail.bytes();
  }

  @Override
  public void shortenTail(long bytes) {
    machine.tail.shortenTo(bytes);
  }

  @Override
  public CopyPiece seal(CopyLabel label, ByteString content) {
    return shelf.seal(label, content);
  }

  @Override
  public Position position() {
    return machine.position();
  }

  @Override
  public Seating seating() {
    return membershipManager.seating();
  }

  @Override
  public Replica.Voters voters() {
    return membershipManager.census();
  }

  private void propose() {
    while (!over && !unproposed.isEmpty()) {
      var batch = RaftBatch.newBuilder();
      long bytes = 0;
      while (!unproposed.isEmpty()
          && (bytes == 0 || bytes + unproposed.getFirst().size() <= BATCH_BYTES)) {
        bytes += unproposed.getFirst().size();
        batch.addRecords(unproposed.removeFirst());
      }
      if (!consensus.propose(RaftOperation.newBuilder().setBatch(batch).build())) {
        batch.getRecordsList().reversed().forEach(unproposed::addFirst);
        loop.after(RETRY_MILLIS, this::propose);
        return;
      }
    }
  }

  private void confirm() {
    List<Runnable> batch = reads;
    reads = new ArrayList<>();
    confirming = !over && !batch.isEmpty();
    if (confirming) {
      consensus.confirm(
          stillLeading -> {
            if (stillLeading) {
              batch.forEach(read -> loop.execute(() -> runUnlessOver(read)));
            } else {
              reads.addAll(0, batch);
            }
            loop.after(stillLeading ? 0 : RETRY_MILLIS, this::confirm);
          });
    }
  }

  private void runUnlessOver(Runnable read) {
    if (!over) {
      read.run();
    }
  }
}
