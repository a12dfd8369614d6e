package org.deskfarm.core.jobs.layout;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.TaskName;

/**
 * Where a job's pending splits are: which peers hold them, and which zones have them in reach. It
 * is a cache of the catalogue, renewed by a survey that goes round in small steps. So a split is
 * checked again before it is handed out.
 */
public final class SplitIndex {
  // A split's entry: the bits of the zones where a holder is present, and these two.
  private static final int COUNTED = 1 << JobZones.BITS;
  private static final int READABLE = COUNTED << 1;

  /**
   * In a peer's list, the bits above these rank a split. First come those that one or two
   * departures would leave to be rebuilt, and then those with the fewest other holders on the
   * peer's floor.
   */
  private static final int SPLIT_BITS = 29;

  private static final int SPLIT_MASK = (1 << SPLIT_BITS) - 1;

  private static final int SCARCE_HOLDERS = 2;
  private static final int MOST_RIVALS = 3;

  /** Passing a split that isn't pending costs this much less than looking one up. */
  private static final int SKIPS_PER_LOOKUP = 32;

  /** For a split with no holder present, its parity group is looked through. */
  private static final int LOOKUPS_PER_GROUP = 4;

  /** Neighbouring splits are near each other in memory, so they are looked up in blocks. */
  private static final int SMALLEST_BLOCK = 16;

  private static final int MOST_BLOCKS = 50_000;

  /** Several maps' worth. Each task that is dealt looks through so many. */
  private static final int MOST_HELD = 8_000;

  /** As many as the largest map has. */
  private static final int ENOUGH_NEAR = 1_000;

  /** Each may cost a look at its whole parity group, and a dark building strands millions. */
  private static final int STRANDED_AT_ONCE = 1_500;

  private static final long RESURVEY_MILLIS = 1_000;

  /** Later rounds only find what has changed, so they look up no more than this at once. */
  private static final int RESURVEY_BUDGET = 2_500;

  /** With more splits a round takes over ten seconds, and in a company a quarter of an hour. */
  private static final int MANY_SPLITS = 250_000;

  /** Pending splits by their holders, as one round of the survey found them. */
  private static final class Round {
    final Map<String, IntArrayList> held = new HashMap<>();
    final Set<String> sorted = new HashSet<>();
    final Map<Session, Holder> holders = new HashMap<>();
  }

  /** All that the survey needs of a peer, which it meets thousands of times. */
  private record Holder(int zone, IntArrayList held) {}

  public final JobZones zones;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final short[] entries;
  private final Int2IntAVLTreeMap countByReach = new Int2IntAVLTreeMap();
  private final BitSet stranded = new BitSet();

  /** The holders of the splits that were checked for the map that is being made up. */
  private final Int2ObjectMap<List<Session>> checked = new Int2ObjectOpenHashMap<>();

  private final SequencedSet<Session> newcomers = new LinkedHashSet<>();

  private final int blockSize;
  private final int blocks;

  /**
   * The survey goes in steps of so many blocks, so that any part of a round is spread over the
   * input.
   */
  private final long stride;

  private Round current = new Round();
  private Round next = current;
  private int cursor;
  private int strandedCursor;
  private boolean stale = true;
  private long surveyedAt;

  public SplitIndex(LoggedJob job, SchedulerContext context) {
    this.job = job;
    this.context = context;
    zones = new JobZones(job, context);
    entries = new short[job.splits.count()];
    blockSize = Math.max(SMALLEST_BLOCK, entries.length / MOST_BLOCKS);
    blocks = Math.ceilDiv(entries.length, blockSize);
    BigInteger count = BigInteger.valueOf(blocks);
    stride =
        LongStream.iterate((long) (blocks * 0.618) | 1, step -> step + 1)
            .filter(step -> BigInteger.valueOf(step).gcd(count).equals(BigInteger.ONE))
            .findFirst()
            .orElseThrow();
  }

  /** Whether every split has been looked up at least once. */
  public boolean complete() {
    return !current.equals(next);
  }

