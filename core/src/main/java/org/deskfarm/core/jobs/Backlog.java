package org.deskfarm.core.jobs;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.Whereabouts;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/** A job's splits that nobody has won or is working on, and which of them suit which peer. */
final class Backlog {
  /** How many splits one survey, and one choice, may look at, whatever the job's size. */
  private static final int SURVEY_STEP = 5_000;

  private static final int CHOICE = 1_000;

  /** Even an empty file costs about as much as this many bytes. */
  private static final long LEAST_WEIGHT = 64_000;

  /** Bigger maps make fewer objects and bigger pieces; smaller ones lose less to a departure. */
  private static final long USUAL_MAP_BYTES = 64_000_000;

  private static final int MOST_USUAL_MAPS = 9_000;
  private static final int COLD_SLOWDOWN = 3;

  /** An early map logs boundaries for each range. This bounds the product of the two. */
  private static final int MOST_EARLY_MAPS_TIMES_RANGES = 128_000;

  private final Job job;
  private final Whereabouts store;
  private final BitSet pending = new BitSet();
  private final int[] claims;
  private final Map<String, IntSet> byHolder = new HashMap<>();

  /** Splits that must be rebuilt before they can be read, or read on the job's floor. */
  private final IntSet orphans = new IntLinkedOpenHashSet();

  /** Splits that the job's floor has no way to but through the trunk. */
  private final IntSet abroad = new IntLinkedOpenHashSet();

  private final IntSet stranded = new IntLinkedOpenHashSet();
  private final Set<Session> warm = new HashSet<>();
  private long totalWeight;
  private long pendingWeight;
  private int cursor;
  private @Nullable String homeFloor;

