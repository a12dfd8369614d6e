package org.deskfarm.core.store.leader;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;

/**
 * Refuses what would not fit in the memory of every seat. Whatever is logged is on all of them, so
 * one record too many would end them all, and again at each restart.
 */
final class MemoryLimit implements JobMemoryLimit {
  private final Catalogue catalogue;
  private final Replica.Log log;
  private long reservedForJobs;

  MemoryLimit(Catalogue catalogue, Replica.Log log) {
    this.catalogue = catalogue;
    this.log = log;
  }

  /** Refuses unless this many more bytes fit. */
  void check(String what, long bytes) {
    check(what, bytes, used() + reservedForJobs);
  }

  @Override
  public void checkJob(long waitingBytes, long workBytes) {
    check("this job", waitingBytes);
    check("this job", waitingBytes + workBytes, used());
  }

  @Override
  public boolean holdsJob(long waitingBytes, long workBytes) {
    return waitingBytes + Math.max(workBytes, reservedForJobs) <= forJobs();
  }

  long forJobs() {
    return smallestSeat().map(PeerInfo::getMemoryBytes).orElse(Long.MAX_VALUE) - used();
  }

  private long used() {
    return catalogue.footprint() + Footprint.ofLog(log.tailBytes());
  }

  void reserveForJobs(long bytes) {
    reservedForJobs = bytes;
  }

  private void check(String what, long bytes, long used) {
    PeerInfo seat = smallestSeat().orElse(null);
    if (seat != null && !holds(seat, used + bytes)) {
      boolean fitsSoon = holds(seat, used + bytes - Footprint.ofLog(log.tailBytes()));
      if (fitsSoon) {
        log.shortenTail(Footprint.RESERVED_LOG);
      }
      // A put that is refused as unavailable can be resumed.
      throw new Refused(
          fitsSoon ? UNAVAILABLE : INVALID,
          "%s would need %d MB of the coordinator's memory, and %d MB of the limit of %d MB are in use (the seat on PC %s). %s"
              .formatted(
                  what,
                  megabytes(bytes),
                  megabytes(used),
                  megabytes(seat.getMemoryBytes()),
                  seat.getContact().getName(),
                  fitsSoon
                      ? "Recent large changes take some of it, which is being freed: try again in a"
                          + " few minutes"
                      : "Wait for jobs to end, remove files and empty the trash, or have"
                          + " DESKFARM_PEER_MEMORY raised on the PCs that may hold a seat"));
    }
  }

  private Optional<PeerInfo> smallestSeat() {
    Seating seating = log.seating();
    return Stream.concat(seating.getSeatsList().stream(), seating.getStandbysList().stream())
        .map(seat -> catalogue.peers.named(seat.getName()))
        .filter(Objects::nonNull)
        .map(peer -> peer.info)
        .filter(seat -> seat.getMemoryBytes() > 0)
        .min(Comparator.comparingLong(PeerInfo::getMemoryBytes));
  }

  /** A peer that is only modelled states no memory. */
  static boolean holds(PeerInfo peer, long bytes) {
    return peer.getMemoryBytes() == 0 || bytes <= peer.getMemoryBytes();
  }

  private static long megabytes(long bytes) {
    return Math.ceilDiv(bytes, 1_000_000);
  }
}
