package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.GroupFact;
import org.deskfarm.format.wire.ObjectList;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.ParityPlan;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/** Which chunks share parity: the groups that the leader has planned, and what awaits a plan. */
public final class ParityGroups {

  private static final int SAVED_TOGETHER = 500;
  private static final int USUAL_FACT_BYTES = 300;

  private final ObjectTable table;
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

  /** Committed chunks, in batches of one put or one job's output. */
  private final Deque<LongList> unplanned = new ArrayDeque<>();

  private boolean tooFewPeers;

  ParityGroups(ObjectTable table, Leases leases, LongConsumer changed, LongConsumer discard) {
    this.table = table;
    this.leases = leases;
    this.changed = changed;
    this.discard = discard;
  }

  /** Takes the chunks of one put or one job's output as committed, and has them await a plan. */
  void protect(LongList chunks, ObjectPurpose kind) {
    var fresh = new LongArrayList();
    for (long id : chunks.toLongArray()) {
      if (table.kind(id) == ObjectPurpose.UNCOMMITTED) {
        table.setKind(id, kind);
        fresh.add(id);
      }
    }
    awaitPlan(fresh);
  }

  public boolean anyUnplanned() {
    return !unplanned.isEmpty();
  }

  /** The chunks of the oldest batch that still need a group; null if no batch is waiting. */
  public @Nullable LongList nextUnplanned() {
    LongList batch = unplanned.peek();
    return batch == null
        ? null
        : LongArrayList.toList(
            batch.longStream().filter(id -> isHeld(id) && table.group(id) == null));
  }

  /** As the last plan had it. */
  public boolean tooFewPeers() {
    return tooFewPeers;
  }

  void apply(ParityPlan plan) {
    if (!plan.getGroupsList().stream()
        .flatMap(group -> group.getDataList().stream())
        .allMatch(this::isHeld)) {
      return;
    }
    if (plan.getSettlesBatch()) {
      unplanned.poll();
    }
    plan.getDissolvedList().forEach(key -> dissolve(requireNonNull(groups.get(key))));
    if (plan.getGroupsCount() > 0) {
      form(plan.getGroupsList());
    }
    boolean grown = tooFewPeers && !plan.getTooFewPeers();
    tooFewPeers = plan.getTooFewPeers();
    if (grown) {
      requeueLoneChunks();
    }
  }

  public boolean isBroken(ParityGroup group) {
    return broken.containsKey(group.key());
  }

  Set<Long> brokenKeys() {
    return broken.keySet();
  }

  /** Has any parity that this chunk went into built again. */
  void doubtParityOf(long chunk) {
    ParityGroup group = table.group(chunk);
    if (group != null && table.kind(chunk) != ObjectPurpose.PARITY) {
      doubt(group.key());
    }
  }

  void doubt(long key) {
    ParityGroup group = groups.get(key);
    if (group != null) {
      doubted.put(key, group);
    }
  }

  /** The groups that are broken or doubted, and so need new parity. */
  public Stream<ParityGroup> impaired() {
    return Stream.concat(broken.values().stream(), doubted.values().stream()).distinct();
  }

  public Stream<ParityGroup> narrow() {
    return narrow.values().stream();
  }

  private void requeueLoneChunks() {
    var byLease = new TreeMap<Integer, LongList>();
    IntStream.range(0, table.rows())
        .mapToLong(table::idAt)
        .filter(id -> id != 0 && table.group(id) == null)
        .filter(id -> table.kind(id) == ObjectPurpose.PUT || table.kind(id) == ObjectPurpose.OUTPUT)
        .forEach(
            id -> byLease.computeIfAbsent(ObjectIds.lease(id), _ -> new LongArrayList()).add(id));
    byLease.values().forEach(this::awaitPlan);
  }

  public Collection<ParityGroup> newestFirst() {
    return groups.descendingMap().values();
  }

  /** The same for those with lower keys. */
  public Collection<ParityGroup> olderThan(long key) {
    return groups.headMap(key, false).descendingMap().values();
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
    List<ParityGroup> all = List.copyOf(groups.values());
    Set<Long> inDoubt = Set.copyOf(doubted.keySet());
    for (int from = 0; from < all.size(); from += SAVED_TOGETHER) {
      List<ParityGroup> some = all.subList(from, Math.min(all.size(), from + SAVED_TOGETHER));
      out.addLater(
          some.size() * USUAL_FACT_BYTES,
          part ->
              some.forEach(
                  group ->
                      part.addFacts(
                          StoreFact.newBuilder()
                              .setGroup(
                                  group.toFact().setDoubted(inDoubt.contains(group.key()))))));
    }
    unplanned.forEach(
        batch ->
            out.add(
                StoreFact.newBuilder().setUnplanned(ObjectList.newBuilder().addAllObjects(batch))));
    if (tooFewPeers) {
      out.add(StoreFact.newBuilder().setTooFewPeers(true));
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
    while (in.at(StoreFact.KindCase.UNPLANNED)) {
      unplanned.add(new LongArrayList(in.next().getUnplanned().getObjectsList()));
    }
    tooFewPeers = in.at(StoreFact.KindCase.TOO_FEW_PEERS) && in.next().getTooFewPeers();
  }

  private void awaitPlan(LongList chunks) {
    if (chunks.size() > 1) {
      unplanned.addAll(DeferredWork.batchesOf(chunks));
    }
    chunks.forEach(changed);
  }

  /**
   * Parity enters with no copies, and repair builds it as it would rebuild parity that was lost.
   */
  private void form(List<GroupFact> planned) {
    int lease = leases.open();
    leases.close(lease);
    long next = startOfParity(lease, planned);
    List<ParityGroup> formed = new ArrayList<>();
    for (GroupFact fact : planned) {
      var group = new ParityGroup(fact.toBuilder().setFirstParity(next).build(), table);
      var parity = ObjectRef.newBuilder().setSize(ObjectWriter.paritySize(group.length));
      for (int i = 0; i < group.parityCount(); i++) {
        table.insert(parity.setId(next++).build(), ObjectPurpose.PARITY);
      }
      enter(group);
      formed.add(group);
      group.data().forEach(changed);
    }
    // One group's parity all reads the same few disks, so the groups take turns.
    int turns = formed.stream().mapToInt(ParityGroup::parityCount).max().orElse(0);
    for (int turn = 0; turn < turns; turn++) {
      for (ParityGroup group : formed) {
        if (turn < group.parityCount()) {
          changed.accept(group.id(group.width() + turn));
        }
      }
    }
  }

  /**
   * Two logs that agree on it agree on each group's chunks, their order and its parity's count, and
   * so on the bytes.
   */
  public static long startOfParity(int lease, List<GroupFact> planned) {
    return ObjectIds.startOfParity(
        lease,
        planned.stream()
            .flatMapToLong(
                group ->
                    LongStream.concat(
                        group.getDataList().stream().mapToLong(Long::longValue),
                        LongStream.of(group.getParityCount()))));
  }

  private boolean isHeld(long id) {
    return table.contains(id) && table.holds(id) > 0;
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
}