  /** A peer has come or gone, or splits have gone back to the backlog. */
  public void invalidate() {
    stale = true;
  }

  /**
   * What it holds of a large input is looked up at once, unless nearly all of the first round is
   * still to come.
   */
  public void joined(Session peer) {
    if (entries.length > MANY_SPLITS && (complete() || cursor > entries.length / 10)) {
      newcomers.add(peer);
    }
  }

  public void left(Session peer) {
    newcomers.remove(peer);
  }

  /** Looks up at most {@code budget} splits, and returns how many it did. */
  public int survey(Backlog backlog, int budget) {
    Session newcomer =
        complete() && budget >= RESURVEY_BUDGET && !backlog.isEmpty()
            ? newcomers.stream().filter(context.store::reconciled).findFirst().orElse(null)
            : null;
    if (newcomer != null) {
      newcomers.remove(newcomer);
      int found = list(newcomer, backlog);
      if (found > 0) {
        return found;
      }
    }
    if ((cursor == 0 && !stale && context.now() - surveyedAt < RESURVEY_MILLIS)
        || (complete() && backlog.isEmpty() && stranded.isEmpty() && count(_ -> true) == 0)) {
      return 0;
    }
    stale &= cursor > 0;
    long work = 0;
    long most = (long) SKIPS_PER_LOOKUP * (complete() ? Math.min(budget, RESURVEY_BUDGET) : budget);
    while (cursor < blocks * blockSize && work < most) {
      int first = (int) (cursor / blockSize * stride % blocks) * blockSize;
      int end = Math.min(first + blockSize, entries.length);
      int split = first + cursor % blockSize;
      for (; split < end && work < most; split++, work++) {
        if (backlog.pending(split) != 0) {
          enter(split, next);
          work += SKIPS_PER_LOOKUP * (reach(split) > 0 ? 1L : LOOKUPS_PER_GROUP);
        } else {
          uncount(split);
          stranded.clear(split);
        }
      }
      cursor += (split < end ? split - first : blockSize) - cursor % blockSize;
    }
    next.sorted.clear();
    if (cursor == blocks * blockSize) {
      cursor = 0;
      surveyedAt = context.now();
      current = next;
      next = new Round();
    }
    return (int) (work / SKIPS_PER_LOOKUP);
  }

  /** Returns how many pending splits it holds. */
  private int list(Session peer, Backlog backlog) {
    var held = new IntArrayList();
    context
        .store
        .chunksOn(peer.name())
        .mapToInt(job.splits::likelySplitOf)
        .filter(split -> split >= 0 && backlog.pending(split) != 0)
        .forEach(
            split -> {
              List<Session> holders = holders(split);
              held.add(rank(peer, holders) << SPLIT_BITS | split);
              note(split, zonesOf(holders), true);
            });
    if (!held.isEmpty()) {
      for (Round round : List.of(current, next)) {
        round.held.computeIfAbsent(peer.name(), _ -> new IntArrayList()).addAll(held);
        round.sorted.remove(peer.name());
      }
    }
    return held.size();
  }

  /** Those of these splits that are pending again shouldn't wait for the survey. */
  public void returned(TaskName task, Backlog backlog) {
    for (int split : task.getSplitsList()) {
      if (backlog.takeReturned(split)) {
        enter(split, current);
        stale = true;
      }
    }
  }

  /** Those of these splits that are no longer pending stop counting. */
  public void taken(TaskName task, Backlog backlog) {
    for (int i = 0; i < task.getSplitsCount(); i++) {
      int split = task.getSplits(i);
      if (backlog.pending(split) == 0) {
        uncount(split);
      }
    }
  }

  /** The zones that have the split, or -1 if it can't be read or has yet to be looked up. */
  public int reach(int split) {
    return (entries[split] & READABLE) == 0 ? -1 : entries[split] & (COUNTED - 1);
  }

