package org.deskfarm.core.store.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Zones;
import org.deskfarm.format.policy.Subnets;
import org.deskfarm.format.topology.Floors;

/** Tells a client's site from its address, so that its reads and writes can keep to that site. */
final class ClientSites {
  private static final long REMEMBERED_MILLIS = 60_000;

  private final SessionManager sessionManager;
  private final Zones zones;
  private final Map<String, String> byHost = new HashMap<>();
  private long forgetAt = Long.MIN_VALUE;

  ClientSites(SessionManager sessionManager, Zones zones) {
    this.sessionManager = sessionManager;
    this.zones = zones;
  }

  /** The site's path: by the table of subnets, by a peer on the same PC, or else the largest. */
  String of(String host, long now) {
    if (!zones.areSites() || host.isEmpty()) {
      return zones.largestSite();
    }
    if (now >= forgetAt) {
      forgetAt = now + REMEMBERED_MILLIS;
      byHost.clear();
    }
    return byHost.computeIfAbsent(
        host,
        _ ->
            Subnets.siteOf(sessionManager.policy().getSubnetsList(), host)
                .map(site -> Floors.path(site, ""))
                .orElseGet(() -> ofPeersAt(host)));
  }

  private String ofPeersAt(String host) {
    List<String> sites =
        sessionManager.present().stream()
            .filter(peer -> peer.info().getContact().getHost().equals(host))
            .map(peer -> Floors.sitePath(peer.floor()))
            .distinct()
            .toList();
    return sites.size() == 1 ? sites.getFirst() : zones.largestSite();
  }
}
