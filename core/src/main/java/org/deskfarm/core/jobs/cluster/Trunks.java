package org.deskfarm.core.jobs.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.LinkGauge;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;

/**
 * Gives links their own {@link Trunk}s, so that a slow one slows only what crosses it. A site's
 * floors share one. Each site's link has another, and so has that of a floor that is much slower
 * than its neighbours. Those two kinds pace the peers on both sides, or many would flood the few.
 */
public final class Trunks implements LinkGauge {
  private static final String INSIDE = "inside";
  private static final String OUTSIDE = "outside";

  /** A floor's present peers, and the lowest speed that has been stated for its link. */
  private static final class FloorLink {
    final Map<String, PeerInfo> peers = new LinkedHashMap<>();
    long bitsPerSecond = Long.MAX_VALUE;
  }

  private final LongSupplier clock;
  private final Supplier<Topology> current;
  private final Map<String, FloorLink> floors = new TreeMap<>();
  private final Map<String, Trunk> withinSites = new TreeMap<>();
  private final Map<String, Trunk> ofPlaces = new TreeMap<>();
  private Topology topology;

  Trunks(LongSupplier clock, Supplier<Topology> current) {
    this.clock = clock;
    this.current = current;
    topology = current.get();
  }

  /**
   * Of payload, each way, on the slowest link. Infinite if no speed is stated or has been found.
   */
  public double bytesPerSecond() {
    double least = Double.POSITIVE_INFINITY;
    for (Map<String, Trunk> trunks : List.of(withinSites, ofPlaces)) {
      for (Trunk trunk : trunks.values()) {
        least = Math.min(least, trunk.bytesPerSecond());
      }
    }
    return least;
  }

