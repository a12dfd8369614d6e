package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.PeerInfo;

/** Takes peers out of the store for good. */
public final class Departures {
  private final Catalogue catalogue;

  Departures(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  public boolean knows(String name) {
    return catalogue.peers.named(name) != null;
  }

  /** The peers that are present, or are expected back. */
  public Stream<PeerInfo> members() {
    return catalogue.peers.all().stream().filter(peer -> !peer.lost).map(peer -> peer.info);
  }

  public boolean isDraining(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    return peer != null && !peer.stays();
  }

  /** From now on the peer is given nothing, and repair doesn't count its copies. */
  public void drain(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    if (peer == null) {
      throw new Refused(NOT_FOUND, "no peer named " + name + " has ever been present");
    }
    Stream<PeerRecord> others = catalogue.peers.all().stream().filter(other -> !other.equals(peer));
    if (others.filter(PeerRecord::takesCopies).count() < COPIES) {
      throw new Refused(UNAVAILABLE, "three copies need three other peers; join more first");
    }
    peer.info = peer.info.toBuilder().setDraining(true).build();
  }

  public void cancelDrain(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    if (peer == null || !peer.info.getDraining()) {
      throw new Refused(NOT_FOUND, "no peer named " + name + " is being drained");
    }
    peer.info = peer.info.toBuilder().clearDraining().build();
  }

  /** Counts the peers' copies as lost, so that repair begins at once. */
  public void dismiss(List<String> names, boolean force) {
    List<PeerRecord> leaving =
        names.stream().map(catalogue.peers::named).filter(Objects::nonNull).toList();
    long only = force ? 0 : heldOnlyBy(leaving);
    if (only > 0) {
      throw new Refused(
          UNAVAILABLE,
          (names.size() == 1
                  ? "%s has the only copy of %d objects; drain it, or lose them with `peer revoke"
                      + " --force`"
                  : "%s have every copy of %d objects; drain some, or lose them with --force")
              .formatted(String.join(", ", names), only));
    }
    for (PeerRecord peer : leaving) {
      peer.info = peer.info.toBuilder().clearDraining().build();
      peer.sweptAt = Sweeps.NEVER_AWAITED;
      catalogue.peers.lose(peer);
      catalogue.holdings.lose(peer);
    }
  }

  private long heldOnlyBy(List<PeerRecord> peers) {
    ObjectTable table = catalogue.objects;
    long count = 0;
    for (PeerRecord peer : peers) {
      for (long id : table.objectsOf(peer)) {
        if (table.kind(id) != ObjectPurpose.PARITY && table.holds(id) > 0) {
          List<PeerRecord> holders = table.holders(id);
          count += holders.getFirst().equals(peer) && peers.containsAll(holders) ? 1 : 0;
        }
      }
    }
    return count;
  }
}
