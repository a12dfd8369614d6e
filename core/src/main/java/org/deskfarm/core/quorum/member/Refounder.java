package org.deskfarm.core.quorum.member;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.raft.LoggedState;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyPull;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.Readiness;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refound;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer's side of recovery: it says what it has, holds still, hands its copy over, and founds an
 * epoch.
 */
final class Refounder {
  private static final Logger LOG = LoggerFactory.getLogger(Refounder.class);
  private static final long TICK_MILLIS = 100;

  /**
   * A freeze that is not renewed lapses. It goes by ticks, since building a state stops the loop.
   */
  private static final int FROZEN_TICKS = 50;

  /** A confirmation that took longer may be from a command that has since given up. */
  private static final long CONFIRMATION_MILLIS = 3_000;

  private static final long IN_TOUCH_MILLIS = 1_200;

  private final SeatPorts ports;
  private final Loop loop;
  private final RaftMemberLifecycle lifecycle;
  private final PeerInfo self;

  /** The copy, while an administrator is pulling it. */
  private @Nullable CatalogueCopy served;

  /** The administrators who wait while the copy is read, and what each has seen. */
  private final Map<Link, Position> surveyors = new LinkedHashMap<>();

  private @Nullable Freeze freeze;

  /** One attempt at recovery, for as long as its command runs. */
  private static final class Freeze {
    final long epoch;

    /** Who led when it began. */
    final Holdings leadership;

    int ticksLeft;
    @Nullable CopyDownload download;
    @Nullable List<ByteString> state;
    CopyHead origin = CopyHead.getDefaultInstance();

    Freeze(long epoch, Holdings leadership) {
      this.epoch = epoch;
      this.leadership = leadership;
    }
  }

  Refounder(SeatPorts ports, RaftMemberLifecycle lifecycle, PeerInfo self) {
    this.ports = ports;
    this.lifecycle = lifecycle;
    this.self = self;
    loop = ports.loop();
  }

  boolean frozen() {
    return freeze != null;
  }

  void receive(Link administrator, RecoveryMessage message) {
    switch (message.getKindCase()) {
      case SURVEY -> {
        freezeFor(message.getFreezeFor(), message.getSurvey());
        // The survey is repeated faster than a large copy is read.
        boolean reading = !surveyors.isEmpty();
        surveyors.put(administrator, message.getSurvey());
        if (!reading) {
          ports.shelf().fetch(this::reportToAll);
        }
      }
      case PULL -> serve(administrator, message.getPull());
      case REFOUND -> prepare(administrator, message.getRefound());
      case CONFIRMED -> found(message.getConfirmed());
      case PART -> {
        if (freeze != null && freeze.download != null) {
          freeze.download.receive(administrator, message.getPart());
        }
      }
      default -> {}
    }
  }

  private void freezeFor(long epoch, Position seen) {
    if (isNew(epoch) && (freeze == null || freeze.epoch < epoch)) {
      LOG.warn("Holding still, since an administrator is recovering the coordinator");
      if (freeze == null) {
        loop.after(TICK_MILLIS, this::tick);
      }
      freeze = new Freeze(epoch, leadership(seen));
      lifecycle.freeze();
    }
    if (freeze != null && freeze.epoch == epoch) {
      freeze.ticksLeft = FROZEN_TICKS;
    }
  }

  private void tick() {
    if (freeze != null && --freeze.ticksLeft > 0 && isNew(freeze.epoch)) {
      loop.after(TICK_MILLIS, this::tick);
    } else {
      freeze = null;
      lifecycle.thaw();
    }
  }

  private void serve(Link to, CopyPull pull) {
    if (served != null && served.getHead().equals(pull.getHead())) {
      served = CopyDownload.serve(to, pull, served) ? served : null;
    } else {
      ports.shelf().fetch(copy -> served = CopyDownload.serve(to, pull, copy) ? copy : null);
    }
  }

  private void reportToAll(CatalogueCopy copy) {
    surveyors.forEach((administrator, seen) -> report(administrator, seen, copy));
    surveyors.clear();
  }

  private void report(Link to, Position seen, CatalogueCopy copy) {
    var holdings =
        (freeze != null ? freeze.leadership : leadership(seen))
            .toBuilder()
                .setMayHoldSeat(self.getMayHoldSeat() && ports.disk().writable())
                .setRelease(ports.raftTransport().release().getVersion())
                .setFatalEntry(lifecycle.fatalEntry())
                .setSeen(ports.directory().seen())
                .setUnreadable(copy.getUnreadable() || lifecycle.onDisk().damaged());
    if (copy.hasHead()) {
      holdings.setCopy(copy.getHead());
    }
    StoredSeat log = lifecycle.stored();
    if (log != null && !LoggedState.replays(ports.raftTransport().release(), log.batches())) {
      holdings.setUnreadable(true);
    } else if (log != null) {
      CopyHead head = describe(log);
      holdings
          .setLog(head)
          .setSnapshotIndex(
              log.charter().hasOrigin() ? head.getPosition().getIndex() : log.snapshot().getIndex())
          .setLogPutBack(lifecycle.onDisk().copied());
    }
    CopyDownload.send(to, RecoveryMessage.newBuilder().setHoldings(holdings));
  }

