package org.deskfarm.transfer;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.core.transfer.SumPlan;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.CheckReport;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.ReadObject;
import org.deskfarm.format.wire.ReadObjects;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.Streams;
import org.deskfarm.net.TrunkPacers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The peers that hold objects, as one process sees them from where it sits. */
public final class Holders {
  private static final Logger log = LoggerFactory.getLogger(Holders.class);

  private final Streams streams;
  private final String floor;
  private final @Nullable LocalStore local;
  private final PeerChooser chooser;
  private final Ticks ticks = new Ticks();
  private final Lags lags = new Lags(ticks);

  /** {@code local} is null in a client. */
  public Holders(Streams streams, String floor, @Nullable LocalStore local) {
    this.streams = streams;
    this.floor = floor;
    this.local = local;
    chooser =
        new PeerChooser(
            floor,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            () -> ThreadLocalRandom.current().nextLong(),
            streams::connectedTo);
    streams.sitOn(floor);
  }

  /** Copies a whole object from the first source that has a good copy. */
  public <T> T copy(ObjectRef object, List<Contact> sources, Bytes.Receiver<T> receiver)
      throws IOException, InterruptedException {
    long id = object.getId();
    var read = ReadObjects.newBuilder().addObjects(ReadObject.newBuilder().setObject(id));
    var request = TransferRequest.newBuilder().setRead(read);
    for (Contact source : chooser.suspectsLast(sources)) {
      try (BulkStream stream = open(source, request)) {
        long length = new Lengths(stream).take();
        if (length == object.getSize()) {
          return receiver.receive(Bytes.of(stream, length).checkedBy(ObjectVerifier.ofObject(id)));
        }
      } catch (BulkStream.Broken e) {
        chooser.complainOf(source.getName());
      } catch (DamagedObjectException e) {
        reportDamage(source, e);
      }
    }
    throw new IOException("no source has a good copy of object " + ObjectIds.name(id));
  }

  /**
   * Computes the first {@code length} bytes of a recipe's sum, trying all its holders, and from the
   * same reading any parity objects for other peers.
   */
  public <T> T sum(
      Recipe recipe, List<Delivery> deliveries, long length, Bytes.Receiver<T> receiver)
      throws IOException, InterruptedException {
    return sum(
        recipe,
        terms ->
            deliveries.isEmpty()
                ? new Sum(this, terms, 0, length)
                : new SharedSum(this, terms, deliveries, length),
        receiver);
  }

  /** The receiver starts again after each failure that the sum passes on. */
  static <T> T sum(Recipe recipe, Function<Recipe, Bytes> sum, Bytes.Receiver<T> receiver)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return receiver.receive(sum.apply(recipe));
      } catch (Sum.TermFailed e) {
        Recipe remaining = SumPlan.after(e.failure(), recipe);
        if (remaining.equals(recipe)) {
          throw e;
        }
        recipe = remaining;
      }
    }
  }

  public void officeHas(int peers) {
    chooser.officeHas(peers);
    streams.bePatient(chooser.leniency());
  }

  public PeerChooser chooser() {
    return chooser;
  }

  Ticks ticks() {
    return ticks;
  }

  @Nullable LocalStore local() {
    return local;
  }

  boolean isSelf(Contact peer) {
    return local != null && local.identity().getPeer().equals(peer.getName());
  }

  /** Fails the transfers that wait on this peer, and prefers others for a while. */
  public void avoid(String peer) {
    chooser.suspect(peer);
    streams.abort(peer);
  }

  public TrunkPacers pacers() {
    return streams.pacers();
  }

  /** Lets the handshakes with peers that are about to be asked in turn run side by side. */
  void prepare(Collection<Contact> peers) {
    peers.forEach(streams::prepare);
  }

  BulkStream open(Contact peer, TransferRequest.Builder request) throws IOException {
    return open(peer, request, false);
  }

  BulkStream open(Contact peer, TransferRequest.Builder request, boolean hasty) throws IOException {
    BulkStream stream =
        hasty
            ? streams.open(peer, hastyPatience(peer))
            : request.getSum().getHasty()
                ? streams.open(peer, streams.learnedPatience())
                : streams.open(peer);
    try {
      if (request.hasWrite() && !request.getWrite().getAnnounce()) {
        stream.sendMessageAhead(request.build().toByteArray());
      } else {
        stream.sendMessage(request.build().toByteArray());
      }
      if (hasty) {
        lags.watch(stream, kindOf(peer, request.hasWrite()), chooser.grace().millis());
      }
      return stream;
    } catch (IOException e) {
      stream.close();
      throw e;
    }
  }

  private Lags.Kind kindOf(Contact peer, boolean write) {
    int distance = floor.isEmpty() ? 0 : Floors.distance(floor, peer.getFloor());
    if (write) {
      return distance > 1 ? Lags.Kind.FAR_WRITE : Lags.Kind.WRITE;
    }
    return distance > 0 ? Lags.Kind.FAR_READ : Lags.Kind.READ;
  }

  private Duration hastyPatience(Contact peer) {
    long learned = streams.learnedPatience().toMillis();
    return Duration.ofMillis(chooser.hastyPatienceMillis(peer.getName(), learned));
  }

  /** Has a holder check its copies, and passes on its reports. */
  void check(Contact holder, CheckObjects.Builder request, Consumer<CheckReport> reports)
      throws IOException {
    try (BulkStream stream = open(holder, TransferRequest.newBuilder().setCheck(request))) {
      CheckReport report;
      do {
        report = CheckReport.parseFrom(stream.receiveMessage());
        reports.accept(report);
      } while (!report.getDone());
    }
  }

  /** A holder takes nobody's word for damage: it looks for itself. */
  void reportDamage(Contact holder, DamagedObjectException damage) throws IOException {
    log.warn(
        "Peer {} sent a damaged copy, which is not used: {}",
        holder.getName(),
        damage.getMessage());
    try {
      check(holder, CheckObjects.newBuilder().addObjects(damage.object()), _ -> {});
    } catch (BulkStream.Broken e) {
      chooser.suspect(holder.getName());
    }
  }
}
