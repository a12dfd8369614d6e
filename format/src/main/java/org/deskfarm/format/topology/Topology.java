package org.deskfarm.format.topology;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.PeerInfo;

/**
 * The office as a tree of sites, floors, switches and machines, with the rate of each place's link
 * to the rest. Peers say where they are, and the policy's table of links gives the rates.
 */
public final class Topology {
  /** In the table, every place of a tier that has no row of its own. */
  public static final String EVERY = "*";

  public static final Topology UNSTATED = new Topology(List.of());

  /** Every PC is sent the whole table. */
  private static final int MOST_ROWS = 1_000;

  private static final int LONGEST_PLACE = 200;
  private static final long SLOWEST = 100_000;
  private static final long FASTEST = 100_000_000_000_000L;
  private static final long USUAL_PORT = 1_000_000_000;

  /** An office switch's uplink is usually this many times as fast as its ports. */
  public static final int PORTS_PER_UPLINK = 10;

  private final Map<Tier, Map<String, Long>> rates = new EnumMap<>(Tier.class);

  /** Throws {@link IllegalArgumentException} with the table's first mistake. */
  public Topology(List<LinkRate> table) {
    if (table.size() > MOST_ROWS) {
      throw new IllegalArgumentException("the table may have " + MOST_ROWS + " links at most");
    }
    for (LinkRate row : table) {
      Map<String, Long> ofTier = rates.computeIfAbsent(tier(row), _ -> new HashMap<>());
      String link = "the link of " + row.getTier() + " " + row.getPlace();
      if (!row.getPlace().matches("\\P{Cntrl}{1," + LONGEST_PLACE + "}")) {
        throw new IllegalArgumentException(
            "a link needs the name of its " + row.getTier() + ", or " + EVERY);
      } else if (row.getBitsPerSecond() < SLOWEST || row.getBitsPerSecond() > FASTEST) {
        throw new IllegalArgumentException(link + " must carry from 100kb/s to 100Tb/s");
      } else if (ofTier.put(row.getPlace(), row.getBitsPerSecond()) != null) {
        throw new IllegalArgumentException(link + " is in the table twice");
      }
    }
  }

  /**
   * What the link of this peer's site, floor, switch or machine carries each way, by the table or
   * else by the peer's own settings. 0 if neither says.
   */
  public long statedBitsPerSecond(Tier tier, PeerInfo peer) {
    Map<String, Long> ofTier = rates.get(tier);
    Long rate = ofTier == null ? null : ofTier.getOrDefault(tier.of(peer), ofTier.get(EVERY));
    if (rate != null) {
      return rate;
    }
    return switch (tier) {
      case FLOOR -> peer.getTrunkBitsPerSecond();
      case MACHINE -> peer.getPortBitsPerSecond();
      case SITE, SWITCH -> 0;
    };
  }

  /** The same, with a guess from the links below it if it isn't stated. */
  public long bitsPerSecond(Tier tier, PeerInfo peer) {
    long stated = statedBitsPerSecond(tier, peer);
    if (stated > 0) {
      return stated;
    }
    return switch (tier) {
      case SITE -> bitsPerSecond(Tier.FLOOR, peer);
      case FLOOR -> bitsPerSecond(Tier.MACHINE, peer);
      case SWITCH -> PORTS_PER_UPLINK * bitsPerSecond(Tier.MACHINE, peer);
      case MACHINE -> USUAL_PORT;
    };
  }

  /** The rows that name a place where none of these peers is, as a misspelt one does. */
  public static List<LinkRate> unused(List<LinkRate> table, List<PeerInfo> peers) {
    Map<Tier, Set<String>> places = new EnumMap<>(Tier.class);
    return table.stream()
        .filter(row -> !row.getPlace().equals(EVERY))
        .filter(
            row ->
                !places
                    .computeIfAbsent(
                        tier(row), tier -> peers.stream().map(tier::of).collect(Collectors.toSet()))
                    .contains(row.getPlace()))
        .toList();
  }

  private static Tier tier(LinkRate row) {
    return Arrays.stream(Tier.values())
        .filter(tier -> tier.toString().equals(row.getTier()))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a link is that of a site, floor, switch or machine, not of a '%.40s'"
                        .formatted(row.getTier())));
  }
}
