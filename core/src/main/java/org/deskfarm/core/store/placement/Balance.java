package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.core.store.state.RedundancyPolicy.COPIES_PER_FLOOR;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.core.store.state.AvailabilityHistory;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.jspecify.annotations.Nullable;

/**
 * Says which peers should have less: those that miss the jobs, those with crowded disks, and those
 * that were given much of one group's parity while few others were present. While a zone has a disk
 * that is far emptier than its others, as a new one is, so should all those above its mean.
 */
public final class Balance {
  /** A disk is crowded if it is half again as full as the mean, by a margin within these. */
  private static final double LEAST_CROWDING = 0.01;

  private static final double CROWDING = 0.15;

  private static final long SURVEY_MILLIS = Duration.ofMinutes(2).toMillis();

  /** The part that a disk gives up shrinks as it goes, so one draw takes it only halfway. */
  private static final long DRAW_MILLIS = Duration.ofMinutes(10).toMillis();

  private final ObjectTable table;
  private final Peers peers;
  private final AvailabilityHistory habits;
  private final Members members;
  private final Headroom headroom;
  public final Separation separation;
  private final BitSet shunned = new BitSet();
  private final BitSet crowded = new BitSet();

  /** Those that were below their zone's mean by the margin, until they are within half of it. */
  private final BitSet empty = new BitSet();

  /** The mean of each zone that has one of those present. */
  private final Map<String, Double> fillingZones = new HashMap<>();

  /** Those that have a PC present which could relieve a crowded one. */
  private final Set<String> relievingZones = new HashSet<>();

  private final Map<String, Integer> welcomingByZone = new TreeMap<>();

  /** For each of several sites that has a fast link, how many PCs present have room for more. */
  private final Map<String, Integer> roomySites = new TreeMap<>();

  private double meanFill = 1;
  private long surveyAt = Long.MIN_VALUE;
  private long reviewAt = Long.MIN_VALUE;
  private long draw;
  private int unwelcoming;

  Balance(Catalogue catalogue, Members members, Headroom headroom) {
    this.headroom = headroom;
    table = catalogue.objects;
    separation = new Separation(table);
    peers = catalogue.peers;
    habits = catalogue.habits;
    this.members = members;
  }

  public void tick(long now) {
    if (now < reviewAt) {
      return;
    }
    members.zones.tick(peers, now);
    reviewAt = now + members.reviewGapMillis();
    List<Member> present = members.everyReconciled();
    if (now >= surveyAt) {
      survey(now, present);
    } else {
      meanFill = meanFill(present);
    }
    reviewEmpty(present);
    separation.review(
        present.stream()
            .filter(member -> isOpen(member) && headroom.hasSpare(member, 0))
            .map(member -> member.peer)
            .toList());
    welcomingByZone.clear();
    relievingZones.clear();
    roomySites.clear();
    for (Member member : present) {
      if (hasRoom(member) && isOpen(member)) {
        String zone = members.zones.of(member.floor());
        if (welcomes(member)) {
          welcomingByZone.merge(zone, 1, Integer::sum);
        }
        if (relieves(member)) {
          relievingZones.add(zone);
        }
        if (members.zones.areSites() && !members.zones.isNarrow(zone)) {
          roomySites.merge(zone, 1, Integer::sum);
        }
      }
    }
  }

  private boolean isOpen(Member member) {
    return member.peer.stays()
        && members.takesData(member)
        && !members.zones.isOutpost(member.floor());
  }

  /** Within each zone, since one may rightly hold less than another. */
  private void reviewEmpty(List<Member> present) {
    fillingZones.clear();
    present.stream()
        .filter(member -> isOpen(member) && habits.attends(member.peer))
        .collect(Collectors.groupingBy(member -> members.zones.of(member.floor())))
        .forEach(
            (zone, disks) -> {
              double mean = meanFill(disks);
              for (Member member : disks) {
                int number = member.peer.number;
                empty.set(number, fill(member) < mean - margin(mean) / (empty.get(number) ? 2 : 1));
                if (empty.get(number) && relieves(member)) {
                  fillingZones.put(zone, mean);
                }
              }
            });
  }

  /**
   * A zone that has less than its share of these copies while another has more, if it has a peer
   * where one could stay. One that has a copy comes first, since nothing need cross to it.
   */
  public @Nullable String shortZone(long id, List<PeerRecord> holders) {
    // Two in each zone serve the maps. An output is seldom mapped, and one keeps it in reach.
    if (!anyZoneHasTooMany(holders) || table.kind(id) == ObjectPurpose.OUTPUT) {
      return null;
    }
    long zonesWithAShare =
        holders.stream()
            .map(peer -> members.zones.of(peer.floor()))
            .distinct()
            .filter(zone -> on(zone, holders) >= COPIES_PER_FLOOR)
            .count();
    if (zonesWithAShare > 1) {
      // A trim evens these out, with no copy sent to a third zone.
      return null;
    }
    return welcomingByZone.entrySet().stream()
        .filter(zone -> on(zone.getKey(), holders) < Math.min(COPIES_PER_FLOOR, zone.getValue()))
        .map(Map.Entry::getKey)
        .max(Comparator.comparingInt(zone -> on(zone, holders)))
        .orElse(null);
  }