  private Holdings leadership(Position seen) {
    Seat seat = lifecycle.seat();
    Seat.Lead lead = seat == null ? null : seat.lead();
    Seating seating = lead != null ? lead.log().seating() : ports.directory().published();
    var holdings = Holdings.newBuilder();
    if (seat != null && lead != null) {
      holdings
          .setLeading(true)
          .setContradicted(
              seat.contradicted() || lead.backupSender().disowned() || !seat.includes(seen));
    }
    if ((seat != null && seat.hasLeader())
        || ports
            .directory()
            .orderedWithin(IN_TOUCH_MILLIS + Timing.leaderBeatMillis(ports.directory().size()))) {
      holdings.setLeader(seating.getLeader().getName()).setLineage(seating.getLineage());
    }
    return holdings.build();
  }

  private CopyHead describe(StoredSeat log) {
    if (log.charter().hasOrigin()) {
      return log.charter().getOrigin();
    }
    CopyHead head =
        CopyHead.newBuilder()
            .setPosition(log.end().toBuilder().setChange(log.lastChange()))
            .setTimeMillis(log.timeMillis())
            .setLineage(log.lineage())
            .setCommitted(Positions.change(log.base()))
            .build();
    Position seen = Positions.change(ports.directory().seen());
    return Positions.before(head.getCommitted(), seen) && Lineages.holds(head, seen)
        ? head.toBuilder().setCommitted(seen).build()
        : head;
  }

  /** Builds the new epoch's state in memory, and answers once it has. */
  private void prepare(Link from, Refound order) {
    Freeze attempt = freeze;
    if (attempt == null || attempt.epoch != order.getEpoch() || attempt.download != null) {
      return;
    }
    if (attempt.state == null && order.hasCopy()) {
      attempt.origin = order.getCopy();
      attempt.download =
          new CopyDownload(
              loop,
              from,
              order.getCopy(),
              copy -> {
                attempt.download = null;
                attempt.state = copy.map(this::replay).orElse(null);
              });
    } else if (attempt.state == null) {
      StoredSeat log = lifecycle.stored();
      log = log == null || order.getBefore() == 0 ? log : log.before(order.getBefore());
      if (log != null) {
        attempt.origin = describe(log);
        // Entries not known to be committed are kept too: they may have been, and do no harm.
        attempt.state = replay(RaftStateMachine.stateIn(log.parts()), log.batches());
      }
    }
    if (attempt.state != null) {
      var ready =
          Readiness.newBuilder()
              .setEpoch(attempt.epoch)
              .setUptimeMillis(loop.now())
              .setClockMillis(loop.wallClock());
      CopyDownload.send(from, RecoveryMessage.newBuilder().setReady(ready));
    }
  }

  private List<ByteString> replay(CatalogueCopy opened) {
    List<ByteString> parts = opened.getPartsList();
    int state = parts.size() - opened.getHead().getBatches();
    return replay(parts.subList(0, state), SealedCopy.batchesOf(opened));
  }

  private List<ByteString> replay(List<ByteString> state, Stream<RaftBatch> batches) {
    Replica replica = ports.replicas().get();
    var replayed = new LoggedState(replica, ports.raftTransport().release());
    replayed.restore(state);
    batches.forEach(batch -> replayed.follow(batch.getLogFormat(), batch, _ -> {}));
    replayed.finishConverting();
    replica.recovered();
    return replica.snapshot();
  }

  private void found(Readiness confirmed) {
    // Only the wall clock runs on while a PC is suspended.
    long delay =
        Math.max(
            loop.now() - confirmed.getUptimeMillis(),
            loop.wallClock() - confirmed.getClockMillis());
    if (freeze != null
        && freeze.state != null
        && freeze.epoch == confirmed.getEpoch()
        && isNew(freeze.epoch)
        && delay <= CONFIRMATION_MILLIS) {
      LOG.warn("Founding epoch {} on an administrator's order", freeze.epoch);
      lifecycle.found(freeze.epoch, freeze.state, freeze.origin);
    }
  }

  private boolean isNew(long epoch) {
    return epoch > Math.max(ports.directory().epoch(), lifecycle.epoch());
  }
}
