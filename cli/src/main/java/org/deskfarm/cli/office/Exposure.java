package org.deskfarm.cli.office;

import org.deskfarm.cli.text.Units;
import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.format.wire.SeatedPeer;

/** What a PC's disk would tell a thief of the catalogue. */
final class Exposure {
  private Exposure() {}

  static String of(String name, SeatHistory history) {
    SeatedPeer peer =
        history.getPeersList().stream()
            .filter(each -> each.getName().equals(name))
            .findFirst()
            .orElse(null);
    if (peer != null && !peer.getSealed()) {
      return "%s has held the catalogue in the clear (recorded %s), so its disk may have the files' keys. If it was stolen, see docs/stolen-pc.md."
          .formatted(name, Units.date(peer.getSinceMillis()));
    }
    String finding =
        peer == null
            ? name + " has not held the catalogue"
            : name + " has held the catalogue only sealed by its seat_key_command";
    long since =
        history.hasCompleteSinceMillis()
            ? history.getCompleteSinceMillis()
            : System.currentTimeMillis();
    return since == 0
        ? finding + "."
        : "%s since %s. An upgrade or a recovery left no full record of the time before."
            .formatted(finding, Units.date(since));
  }
}
