package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.GroupFact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreFact;

/** Which chunks share parity: how groups are planned, planned again and dissolved. */
public final class ParityGroups {
  public static final int PLANNED_AT_ONCE = 64;

  private final ObjectTable table;
  private final Peers peers;
  private final Leases leases;
  private final LongConsumer changed;
  private final LongConsumer discard;
  private final NavigableMap<Long, ParityGroup> groups = new TreeMap<>();

  /** Groups with a chunk that nothing holds. It stays for as long as the parity depends on it. */
  private final NavigableMap<Long, ParityGroup> broken = new TreeMap<>();

  /** Groups whose parity may have been built from a copy that failed its seal. */
  private final NavigableMap<Long, ParityGroup> doubted = new TreeMap<>();

  /** Groups that a larger cluster would have made wider. */
  private final NavigableMap<Long, ParityGroup> narrow = new TreeMap<>();

  ParityGroups(
      ObjectTable table, Peers peers, Leases leases, LongConsumer changed, LongConsumer discard) {
    this.table = table;
    this.peers = peers;
    this.leases = leases;
    this.changed = changed;
    this.discard = discard;
  }

  /** Takes the chunks of one put or one job's output as committed, and plans their parity. */
  void protect(LongList chunks, ObjectPurpose kind) {
    var fresh = new LongArrayList();
    for (long id : chunks.toLongArray()) {
      if (table.kind(id) == ObjectPurpose.UNCOMMITTED) {
        table.setKind(id, kind);
        fresh.add(id);
      }
    }
    group(fresh);
  }

  /**
   * Gives the survivors of broken and doubted groups new parity, and frees any dead chunks. A group
   * whose survivors are short of copies waits, since it may be what can still rebuild them.
   */
  void regroup(Predicate<ParityGroup> sound) {
    replan(mendable().filter(sound).toList());
  }

  /**
   * Regroups what the cluster has outgrown. Chunks have only their copies until the new parity is
   * built, so it takes a few groups at a time, and none that a job reads or that has holders away.
   */
  void widen(Predicate<ParityGroup> sound) {
    replan(outgrown().stream().filter(sound).toList());
  }

  /** What {@link #regroup} and {@link #widen} would take now, if it were found sound. */
  public List<ParityGroup> dueForPlanning() {
    return Stream.concat(outgrown().stream(), mendable()).toList();
  }

  public boolean isBroken(ParityGroup group) {
    return broken.containsKey(group.key());
  }

  /** Has any parity that this chunk went into built again. */
  void doubtParityOf(long chunk) {
    ParityGroup group = table.group(chunk);
    if (group != null && table.kind(chunk) != ObjectPurpose.PARITY) {
      doubted.put(group.key(), group);
    }
  }

  private Stream<ParityGroup> mendable() {
    return Stream.concat(broken.values().stream(), doubted.values().stream())
        .distinct()
        .filter(group -> survivors(group).allMatch(this::safeWithoutParity));
  }

  private List<ParityGroup> outgrown() {
    int width = RedundancyPolicy.width(peers.members());
    List<ParityGroup> outgrown =
        narrow.values().stream()
            .filter(group -> group.widthLimit < width && group.data().allMatch(this::atRest))
            .limit(PLANNED_AT_ONCE)
            .toList();
    return outgrown.isEmpty() || newestParityIsBuilt() ? outgrown : List.of();
  }

  /** Plans parity for what was committed while the cluster was too small to have any. */
  void groupLoneChunks() {
    var byLease = new TreeMap<Integer, LongList>();
    IntStream.range(0, table.rows())
        .mapToLong(table::idAt)
        .filter(id -> id != 0 && table.group(id) == null)
        .filter(id -> table.kind(id) == ObjectPurpose.PUT || table.kind(id) == ObjectPurpose.OUTPUT)
        .forEach(
            id -> byLease.computeIfAbsent(ObjectIds.lease(id), _ -> new LongArrayList()).add(id));
    byLease.values().forEach(this::group);
  }

  public Collection<ParityGroup> newestFirst() {
    return groups.descendingMap().values();
  }

  /** One of the group's chunks has lost its last hold. */
  void released(ParityGroup group) {
    if (group.data().allMatch(chunk -> table.holds(chunk) == 0)) {
      dissolve(group);
    } else {
      broken.put(group.key(), group);
    }
  }