  Backlog(Job job, Whereabouts store) {
    this.job = job;
    this.store = store;
    claims = new int[job.splits.count()];
    for (int split = 0; split < claims.length; split++) {
      totalWeight += weight(split);
      setPending(split, !job.winners.won(split));
    }
    survey();
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Splits that can be neither read nor rebuilt. */
  IntSet stranded() {
    return stranded;
  }

  /** The peer has finished one of the job's tasks. */
  void warmedUp(Session peer) {
    warm.add(peer);
  }

  boolean warm(Session peer) {
    return warm.contains(peer);
  }

  void claim(TaskName task) {
    for (int split : task.getSplitsList()) {
      claims[split]++;
      setPending(split, false);
    }
  }

  void release(TaskName task) {
    for (int split : task.getSplitsList()) {
      claims[split]--;
      setPending(split, claims[split] == 0 && !job.winners.won(split));
      if (pending.get(split)) {
        locate(split);
      }
    }
  }

  /** Whether more than one attempt is working on some split of this task. */
  boolean contested(TaskName task) {
    return task.getSplitsList().stream().anyMatch(split -> claims[split] > 1);
  }

  /** Names the one floor that the job keeps to, if any. */
  void keepTo(@Nullable String floor) {
    homeFloor = floor;
  }

  IntStream pendingSplits() {
    return pending.stream();
  }

  /** For a peer off the job's floor: what that floor lacks, and first what it can't rebuild. */
  @Nullable TaskName lackedAtHome(Session peer, int slots) {
    IntSet lacked = abroad.isEmpty() ? orphans : abroad;
    return lacked.isEmpty() ? null : local(peer, slots, lacked::contains);
  }

  /** Looks up where the next few pending splits are now. */
  void survey() {
    int step = 0;
    cursor = pending.nextSetBit(cursor);
    for (; cursor >= 0 && step < SURVEY_STEP; cursor = pending.nextSetBit(cursor + 1), step++) {
      locate(cursor);
    }
    cursor = Math.max(cursor, 0);
  }

  /** Whether so much is left that peers may be handed maps before they have a slot for them. */
  boolean plentiful(int slots) {
    return pendingWeight > slots * mapWeight(slots);
  }

  /**
   * A split that must be rebuilt first, and so should start early.
   *
   * @param spared the share of the backlog that may be left to the holders on other floors
   */
  @Nullable TaskName orphan(double spared) {
    boolean all = orphans.size() + abroad.size() > spared * pending.cardinality();
    IntList found =
        first(
            orphans.iterator(),
            split -> (all || holders(split).isEmpty()) && orphaned(split) && readable(split),
            0);
    return found.isEmpty() ? null : TaskName.newBuilder().addSplits(found.getInt(0)).build();
  }

  /** A map of splits that this peer holds, those with the fewest other holders first. */
  @Nullable TaskName local(Session peer, int slots, IntPredicate wanted) {
    IntSet held = byHolder.get(peer.name());
    if (held == null) {
      return null;
    }
    IntList found = new IntArrayList();
    for (IntIterator each = held.iterator(); each.hasNext() && found.size() < CHOICE; ) {
      int split = each.nextInt();
      if (!pending.get(split) || !holders(split).contains(peer)) {
        each.remove();
      } else if (wanted.test(split) && readable(split)) {
        found.add(split);
      }
    }
    if (job.shuffle.sampling()) {
      // In bit-reversed order, so that the sample is spread over input that is sorted.
      found.sort(Comparator.comparingInt(Integer::reverse));
    }
    var rivals = new Int2IntOpenHashMap(found.size());
    found.forEach((int split) -> rivals.put(split, usefulHolders(split)));
    found.sort(Comparator.comparingInt((Integer split) -> rivals.get((int) split)));
    if (!found.isEmpty() && job.spec.getMaps() > 0 && weight(found) < mapWeight(slots)) {
      IntList own = new IntArrayList(found);
      found.addAll(nearby(peer, slots, false, split -> !own.contains(split) && wanted.test(split)));
    }
    return map(found, peer, slots);
  }

  /** A map of splits that this peer must fetch. */
  @Nullable TaskName remote(Session peer, int slots, boolean crossFloors) {
    return map(nearby(peer, slots, crossFloors, _ -> true), peer, slots);
  }

  boolean readable(int split) {
    return job.splits.chunks(split).stream()
        .allMatch(chunk -> store.readable(chunk.getObject().getId()));
  }

  boolean onFloor(int split, @Nullable String floor) {
    return holders(split).stream().anyMatch(holder -> holder.floor().equals(floor));
  }

  boolean rebuildableOn(int split, @Nullable String floor) {
    List<Chunk> chunks = job.splits.chunks(split);
    return floor != null
        && !chunks.isEmpty()
        && store.rebuildableOn(chunks.getFirst().getObject().getId(), floor);
  }

  long weight(List<Integer> splits) {
    return splits.stream().mapToLong(this::weight).sum();
  }

  private IntList nearby(Session peer, int slots, boolean crossFloors, IntPredicate wanted) {
    return first(
        pending.stream().iterator(),
        split -> wanted.test(split) && reachable(split, peer, crossFloors) && readable(split),
        mapWeight(slots));
  }

  private boolean reachable(int split, Session peer, boolean crossFloors) {
    return job.splits.generators() > 0
        || onFloor(split, peer.floor())
        || (!holders(split).isEmpty() && (crossFloors || !anyWorksAt(split)));
  }

  private boolean anyWorksAt(int split) {
    return holders(split).stream().anyMatch(holder -> holder.info().getSlots() > 0);
  }

  /** At least one if there is any, and no more than it takes to fill the room. */
  private IntList first(PrimitiveIterator.OfInt splits, IntPredicate wanted, long room) {
    IntList found = new IntArrayList();
    long weight = 0;
    for (int looked = 0; splits.hasNext() && looked < SURVEY_STEP; looked++) {
      int split = splits.nextInt();
      if (wanted.test(split)) {
        found.add(split);
        weight += weight(split);
        if (weight >= room || found.size() == CHOICE) {
          break;
        }
      }
    }
    return found;
  }

  /** Maps that write the output take neighbouring splits, so its parts keep the input's order. */
  private IntList runFrom(int chosen, int slots) {
    // Long runs that began wherever a peer's splits lie would leave gaps, and each is one more map.
    boolean fromStart = job.spec.getMaps() > 0 && mapWeight(slots) > 1.5 * weight(chosen);
    int first = fromStart && readable(pending.nextSetBit(0)) ? pending.nextSetBit(0) : chosen;
    IntList run = IntArrayList.of(first);
    for (int next = first + 1; run.size() < CHOICE && pending.get(next); next++) {
      boolean worthFetching = job.spec.getMaps() > 0 || weight(next) < USUAL_MAP_BYTES / 8;
      if (!worthFetching || !readable(next)) {
        break;
      }
      run.add(next);
    }
    return run;
  }

  private @Nullable TaskName map(IntList found, Session peer, int slots) {
    boolean inOrder = job.spec.getReducers() == 0 && !found.isEmpty();
    IntList candidates = inOrder ? runFrom(found.getInt(0), slots) : found;
    // A large office can't all run early maps. A few do, of one split each, while the rest wait.
    int mostEarly = MOST_EARLY_MAPS_TIMES_RANGES / Math.max(1, job.shuffle.wantedRanges());
    boolean rationed = job.shuffle.sampling() && Math.min(slots, claims.length) > mostEarly;
    if (rationed && claims.length - pending.cardinality() >= mostEarly) {
      return null;
    }
    long room = rationed ? 0 : mapWeight(slots);
    // A peer's first map may run in a cold process, several times slower than those after it.
    if (job.spec.getMaps() == 0 && !warm.contains(peer)) {
      room /= COLD_SLOWDOWN;
    }
    IntList splits = new IntArrayList();
    for (int i = 0; i < candidates.size(); i++) {
      int split = candidates.getInt(i);
      if (!splits.isEmpty() && (weight(split) / 2 >= room || job.splits.generators() > 0)) {
        break;
      }
      splits.add(split);
      room -= weight(split);
    }
    splits.sort(null);
    return splits.isEmpty() ? null : TaskName.newBuilder().addAllSplits(splits).build();
  }

  /** Maps shrink as the backlog does, so that every slot has work until the end. */
  private long mapWeight(int slots) {
    if (job.spec.getMaps() > 0) {
      return totalWeight / job.spec.getMaps();
    }
    return Math.min(usualMapBytes(totalWeight), pendingWeight / (3L * Math.max(1, slots)));
  }

  static long usualMapBytes(long inputBytes) {
    return Math.max(USUAL_MAP_BYTES, inputBytes / MOST_USUAL_MAPS);
  }

  private void locate(int split) {
    List<Session> holders = holders(split);
    for (Session holder : holders) {
      byHolder.computeIfAbsent(holder.name(), _ -> new IntLinkedOpenHashSet()).add(split);
    }
    boolean readable = readable(split);
    mark(stranded, split, !readable);
    boolean stored = readable && job.splits.generators() == 0;
    boolean orphaned = stored && orphaned(split);
    mark(orphans, split, orphaned);
    mark(abroad, split, stored && !orphaned && homeFloor != null && !onFloor(split, homeFloor));
  }

  private boolean orphaned(int split) {
    return holders(split).isEmpty()
        || (!onFloor(split, homeFloor) && rebuildableOn(split, homeFloor));
  }

  private int usefulHolders(int split) {
    return (int)
        holders(split).stream()
            .filter(holder -> homeFloor == null || holder.floor().equals(homeFloor))
            .count();
  }

  private List<Session> holders(int split) {
    List<Chunk> chunks = job.splits.chunks(split);
    return chunks.isEmpty()
        ? List.of()
        : store.presentHolders(chunks.getFirst().getObject().getId());
  }

  private void setPending(int split, boolean now) {
    if (pending.get(split) != now) {
      pending.set(split, now);
      pendingWeight += now ? weight(split) : -weight(split);
    }
    if (!now) {
      orphans.remove(split);
      abroad.remove(split);
      stranded.remove(split);
    }
  }

  private long weight(int split) {
    return Math.max(LEAST_WEIGHT, job.splits.bytes(split));
  }

  private static void mark(IntSet set, int split, boolean member) {
    if (member) {
      set.add(split);
    } else {
      set.remove(split);
    }
  }
}