  /** About how many pending splits have a reach that passes the test. */
  public int count(IntPredicate reach) {
    int count = 0;
    for (Int2IntMap.Entry entry : countByReach.int2IntEntrySet()) {
      count += reach.test(entry.getIntKey()) ? entry.getIntValue() : 0;
    }
    return count;
  }

  /** Some pending splits that a peer or its machine holds, the scarcest first. */
  public int[] near(WorkerState worker, Backlog backlog) {
    var entries = new IntArrayList();
    addEntriesOf(worker.name(), backlog, entries);
    int own = entries.size();
    for (WorkerState neighbour : context.sharing.neighbours(worker)) {
      if (entries.size() < ENOUGH_NEAR && !neighbour.session.quiet(context.now())) {
        addEntriesOf(neighbour.name(), backlog, entries);
      }
    }
    int[] near = entries.toIntArray();
    boolean several = near.length > own;
    if (several) {
      Arrays.sort(near);
    }
    int count = 0;
    for (int entry : near) {
      // A split has one rank on one floor, so its entries are side by side.
      if (!several || count == 0 || near[count - 1] != (entry & SPLIT_MASK)) {
        near[count++] = entry & SPLIT_MASK;
      }
    }
    return count == near.length ? near : Arrays.copyOf(near, count);
  }

  /** False if {@link #near} is sure to find none in the latest round. Far quicker than that. */
  public boolean anyNear(WorkerState worker) {
    return lists(worker) || context.sharing.neighbours(worker).stream().anyMatch(this::lists);
  }

  private boolean lists(WorkerState worker) {
    return listed(worker) > 0;
  }

  /** At most so many of the splits that the latest round found on the peer are pending. */
  public int listed(WorkerState worker) {
    IntList held = current.held.get(worker.name());
    return held == null ? 0 : held.size();
  }

  /** How much of these splits the peer's machine holds. */
  public long bytesOnMachineOf(List<Integer> splits, WorkerState worker) {

    long bytes = 0;
    for (int split : splits) {
      bytes += anyOnMachineOf(holdersAsChecked(split), worker) ? job.splits.likelyBytes(split) : 0;
    }
    checked.clear();
    return bytes;
  }

  /** Saves a second look at a split of the map that is being made up. */
  public List<Session> holdersAsChecked(int split) {
    List<Session> known = checked.get(split);
    return known == null ? holders(split) : known;
  }

  public boolean onMachineOf(int split, WorkerState worker) {
    return anyOnMachineOf(holders(split), worker);
  }

  private boolean anyOnMachineOf(List<Session> holders, WorkerState worker) {
    if (holders.contains(worker.session)) {
      return true;
    }
    for (WorkerState neighbour : context.sharing.neighbours(worker)) {
      if (holders.contains(neighbour.session)) {
        return true;
      }
    }
    return false;
  }

  /** Some pending splits of a peer's list, each with its rank, in order. */
  private void addEntriesOf(String peer, Backlog backlog, IntArrayList to) {
    // A peer that has come since the last round needn't wait for this one to end.
    Round round = current.held.containsKey(peer) ? current : next;
    IntArrayList listed = round.held.getOrDefault(peer, new IntArrayList());
    if (round.sorted.add(peer)) {
      sortWithoutRepeats(listed);
    }
    int[] all = listed.elements();
    int size = listed.size();
    int seen = 0;
    int pending = 0;
    for (; seen < size && pending < MOST_HELD; seen++) {
      if (backlog.pending(all[seen] & SPLIT_MASK) != 0) {
        all[pending++] = all[seen];
      }
    }
    listed.removeElements(pending, seen);
    to.addElements(to.size(), all, 0, pending);
    context.splitsPassed += seen;
  }

  private static void sortWithoutRepeats(IntArrayList list) {
    list.unstableSort(null);
    int[] all = list.elements();
    int kept = Math.min(1, list.size());
    for (int i = 1, size = list.size(); i < size; i++) {
      if (all[i] != all[kept - 1]) {
        all[kept++] = all[i];
      }
    }
    list.size(kept);
  }