  void save(Snapshot.Writer out) {
    for (ParityGroup group : groups.values()) {
      var fact = group.toFact().setDoubted(doubted.containsKey(group.key()));
      out.add(StoreFact.newBuilder().setGroup(fact));
    }
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.GROUP)) {
      GroupFact fact = in.next().getGroup();
      var group = new ParityGroup(fact, table);
      enter(group);
      if (fact.getDoubted()) {
        doubted.put(group.key(), group);
      }
      if (group.data().anyMatch(id -> table.holds(id) == 0)) {
        broken.put(group.key(), group);
      }
    }
  }

  /**
   * Parity enters with no copies, and repair builds it as it would rebuild parity that was lost.
   */
  private void group(LongList chunks) {
    chunks.forEach(changed);
    if (chunks.size() < 2 || peers.members() < RedundancyPolicy.FEWEST_PEERS_FOR_PARITY) {
      return;
    }
    int width = RedundancyPolicy.width(peers.members());
    boolean cramped = chunks.size() > width && !RedundancyPolicy.office(peers.members());
    int lease = leases.open();
    leases.close(lease);
    var planned = new ArrayList<ParityGroup>();
    List<LongList> split = Grouping.split(table, chunks, width);
    long next = Grouping.startOfParity(lease, split);
    for (LongList data : split) {
      var sizes = data.longStream().map(table::size).summaryStatistics();
      long paritySize = ObjectWriter.paritySize(sizes.getMax());
      int count = RedundancyPolicy.parityCount(data.size(), sizes.getSum(), paritySize);
      var group =
          new ParityGroup(
              GroupFact.newBuilder()
                  .addAllData(data)
                  .setFirstParity(next)
                  .setParityCount(count)
                  .setLength(sizes.getMax())
                  .setCopies(RedundancyPolicy.plannedCopies(data.size()))
                  .setWidthLimit(cramped ? width : 0)
                  .build(),
              table);
      for (int i = 0; i < count; i++) {
        table.insert(
            ObjectRef.newBuilder().setId(next++).setSize(paritySize).build(), ObjectPurpose.PARITY);
      }
      enter(group);
      planned.add(group);
    }
    // One group's parity all reads the same few disks, so the groups take turns.
    for (int turn = 0; turn < width * 3 / 2; turn++) {
      for (ParityGroup group : planned) {
        group.parity().skip(turn).limit(1).forEach(changed);
      }
    }
  }

  private void replan(List<ParityGroup> old) {
    var survivorsByPlan = new TreeMap<Integer, LongList>();
    for (ParityGroup group : old) {
      int plan = ObjectIds.lease(group.key());
      survivors(group)
          .forEach(survivorsByPlan.computeIfAbsent(plan, _ -> new LongArrayList())::add);
      dissolve(group);
    }
    survivorsByPlan.values().forEach(this::group);
  }

  private LongStream survivors(ParityGroup group) {
    return group.data().filter(id -> table.holds(id) > 0);
  }

  private boolean atRest(long id) {
    return table.holds(id) > 0
        && !table.pinned(id)
        && table.holders(id).stream().filter(peer -> !peer.away).count() >= COPIES;
  }

  private boolean newestParityIsBuilt() {
    return groups.descendingMap().values().stream()
        .limit(PLANNED_AT_ONCE)
        .allMatch(group -> group.parity().allMatch(id -> table.copies(id) > 0));
  }

  private void enter(ParityGroup group) {
    if (group.widthLimit > 0) {
      narrow.put(group.key(), group);
    }
    groups.put(group.key(), group);
    group.all().forEach(id -> table.setGroup(id, group));
  }

  private void dissolve(ParityGroup group) {
    groups.remove(group.key());
    broken.remove(group.key());
    doubted.remove(group.key());
    narrow.remove(group.key());
    group.all().forEach(id -> table.setGroup(id, null));
    group.all().filter(id -> table.holds(id) == 0).forEach(discard);
  }

  private boolean safeWithoutParity(long id) {
    return table.copies(id) >= COPIES && table.holders(id).stream().anyMatch(peer -> !peer.away);
  }
}
