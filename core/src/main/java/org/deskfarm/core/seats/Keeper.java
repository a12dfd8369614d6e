package org.deskfarm.core.seats;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refound;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer's side of recovery: it keeps a copy, says what it has, and founds an epoch when told. */
final class Keeper {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

  private final Loop loop;
  private final Directory directory;
  private final CopyShelf shelf;
  private final Tenure tenure;
  private final Supplier<Replica> replicas;

  /** The copy on the shelf, once an administrator has asked about it. */
  private @Nullable CatalogueCopy fetched;

  private @Nullable CopyDownload keeping;
  private @Nullable CopyDownload refounding;

  Keeper(
      Loop loop, Directory directory, CopyShelf shelf, Tenure tenure, Supplier<Replica> replicas) {
    this.loop = loop;
    this.directory = directory;
    this.shelf = shelf;
    this.tenure = tenure;
    this.replicas = replicas;
  }

  void fromPeer(Link from, RecoveryMessage message) {
    if (message.hasOffer() && keeping == null && directory.leads(from.remote().name())) {
      keeping =
          new CopyDownload(
              loop,
              from,
              message.getOffer(),
              copy -> {
                keeping = null;
                fetched = null;
                copy.ifPresent(shelf::keep);
              });
    } else if (message.hasPart() && keeping != null) {
      keeping.receive(from, message.getPart());
    }
  }

  void fromAdministrator(Link from, RecoveryMessage message) {
    switch (message.getKindCase()) {
      case SURVEY -> withCopy(copy -> report(from, message.getSurvey(), copy));
      case PULL -> withCopy(copy -> CopyDownload.serve(from, message.getPull(), copy));
      case REFOUND -> refound(from, message.getRefound());
      case PART -> {
        if (refounding != null) {
          refounding.receive(from, message.getPart());
        }
      }
      default -> {}
    }
  }

  private void withCopy(Consumer<CatalogueCopy> use) {
    if (fetched != null) {
      use.accept(fetched);
      return;
    }
    shelf.fetch(
        copy -> {
          fetched = copy;
          use.accept(copy);
        });
  }

  private void report(Link to, Position seen, CatalogueCopy copy) {
    Seat seat = tenure.seat();
    var holdings = Holdings.newBuilder();
    if (seat != null && seat.lead() != null) {
      holdings.setLeading(true).setContradicted(seat.contradicted() || !seat.includes(seen));
    }
    if (copy.hasHead()) {
      holdings.setCopy(copy.getHead());
    }
    StoredSeat log = tenure.stored();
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
              loop,
              from,
              order.getCopy(),
              copy -> {
                refounding = null;
                copy.ifPresent(whole -> found(epoch, whole.getPartsList(), List.of()));
              });
      return;
    }
    StoredSeat log = tenure.stored();
    if (log != null) {
      // Entries not known to be committed are kept too: they may have been, and do no harm if not.
      found(epoch, Machine.stateIn(log.parts()), log.changes());
    }
  }

  private void found(long epoch, List<ByteString> state, List<LogRecord> changes) {
    if (isNew(epoch)) {
      LOG.warn("Founding epoch {} on an administrator's order", epoch);
      Replica replica = replicas.get();
      replica.restore(state);
      changes.forEach(replica::apply);
      replica.recovered();
      tenure.found(epoch, replica.snapshot());
      fetched = null;
    }
  }

  private boolean isNew(long epoch) {
    return epoch > Math.max(directory.epoch(), tenure.epoch());
  }
}