  /** The same, of the links between two places. Each is the path of a floor or of a whole site. */
  public double bytesPerSecond(String place, String other) {
    return Stream.concat(
            Stream.of(place, other).filter(floors::containsKey).map(this::withinSiteOf),
            ofPlaces.entrySet().stream()
                .filter(link -> Floors.separates(link.getKey(), place, other))
                .map(Map.Entry::getValue))
        .mapToDouble(Trunk::bytesPerSecond)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  @Override
  public double bytesPerSecond(Tier tier, PeerInfo peer) {
    String floor = peer.getContact().getFloor();
    Trunk trunk =
        switch (tier) {
          case SITE -> ofPlaces.get(Floors.sitePath(floor));
          case FLOOR -> ofPlaces.getOrDefault(floor, withinSiteOf(floor));
          case SWITCH, MACHINE -> null;
        };
    return trunk == null ? Double.POSITIVE_INFINITY : trunk.bytesPerSecond();
  }

  /** Those whose links are much slower than their neighbours'. */
  public Set<String> slowFloors() {
    return ofPlaces.keySet().stream().filter(floors::containsKey).collect(Collectors.toSet());
  }

  public void joined(PeerInfo peer) {
    if (peer.getStoresNothing() && peer.getSlots() == 0) {
      return;
    }
    boolean news = enter(peer);
    state(peer);
    if (news) {
      layOutIfChanged();
    }
  }

  public void left(PeerInfo peer) {
    String name = peer.getContact().getFloor();
    FloorLink floor = floors.get(name);
    withinSiteOf(name).left(peer);
    ofPlaces.values().forEach(trunk -> trunk.left(peer));
    if (floor != null
        && floor.peers.remove(peer.getContact().getName()) != null
        && floor.peers.isEmpty()) {
      floors.remove(name);
      layOutIfChanged();
    }
  }

  /** The first use is of the peer's own floor's link. It has not used a link that is left out. */
  public void reported(PeerInfo peer, List<TrunkUse> uses) {
    withinSiteOf(peer.getContact().getFloor()).reported(peer, uses.getFirst());
    ofPlaces.forEach(
        (place, trunk) ->
            trunk.reported(
                peer,
                uses.stream()
                    .filter(use -> use.hasPlace() && use.getPlace().equals(place))
                    .findAny()
                    .orElse(TrunkUse.getDefaultInstance())));
  }

  /** The peer is about to send to this place. Returns whether allowances have fallen by much. */
  boolean expect(PeerInfo peer, String to) {
    boolean fallen = false;
    for (var link : ofPlaces.entrySet()) {
      fallen |=
          Floors.separates(link.getKey(), peer.getContact().getFloor(), to)
              && link.getValue().expect(peer, clock.getAsLong());
    }
    return fallen;
  }

  void tick() {
    if (!topology.equals(current.get())) {
      topology = current.get();
      List<PeerInfo> present = present();
      floors.clear();
      present.forEach(this::enter);
      layOut(placesApart());
    }
    withinSites.values().forEach(trunk -> trunk.tick(clock.getAsLong()));
    ofPlaces.values().forEach(trunk -> trunk.tick(clock.getAsLong()));
  }

  /** By floor, what each of its peers may send. */
  Map<String, List<TrunkAllowance>> allowances() {
    Map<String, List<TrunkAllowance>> byFloor = new TreeMap<>();
    for (String floor : floors.keySet()) {
      var own = TrunkAllowance.newBuilder().setBytesPerSecond(withinSiteOf(floor).allowance(floor));
      byFloor.put(floor, new ArrayList<>(List.of(own.build())));
    }
    ofPlaces.forEach(
        (place, trunk) -> {
          Map<String, Long> bySide = new HashMap<>();
          byFloor.forEach(
              (floor, allowances) -> {
                long rate = bySide.computeIfAbsent(side(place, floor), trunk::allowance);
                allowances.add(
                    TrunkAllowance.newBuilder().setPlace(place).setBytesPerSecond(rate).build());
              });
        });
    return byFloor;
  }

  /** Returns whether the peer's floor is new, or slower than was thought. */
  private boolean enter(PeerInfo peer) {
    FloorLink floor = floors.computeIfAbsent(peer.getContact().getFloor(), _ -> new FloorLink());
    long stated = topology.statedBitsPerSecond(Tier.FLOOR, peer);
    boolean slower = stated > 0 && stated < floor.bitsPerSecond;
    floor.bitsPerSecond = slower ? stated : floor.bitsPerSecond;
    floor.peers.put(peer.getContact().getName(), peer);
    return slower || floor.peers.size() == 1;
  }

  private void state(PeerInfo peer) {
    String floor = peer.getContact().getFloor();
    ofPlaces
        .getOrDefault(floor, withinSiteOf(floor))
        .joined(peer, topology.statedBitsPerSecond(Tier.FLOOR, peer));
    Trunk ofSite = ofPlaces.get(Floors.sitePath(floor));
    if (ofSite != null) {
      ofSite.joined(peer, topology.statedBitsPerSecond(Tier.SITE, peer));
    }
  }

  private void layOutIfChanged() {
    Set<String> places = placesApart();
    if (!places.equals(ofPlaces.keySet())) {
      layOut(places);
    }
  }

  /** Speeds that had been found are found again, within a window or two of load. */
  private void layOut(Set<String> places) {
    withinSites.clear();
    ofPlaces.clear();
    for (String place : places) {
      ofPlaces.put(
          place,
          new Trunk(
              clock.getAsLong(),
              "of " + place,
              peer -> side(place, peer.getContact().getFloor()),
              !floors.containsKey(place)));
    }
    present().forEach(this::state);
  }

  /**
   * No two floors can exchange more than the second fastest link carries, so that is the measure.
   */
  private Set<String> placesApart() {
    var sites =
        floors.entrySet().stream()
            .collect(Collectors.groupingBy(floor -> Floors.sitePath(floor.getKey())));
    Set<String> places = new TreeSet<>(sites.size() > 1 ? sites.keySet() : Set.of());
    for (var site : sites.values()) {
      long usual =
          site.stream()
              .map(floor -> floor.getValue().bitsPerSecond)
              .sorted(Comparator.reverseOrder())
              .skip(1)
              .findFirst()
              .orElse(0L);
      site.stream()
          .filter(floor -> floor.getValue().bitsPerSecond < usual / 2)
          .forEach(floor -> places.add(floor.getKey()));
    }
    return places;
  }

  private List<PeerInfo> present() {
    return floors.values().stream().flatMap(floor -> floor.peers.values().stream()).toList();
  }

  private Trunk withinSiteOf(String floor) {
    return withinSites.computeIfAbsent(Floors.sitePath(floor), _ -> new Trunk(clock.getAsLong()));
  }

  private static String side(String place, String floor) {
    return Floors.contains(place, floor) ? INSIDE : OUTSIDE;
  }
}