  /**
   * A third site for a put's chunk that is in two, if a fast link leads to one. With one of two
   * dark, a single PC would often be left.
   */
  public @Nullable String thirdSite(long id, List<PeerRecord> holders) {
    if (roomySites.isEmpty() || table.kind(id) != ObjectPurpose.PUT || sitesOf(holders) != 2) {
      return null;
    }
    return roomySites.keySet().stream()
        .filter(site -> on(site, holders) == 0)
        .min(Comparator.comparingLong(site -> ObjectIds.hash(id + site.hashCode())))
        .orElse(null);
  }

  private static int sitesOf(List<PeerRecord> holders) {
    var sites = new LongArraySet(holders.size());
    holders.forEach(holder -> sites.add(holder.placeKeys().site()));
    return sites.size();
  }

  private boolean anyZoneHasTooMany(List<PeerRecord> holders) {
    for (int i = COPIES_PER_FLOOR; i < holders.size(); i++) {
      if (on(holders.get(i).floor(), holders) > COPIES_PER_FLOOR) {
        return true;
      }
    }
    return false;
  }

  private int on(String place, List<PeerRecord> holders) {
    int count = 0;
    for (PeerRecord holder : holders) {
      count += members.zones.same(place, holder.floor()) ? 1 : 0;
    }
    return count;
  }

  private void survey(long now, List<Member> present) {
    surveyAt = now + SURVEY_MILLIS;
    draw = now / DRAW_MILLIS;
    shunned.clear();
    peers
        .all()
        .forEach(
            peer -> shunned.set(peer.number, !peer.lost && AvailabilityHistory.usuallyAway(peer)));
    int staying = peers.members() - shunned.cardinality();
    if (staying < Math.max(shunned.cardinality(), RedundancyPolicy.DISK_LIMIT)) {
      // The store would pile up on a few PCs, and lose more in spread than it gained.
      shunned.clear();
    }
    meanFill = meanFill(present);
    unwelcoming = (int) present.stream().filter(member -> !welcomes(member)).count();
    crowded.clear();
    present.forEach(member -> crowded.set(member.peer.number, fill(member) > meanFill + margin()));
  }

  private double meanFill(List<Member> present) {
    double used = 0;
    double room = 0;
    for (Member member : present) {
      if (!shunned(member.peer)) {
        used += (double) member.session.disk().getUsedBytes();
        room += room(member.session.disk());
      }
    }
    return room == 0 ? 1 : used / room;
  }

  /** Whether new copies should go elsewhere, if they can. */
  public boolean avoided(Member member) {
    return shunned(member.peer) || overfull(member);
  }

  public boolean overfull(Member member) {
    return fill(member) > meanFill + CROWDING;
  }

  public boolean hasRoom(Member member) {
    return fill(member) <= meanFill + margin() / 2;
  }

  /** The same once the copies that it is fetching have come, if each is of this size. */
  public boolean keepsRoom(Member member, long size) {
    double coming = member.acquiring * size / Math.max(1, room(member.session.disk()));
    return fill(member) + coming <= meanFill + margin() / 2;
  }

  /** Whether a copy that is moved here could stay. */
  public boolean welcomes(Member member) {
    return !shunned(member.peer) && hasRoom(member);
  }

  /**
   * Whether this object is parity, and the peer or its site has its share of that group's without
   * it.
   */
  public boolean hasItsShare(long id, PeerRecord peer) {
    return shareFilledBefore(id, Long.MAX_VALUE, peer)
        || siteFilledBefore(id, Long.MAX_VALUE, peer);
  }

  /** Whether it is parity that a dark site would take with it, beyond that site's share. */
  public boolean lopsided(long id, PeerRecord holder) {
    return siteFilledBefore(id, id, holder);
  }

  /** The holders but for those whose copy should move. */
  public List<PeerRecord> staying(long id, List<PeerRecord> holders) {
    for (PeerRecord holder : holders) {
      if (misplaced(id, holder)) {
        return holders.stream().filter(peer -> !misplaced(id, peer)).toList();
      }
    }
    return holders;
  }

  public boolean misplaced(long id, PeerRecord holder) {
    return isUnwanted(id, holder) || sheds(id, holder);
  }

  /**
   * Whether a disk gives this up to even the disks out: a random part, enough to reach the mean.
   */
  public boolean sheds(long id, PeerRecord holder) {
    Member member =
        crowded.get(holder.number) || !fillingZones.isEmpty() ? members.reconciled(holder) : null;
    if (member == null) {
      return false;
    }
    double fill = fill(member);
    double mean =
        isCrowded(member)
            ? meanFill
            : fillingZones.getOrDefault(members.zones.of(holder.floor()), fill);
    double dice = (ObjectIds.hash(ObjectIds.hash(id + draw) + holder.number) >>> 32) / 0x1p32;
    return dice * fill > mean && !keepsInReachByDay(id, holder);
  }

