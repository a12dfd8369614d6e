package org.deskfarm.core.seats;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Link;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyPull;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refound;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer's side of recovery: it says what it has, hands its copy over, and founds an epoch. */
final class Refounder {
  private static final Logger LOG = LoggerFactory.getLogger(Refounder.class);

  private final SeatPorts ports;
  private final RaftMemberLifecycle lifecycle;
  private final boolean mayHoldSeat;

  /** The copy, while an administrator is pulling it. */
  private @Nullable CatalogueCopy served;

  private @Nullable CopyDownload refounding;
  private boolean reporting;

  Refounder(SeatPorts ports, RaftMemberLifecycle lifecycle, boolean mayHoldSeat) {
    this.ports = ports;
    this.lifecycle = lifecycle;
    this.mayHoldSeat = mayHoldSeat;
  }

  void receive(Link administrator, RecoveryMessage message) {
    switch (message.getKindCase()) {
      case SURVEY -> {
        // The survey is repeated faster than a large copy is read.
        if (!reporting) {
          reporting = true;
          ports.shelf().fetch(copy -> report(administrator, message.getSurvey(), copy));
        }
      }
      case PULL -> serve(administrator, message.getPull());
      case REFOUND -> refound(administrator, message.getRefound());
      case PART -> {
        if (refounding != null) {
          refounding.receive(administrator, message.getPart());
        }
      }
      default -> {}
    }
  }

  private void serve(Link to, CopyPull pull) {
    if (served != null && served.getHead().equals(pull.getHead())) {
      CopyDownload.serve(to, pull, served);
      served = pull.getNumber() + 1 < served.getPartsCount() ? served : null;
    } else {
      ports
          .shelf()
          .fetch(
              copy -> {
                served = copy;
                CopyDownload.serve(to, pull, copy);
              });
    }
  }

  private void report(Link to, Position seen, CatalogueCopy copy) {
    reporting = false;
    Seat seat = lifecycle.seat();
    var holdings = Holdings.newBuilder().setMayHoldSeat(mayHoldSeat);
    if (seat != null && seat.lead() != null) {
      holdings.setLeading(true).setContradicted(seat.contradicted() || !seat.includes(seen));
    }
    if (copy.hasHead()) {
      holdings.setCopy(copy.getHead());
    }
    StoredSeat log = lifecycle.stored();
    if (log != null) {
      List<LogRecord> records = log.changes();
      long time = records.isEmpty() ? 0 : records.getLast().getTimeMillis();
      holdings.setLog(CopyHead.newBuilder().setPosition(log.end()).setTimeMillis(time));
    }
    CopyDownload.send(to, RecoveryMessage.newBuilder().setHoldings(holdings));
  }

  private void refound(Link from, Refound order) {
    long epoch = order.getEpoch();
    if (refounding != null || !isNew(epoch)) {
      return;
    }
    if (order.hasCopy()) {
      refounding =
          new CopyDownload(
              ports.loop(),
              from,
              order.getCopy(),
              copy -> {
                refounding = null;
                copy.ifPresent(whole -> found(epoch, whole));
              });
      return;
    }
    StoredSeat log = lifecycle.stored();
    if (log != null) {
      // Entries not known to be committed are kept too: they may have been, and do no harm if not.
      found(epoch, Machine.stateIn(log.parts()), log.changes());
    }
  }

  private void found(long epoch, CatalogueCopy opened) {
    List<ByteString> parts = opened.getPartsList();
    int state = parts.size() - opened.getHead().getBatches();
    List<LogRecord> changes = new ArrayList<>();
    try {
      for (ByteString batch : parts.subList(state, parts.size())) {
        for (ByteString record : RaftBatch.parseFrom(batch).getRecordsList()) {
          changes.add(LogRecord.parseFrom(record));
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    found(epoch, parts.subList(0, state), changes);
  }

  private void found(long epoch, List<ByteString> state, List<LogRecord> changes) {
    if (isNew(epoch)) {
      LOG.warn("Founding epoch {} on an administrator's order", epoch);
      Replica replica = ports.replicas().get();
      replica.restore(state);
      changes.forEach(replica::apply);
      replica.recovered();
      lifecycle.found(epoch, replica.snapshot());
    }
  }

  private boolean isNew(long epoch) {
    return epoch > Math.max(ports.directory().epoch(), lifecycle.epoch());
  }
}
