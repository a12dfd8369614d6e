package org.deskfarm.core.store.placement;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.topology.Topology;

/**
 * The places that data is shared out between, so that any one may go dark: sites if several store
 * data, and otherwise floors. They are those of the log, so a dark site is still one.
 */
public final class Zones {
  /** {@link #cost} is always less. */
  static final int BEYOND_COSTS = 240;

  private static final long SURVEY_MILLIS = 1_000;

  /** A copy in a fourth site would cross one more link, and guard against nothing new. */
  static final int ENOUGH_SITES = 3;

  private static final int MOST_ON_A_FLOOR = 15;
  private static final int MOST_IN_A_SITE = 5;

  private final Supplier<Topology> topology;

  /** By the site's path, how many of its PCs store data. */
  private final Map<String, Integer> sites = new TreeMap<>();

  /** The sites whose links are slower than their PCs' ports. */
  private final Set<String> narrow = new HashSet<>();

  private long surveyAt = Long.MIN_VALUE;

  Zones(Supplier<Topology> topology) {
    this.topology = topology;
  }

  public Topology topology() {
    return topology.get();
  }

  void tick(Peers peers, long now) {
    if (now >= surveyAt) {
      surveyAt = now + SURVEY_MILLIS;
      sites.clear();
      narrow.clear();
      peers.all().stream().filter(peer -> !peer.lost).forEach(this::count);
    }
  }

  void count(PeerRecord peer) {
    if (PeerRecord.takesCopies(peer.info)) {
      String site = Floors.sitePath(peer.floor());
      if (sites.merge(site, 1, Integer::sum) == 1) {
        long link = topology().statedBitsPerSecond(Tier.SITE, peer.info);
        if (link > 0 && link < topology().bitsPerSecond(Tier.MACHINE, peer.info)) {
          narrow.add(site);
        }
      }
    }
  }

  public boolean areSites() {
    return sites.size() > 1;
  }

  /** The path of the zone that has this floor. */
  public String of(String floor) {
    return areSites() ? Floors.sitePath(floor) : floor;
  }

  public boolean same(String floor, String other) {
    return areSites() ? Floors.sameSite(floor, other) : floor.equals(other);
  }

  public boolean same(Member one, Member other) {
    return same(one.floor(), other.floor());
  }

  /** The path of the site with most PCs. */
  public String largestSite() {
    return sites.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("");
  }

  /** Whether a writer on one floor would be held up by a site's link, if it wrote to the other. */
  public boolean slowBetween(String floor, String other) {
    return !narrow.isEmpty()
        && !Floors.sameSite(floor, other)
        && (isNarrow(floor) || isNarrow(other));
  }

  /**
   * Whether the floor is behind a narrow link, while two sites that aren't can guard each other.
   */
  public boolean isOutpost(String floor) {
    return sites.size() - narrow.size() > 1 && isNarrow(floor);
  }

  /**
   * Where zones are sites, how poor a place this peer is for one more of these copies. A second
   * site is worth a crowded disk or an outpost's link, and a third is not.
   */
  public int cost(Spread copies, Member member, boolean crowded) {
    int inSite = Math.min(copies.onSite(member.peer), MOST_IN_A_SITE);
    boolean outpost = isOutpost(member.floor());
    boolean needless = inSite == 0 && (outpost || copies.sites() >= ENOUGH_SITES);
    int ofSite =
        copies.sites() > 1 && (crowded || needless)
            ? 2 * MOST_IN_A_SITE + (inSite == 0 && !needless ? 2 : 3)
            : 2 * inSite + (outpost ? 1 : 0);
    return ofSite * (MOST_ON_A_FLOOR + 1) + Math.min(copies.onFloor(member.peer), MOST_ON_A_FLOOR);
  }

  boolean isNarrow(String floor) {
    return narrow.contains(Floors.sitePath(floor));
  }
}
