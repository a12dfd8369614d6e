package org.deskfarm.cli.office;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;

/** Which PCs have which release, for people. */
final class ReleaseText {
  private static final int PCS_NAMED = 8;

  private ReleaseText() {}

  static void describe(ClusterStatus status, TextTable table) {
    table.row("release", status.getRelease());
    List<String> others =
        members(status)
            .filter(peer -> !runs(peer).equals(status.getRelease()))
            .map(peer -> StatusText.name(peer) + " (" + runs(peer) + ")")
            .toList();
    if (!others.isEmpty()) {
      table.row("other releases", some(others) + ": away until they run " + status.getRelease());
    }
    members(status)
        .flatMap(peer -> installed(peer).stream())
        .filter(next -> Releases.isAfter(next, status.getRelease()))
        .distinct()
        .sorted()
        .forEach(next -> table.row("installed", readiness(status, next)));
  }

  private static String readiness(ClusterStatus status, String next) {
    List<String> lacking =
        members(status)
            .filter(peer -> !installed(peer).contains(next) && !runs(peer).equals(next))
            .map(StatusText::name)
            .toList();
    long all = members(status).count();
    return lacking.isEmpty()
        ? next + " on every PC; `admin switch " + next + "` starts it"
        : "%s on %d of %d PCs, not on %s".formatted(next, all - lacking.size(), all, some(lacking));
  }

  private static List<String> installed(PeerStatus peer) {
    return peer.getInfo().getInstalledReleasesList();
  }

  private static Stream<PeerStatus> members(ClusterStatus status) {
    return status.getPeersList().stream().filter(peer -> peer.getPresence() != Presence.LOST);
  }

  private static String runs(PeerStatus peer) {
    return peer.getInfo().getRelease().getVersion();
  }

  private static String some(List<String> pcs) {
    String first = pcs.stream().limit(PCS_NAMED).collect(Collectors.joining(", "));
    int more = pcs.size() - PCS_NAMED;
    return more > 0 ? first + " and " + more + " more in `peer list`" : first;
  }
}