  /** How many splits can be neither read nor rebuilt. */
  public int strandedCount() {
    return stranded.cardinality();
  }

  /** If they are many, each call gives the next few. */
  public IntList someStranded() {
    IntList some = new IntArrayList();
    int split =
        stranded.nextSetBit(
            strandedCount() > STRANDED_AT_ONCE && strandedCursor < stranded.length()
                ? strandedCursor
                : 0);
    for (; split >= 0 && some.size() < STRANDED_AT_ONCE; split = stranded.nextSetBit(split + 1)) {
      some.add(split);
    }
    strandedCursor = Math.max(0, split);
    return some;
  }

  /** Asks the catalogue afresh, and keeps the answer. Returns {@link #reach}. */
  public int check(int split) {
    List<Session> holders = holders(split);
    if (checked.size() > ENOUGH_NEAR) {
      checked.clear();
    }
    checked.put(split, holders);
    int reach = zonesOf(holders);
    note(split, reach, (reach != 0 && job.splits.likelyReadsOneObject(split)) || readable(split));
    return reach(split);
  }

  public boolean readable(int split) {
    return job.splits.selfContained(split)
        ? context.store.readable(job.splits.object(split)) && canReadVector(split)
        : Tasks.objects(job.splits.chunks(split)).stream().allMatch(context.store::readable);
  }

  private boolean canReadVector(int split) {
    long vector = job.splits.vector(split);
    return vector == 0 || context.store.readable(vector);
  }

  public List<Session> holders(int split) {
    return context.store.presentHolders(job.splits.likelyObject(split));
  }

  public boolean inZoneOf(int split, WorkerState worker) {
    String zone = zones.of(worker);
    return job.splits.bytes(split) == 0
        || holders(split).stream().anyMatch(holder -> Floors.contains(zone, holder.floor()));
  }

  private int zonesOf(List<Session> holders) {
    int reach = 0;
    for (int i = 0, count = holders.size(); i < count; i++) {
      reach |= zones.bit(holders.get(i).floor());
    }
    return reach;
  }

  private static int rank(Session peer, List<Session> holders) {
    int count = holders.size();
    if (count <= SCARCE_HOLDERS) {
      return count - SCARCE_HOLDERS - 1;
    }
    int rivals = -1;
    for (int i = 0; i < count; i++) {
      rivals += peer.sharesFloorWith(holders.get(i)) ? 1 : 0;
    }
    return Math.min(rivals, MOST_RIVALS);
  }

  private void enter(int split, Round round) {
    List<Session> holders = holders(split);
    int reach = 0;
    for (int i = 0, count = holders.size(); i < count; i++) {
      Session peer = holders.get(i);
      Holder holder = round.holders.get(peer);
      if (holder == null) {
        holder =
            new Holder(
                zones.bit(peer.floor()),
                round.held.computeIfAbsent(peer.name(), _ -> new IntArrayList()));
        round.holders.put(peer, holder);
      }
      holder.held.add(rank(peer, holders) << SPLIT_BITS | split);
      reach |= holder.zone;
    }
    // Only a split that has given trouble is worth the look at the other chunks that it needs.
    note(split, reach, (reach != 0 && !stranded.get(split)) || readable(split));
  }

  private void note(int split, int reach, boolean readable) {
    // A split with nothing to read is at home on every floor.
    int floors = reach == 0 && job.splits.bytes(split) == 0 ? COUNTED - 1 : reach;
    short entry = (short) (floors | COUNTED | (readable ? READABLE : 0));
    if (entry != entries[split]) {
      uncount(split);
      entries[split] = entry;
      countByReach.addTo(reach(split), 1);
      stranded.set(split, !readable);
    }
  }

  private void uncount(int split) {
    if ((entries[split] & COUNTED) != 0) {
      entries[split] &= (short) ~COUNTED;
      countByReach.addTo(reach(split), -1);
    }
  }
}
