package org.deskfarm.core.seats;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyPull;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/** The leader's handing out of sealed copies of the catalogue, to peers that hold no log. */
final class Archivist {
  private static final int KEEPERS = 12;
  private static final long LEAST_GAP_MILLIS = 5_000;

  /** Copies are spaced out so as to take about 2 MB/s of the leader's port. */
  private static final long BYTES_PER_MILLI = 2_000;

  /** A new leader has enough to do until a crowd has called on it and been reconciled. */
  private static final int ARRIVALS_BEFORE_FIRST = 8;

  /** After this long, the copy's memory is given back. */
  private static final long OFFER_MILLIS = 120_000;

  private final Loop loop;
  private final Network network;
  private final CopyShelf shelf;
  private final Supplier<Seat.@Nullable Lead> leading;
  private CatalogueCopy offered = CatalogueCopy.getDefaultInstance();
  private Position archived = Position.getDefaultInstance();
  private final Set<String> supplied = new HashSet<>();
  private long offeredAt;
  private long nextAt;
  private boolean running;

  Archivist(Loop loop, Network network, CopyShelf shelf, Supplier<Seat.@Nullable Lead> leading) {
    this.loop = loop;
    this.network = network;
    this.shelf = shelf;
    this.leading = leading;
  }

  /** Called when this peer begins to lead so many others. */
  void start(int peers) {
    nextAt = Math.max(nextAt, loop.now() + ARRIVALS_BEFORE_FIRST * Timing.arrivalMillis(peers));
    if (!running) {
      running = true;
      loop.after(LEAST_GAP_MILLIS, this::round);
    }
  }

  void serve(Link keeper, CopyPull pull) {
    CopyDownload.serve(keeper, pull, offered);
    if (pull.getHead().equals(offered.getHead())
        && pull.getNumber() == offered.getPartsCount() - 1) {
      supplied.add(keeper.remote().name());
    }
  }

  private void round() {
    Seat.Lead lead = leading.get();
    running = lead != null;
    if (lead == null || loop.now() - offeredAt > OFFER_MILLIS) {
      offered = CatalogueCopy.getDefaultInstance();
    }
    if (lead == null) {
      return;
    }
    loop.after(LEAST_GAP_MILLIS, this::round);
    if (loop.now() < nextAt) {
      return;
    }
    Position position = lead.log().position();
    if (!position.equals(archived)) {
      archived = position;
      supplied.clear();
    }
    List<Contact> keepers =
        keepers(lead).filter(peer -> !supplied.contains(peer.getName())).toList();
    if (!keepers.isEmpty()) {
      List<ByteString> snapshot = lead.replica().snapshot();
      long bytes = snapshot.stream().mapToLong(ByteString::size).sum();
      nextAt = loop.now() + bytes * keepers.size() / BYTES_PER_MILLI;
      var head = CopyHead.newBuilder().setPosition(position).setTimeMillis(loop.wallClock());
      shelf.seal(snapshot, parts -> offer(head.setParts(parts.size()).build(), parts, keepers));
    }
  }

  private void offer(CopyHead head, List<ByteString> parts, List<Contact> keepers) {
    offered = CatalogueCopy.newBuilder().setHead(head).addAllParts(parts).build();
    offeredAt = loop.now();
    keepers.forEach(
        peer -> CopyDownload.send(network.to(peer), RecoveryMessage.newBuilder().setOffer(head)));
  }

  private static Stream<Contact> keepers(Seat.Lead lead) {
    Seating seating = lead.log().seating();
    Set<String> members = new HashSet<>();
    seating.getSeatsList().forEach(seat -> members.add(seat.getName()));
    seating.getStandbysList().forEach(standby -> members.add(standby.getName()));
    return lead.leadership().candidates().stream()
        .map(PeerInfo::getContact)
        .filter(peer -> !members.contains(peer.getName()))
        .limit(KEEPERS);
  }
}