  /** That is what parity does on a peer that stays by day, and one copy of a put's chunk. */
  private boolean keepsInReachByDay(long id, PeerRecord holder) {
    return AvailabilityHistory.mayStayByDay(holder)
        && switch (table.kind(id)) {
          case PARITY -> true;
          case PUT ->
              !table.anyHolder(
                  id, other -> AvailabilityHistory.isMoreOftenThereByDay(other, holder));
          default -> false;
        };
  }

  /**
   * Where a misplaced copy may go. One that only evens disks out stays in its site, and one that
   * only makes way for an empty disk goes to no other.
   *
   * @param coming for parity, the peers that more of its group's is on its way to
   */
  public Predicate<Member> homesFor(long id, List<PeerRecord> coming) {
    List<PeerRecord> holders = table.holders(id);
    Predicate<Member> homes = _ -> false;
    for (PeerRecord holder : holders) {
      Predicate<Member> near = member -> members.zones.same(member.floor(), holder.floor());
      Predicate<Member> suits;
      if (isUnwanted(id, holder)) {
        suits = this::welcomes;
      } else if (!sheds(id, holder)) {
        continue;
      } else if (!isCrowded(requireNonNull(members.reconciled(holder)))) {
        suits = near.and(member -> empty.get(member.peer.number)).and(this::relieves);
      } else {
        suits = members.zones.areSites() ? near.and(this::relieves) : this::relieves;
      }
      List<PeerRecord> others = new ArrayList<>(coming);
      holders.stream().filter(peer -> !peer.equals(holder)).forEach(others::add);
      Predicate<PeerRecord> apart = separation.movesOf(id, holder, others);
      homes = homes.or(suits.and(member -> apart.test(member.peer)));
    }
    return homes;
  }

  /** A copy is no better off on an emptier disk that is away when the jobs run. */
  private boolean relieves(Member member) {
    return welcomes(member) && habits.attends(member.peer);
  }

  private boolean isCrowded(Member member) {
    return crowded.get(member.peer.number)
        && fill(member) > meanFill + margin()
        && (!members.zones.areSites() || relievingZones.contains(members.zones.of(member.floor())));
  }

  /** However full the holder's disk is. */
  private boolean isUnwanted(long id, PeerRecord holder) {
    // A site that keeps later hours than the others must still have its share.
    return shareFilledBefore(id, id, holder)
        || lopsided(id, holder)
        || (shunned(holder)
            && (!members.zones.areSites()
                || welcomingByZone.containsKey(members.zones.of(holder.floor()))));
  }

  /**
   * Whether the parity objects with ids below {@code end} make up the peer's share of the group's.
   */
  private boolean shareFilledBefore(long id, long end, PeerRecord peer) {
    if (table.kind(id) != ObjectPurpose.PARITY) {
      return false;
    }
    ParityGroup group = requireNonNull(table.group(id));
    int takers = Math.max(1, members.reconciledCount() - unwelcoming);
    int share = Math.ceilDiv(group.parityCount(), takers);
    for (int block = group.width(); block < group.blocks() && group.id(block) < end; block++) {
      share -= table.heldBy(group.id(block), peer) ? 1 : 0;
    }
    return share <= 0;
  }

  private boolean siteFilledBefore(long id, long end, PeerRecord peer) {
    if (roomySites.size() < 2 || table.kind(id) != ObjectPurpose.PARITY) {
      return false;
    }
    ParityGroup group = requireNonNull(table.group(id));
    int takers = 0;
    for (int pcs : roomySites.values()) {
      takers += Zones.ENOUGH_SITES * pcs >= Math.min(group.parityCount(), peers.members()) ? 1 : 0;
    }
    // One over, so that an object that is rebuilt while a site is away needn't move.
    int share = 1 + Math.ceilDiv(group.parityCount(), Math.clamp(takers, 1, Zones.ENOUGH_SITES));
    long site = peer.placeKeys().site();
    Predicate<PeerRecord> there = holder -> holder.placeKeys().site() == site;
    for (int block = group.width(); block < group.blocks() && group.id(block) < end; block++) {
      share -= table.anyHolder(group.id(block), there) ? 1 : 0;
    }
    return share <= 0;
  }

  private double margin() {
    return margin(meanFill);
  }

  private static double margin(double mean) {
    return Math.clamp(mean / 2, LEAST_CROWDING, CROWDING);
  }

  private boolean shunned(PeerRecord peer) {
    return shunned.get(peer.number);
  }

  private static double fill(Member member) {
    DiskState disk = member.session.disk();
    return disk.getUsedBytes() / Math.max(1, room(disk));
  }

  private static double room(DiskState disk) {
    return (double) disk.getUsedBytes() + disk.getFreeBytes();
  }
}
