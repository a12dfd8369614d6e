package org.deskfarm.core.store;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;

/**
 * Refuses what would not fit in the memory of every seat. Whatever is logged is on all of them, so
 * one record too many would end them all, and again at each restart.
 */
final class MemoryLimit {
  private final Catalogue catalogue;
  private final Replica.Log log;

  MemoryLimit(Catalogue catalogue, Replica.Log log) {
    this.catalogue = catalogue;
    this.log = log;
  }

  /** Refuses unless this many more bytes fit. */
  void check(String what, long bytes) {
    Seating seating = log.seating();
    long used = catalogue.footprint();
    Stream.concat(seating.getSeatsList().stream(), seating.getStandbysList().stream())
        .map(seat -> catalogue.peers.named(seat.getName()))
        .filter(Objects::nonNull)
        .map(peer -> peer.info)
        .filter(seat -> !holds(seat, used + bytes))
        .min(Comparator.comparingLong(PeerInfo::getMemoryBytes))
        .ifPresent(
            seat -> {
              throw new Refused(
                  INVALID,
                  "%s would need %d MB of the coordinator's memory, and %d MB of the limit of %d MB are in use (the seat on PC %s). Wait for jobs to end, remove files and empty the trash, or have DESKFARM_PEER_MEMORY raised on the PCs that may hold a seat"
                      .formatted(
                          what,
                          megabytes(bytes),
                          megabytes(used),
                          megabytes(seat.getMemoryBytes()),
                          seat.getContact().getName()));
            });
  }

  /** A peer that is only modelled states no memory. */
  static boolean holds(PeerInfo peer, long bytes) {
    return peer.getMemoryBytes() == 0 || bytes <= peer.getMemoryBytes();
  }

  private static long megabytes(long bytes) {
    return Math.ceilDiv(bytes, 1_000_000);
  }
}
