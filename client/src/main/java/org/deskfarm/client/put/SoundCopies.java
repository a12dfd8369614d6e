package org.deskfarm.client.put;

import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.transfer.CopyCheck;
import org.deskfarm.transfer.CopyCheck.DamagedCopy;
import org.deskfarm.transfer.Transfers;

/**
 * Finds the objects that a put may count on, and need not send again. The catalogue counts the
 * copies of absent holders, whose disks may be gone, so only holders that read their copy through
 * now will do.
 */
final class SoundCopies {
  private SoundCopies() {}

  /** Those of the objects that have at least this many such holders. */
  static Set<Long> of(Set<Long> objects, int copies, Transfers transfers)
      throws IOException, InterruptedException {
    if (objects.isEmpty()) {
      return objects;
    }
    CopyCheck check = transfers.checkCopies(objects);
    Set<String> unreached = Set.copyOf(check.unreached());
    Set<DamagedCopy> damaged = Set.copyOf(check.damaged());
    // Asked afterwards, so that a holder which left before it could be checked isn't listed.
    Locations now = transfers.locate(objects);
    return now.getLocationsList().stream()
        .filter(location -> sound(location, now, unreached, damaged) >= copies)
        .map(location -> location.getObject().getId())
        .collect(Collectors.toSet());
  }

  private static long sound(
      Location location, Locations all, Set<String> unreached, Set<DamagedCopy> damaged) {
    return location.getPresentList().stream()
        .map(holder -> all.getPeers(holder).getName())
        .filter(peer -> !unreached.contains(peer))
        .filter(peer -> !damaged.contains(new DamagedCopy(location.getObject().getId(), peer)))
        .count();
  }
}
