package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.LeasesFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * The leases under which objects are written. A lease is opened once and closed for good. In
 * between, a job's may be narrowed to fewer and fewer of its attempts.
 */
public final class Leases {
  /**
   * A recovery skips one or two of this many parts of the leases that are left: at first a million
   * or two, which is more than a history that was lost can have used since the last copy.
   */
  private static final int RECOVERY_PARTS = 256;

  /** Any peer can make such leases up, so they are not allowed to fill the seats' memory. */
  private static final int MOST_UNKNOWN = 100_000;

  /** A lost history used its leases in a run, so each that is found stands for its neighbours. */
  private static final int FOREIGN_BLOCK = 256;

  private static final int OBJECTS_PER_FACT = 50_000;

  /** Likewise. It is more than 60 TB have chunks. */
  private static final int MOST_DOUBTED = 4_000_000;

  private final IntSortedSet open = new IntAVLTreeSet();

  /** Ranges, first to last, of leases whose fate a lost history may have decided. */
  private final NavigableMap<Integer, Integer> unknown = new TreeMap<>();

  /** The open leases that are left to these attempts alone. */
  private final Map<Integer, NavigableSet<Long>> narrowed = new TreeMap<>();

  /** Ranges that were unknown, until an administrator gave up what had no name. */
  private final NavigableMap<Integer, Integer> discarded = new TreeMap<>();

  /**
   * Objects that were undecided or could come to be, but whose fate is this history's to decide.
   */
  private final LongSet adopted = new LongOpenHashSet();

  /** Objects of known leases that a lost history has named. */
  private final LongSet doubted = new LongOpenHashSet();

  /** Rises whenever objects that were undecided become garbage. It is not saved. */
  public int discards;

  private int last;

  /** Objects of leases up to this one may be on their way from a backup. */
  private int restoring;

  int open() {
    do {
      last++;
    } while (isUnknown(last) || isIn(discarded, last));
    open.add(last);
    return last;
  }

  void close(int lease) {
    open.remove(lease);
    narrowed.remove(lease);
  }

  /** Closes the lease to all but those of these attempts that it is still open to. */
  void narrow(int lease, List<Long> attempts) {
    NavigableSet<Long> left = new TreeSet<>();
    attempts.stream().filter(id -> ObjectIds.lease(id) == lease).forEach(left::add);
    left.retainAll(narrowed.getOrDefault(lease, left));
    if (left.isEmpty()) {
      close(lease);
    } else if (isOpen(lease)) {
      narrowed.put(lease, left);
    }
  }

  /** A backup's objects keep their ids, since those are part of their seals. */
  void beginRestore(int lastLease) {
    last = Math.max(last, lastLease);
    restoring = Math.max(restoring, lastLease);
  }

  int lastRestoring() {
    return restoring;
  }

  boolean isRestoring(long id) {
    return ObjectIds.lease(id) > 0 && ObjectIds.lease(id) <= restoring;
  }

  void endRestore() {
    restoring = 0;
    discards++;
  }

  /** Whether this object may enter the catalogue. */
  boolean admits(long id) {
    int lease = ObjectIds.lease(id);
    NavigableSet<Long> attempts = narrowed.get(lease);
    return isOpen(lease)
        && (attempts == null
            || !attempts.subSet(id - ObjectIds.PER_ATTEMPT, false, id, true).isEmpty());
  }

  /** Whether it is certain that this object will never enter the catalogue, or enter it again. */
  public boolean excludes(long id) {
    int lease = ObjectIds.lease(id);
    boolean shut = isClosed(lease) || (isOpen(lease) && !admits(id));
    return ((shut && !doubted.contains(id)) || isAdopted(id)) && !isRestoring(id);
  }

  /** Falls whenever the lease comes to exclude more. */
  public int breadth(int lease) {
    NavigableSet<Long> attempts = narrowed.get(lease);
    return isClosed(lease) ? 0 : attempts == null ? Integer.MAX_VALUE : attempts.size();
  }

  boolean isOpen(int lease) {
    return open.contains(lease);
  }

  private boolean isClosed(int lease) {
    return (lease > 0 && lease <= last && !open.contains(lease) && !isUnknown(lease))
        || (isIn(discarded, lease) && !isUnknown(lease));
  }

  /** Whether a lost history may have named the object, and this one has not. */
  public boolean isUndecided(long object) {
    return (isUnknown(ObjectIds.lease(object)) || doubted.contains(object)) && !isAdopted(object);
  }

  /** Whether some PC may have an object that {@link #isUndecided}. */
  public boolean anyUndecided() {
    return !unknown.isEmpty() || !doubted.isEmpty();
  }

  /** Whether there have been lost histories, and all have been given up. */
  public boolean allDiscarded() {
    return !discarded.isEmpty() && !anyUndecided();
  }

  /** Whether no lost history has a say in its fate any more. */
  public boolean isSettled(long object) {
    return isAdopted(object) || isIn(discarded, ObjectIds.lease(object));
  }

  private boolean isAdopted(long object) {
    return adopted.contains(object);
  }

  void doubt(long object) {
    if (!isUndecided(object) && !isAdopted(object) && doubted.size() < MOST_DOUBTED) {
      doubted.add(object);
    }
  }

  void adopt(long object) {
    if (isUndecided(object)) {
      settle(object);
    }
  }

  /** For an object that this history has committed. */
  void settle(long object) {
    doubted.remove(object);
    adopted.add(object);
  }

  /** For an object that was still to be committed when the lost history went on. */
  void doubtLeaseOf(long object) {
    int lease = ObjectIds.lease(object);
    if (!isUnknown(lease)) {
      unknown.put(lease, lease);
    }
  }

  void discardUnknown() {
    unknown.forEach(
        (first, end) -> {
          if (!isIn(discarded, first) || !isIn(discarded, end)) {
            discarded.subMap(first, true, end, true).clear();
            discarded.put(first, end);
          }
        });
    unknown.clear();
    adopted.addAll(doubted);
    adopted.removeIf((long object) -> isIn(discarded, ObjectIds.lease(object)));
    doubted.clear();
    discards++;
  }

  /** Whether only another history can have opened it, and that is still to be noted. */
  public boolean isNewlyForeign(int lease) {
    return lease > last
        && !isUnknown(lease)
        && !isIn(discarded, lease)
        && unknown.size() + discarded.size() < MOST_UNKNOWN;
  }

  /** Such a lease is never opened, so its objects are never garbage. */
  public void foreign(int lease) {
    if (isNewlyForeign(lease)) {
      int first = lease - lease % FOREIGN_BLOCK;
      unknown.put(Math.max(first, last + 1), first + FOREIGN_BLOCK - 1);
    }
  }

  /**
   * The gap is left to chance, so that two recoveries from one copy go on from different places.
   */
  void recovered(RandomGenerator random) {
    open.forEach(lease -> unknown.put(lease, lease));
    open.clear();
    narrowed.clear();
    int part = Math.max(1, (ObjectIds.LAST_LEASE - last) / RECOVERY_PARTS);
    int end = last + part + random.nextInt(part);
    unknown.subMap(last, false, end, true).clear();
    unknown.put(last + 1, end);
    last = end;
  }

  private boolean isUnknown(int lease) {
    return isIn(unknown, lease);
  }

  private static boolean isIn(NavigableMap<Integer, Integer> ranges, int lease) {
    var range = ranges.floorEntry(lease);
    return range != null && lease <= range.getValue();
  }

  void save(Snapshot.Writer out) {
    var fact = LeasesFact.newBuilder().setLast(last).setRestoring(restoring).addAllOpen(open);
    unknown.forEach((first, end) -> fact.addUnknown(first).addUnknown(end));
    discarded.forEach((first, end) -> fact.addDiscarded(first).addDiscarded(end));
    narrowed.values().forEach(fact::addAllLastAttempts);
    out.add(StoreFact.newBuilder().setLeases(fact));
    save(adopted, LeasesFact.Builder::addAllAdopted, out);
    save(doubted, LeasesFact.Builder::addAllDoubted, out);
  }

  private static void save(
      LongSet objects, BiConsumer<LeasesFact.Builder, LongList> field, Snapshot.Writer out) {
    var sorted = LongArrayList.toList(objects.longStream().sorted());
    for (int from = 0; from < sorted.size(); from += OBJECTS_PER_FACT) {
      var fact = LeasesFact.newBuilder();
      field.accept(fact, sorted.subList(from, Math.min(sorted.size(), from + OBJECTS_PER_FACT)));
      out.add(StoreFact.newBuilder().setLeases(fact));
    }
  }

  void load(Snapshot.Reader in) {
    LeasesFact fact = in.next().getLeases();
    last = fact.getLast();
    restoring = fact.getRestoring();
    open.addAll(fact.getOpenList());
    for (long attempt : fact.getLastAttemptsList()) {
      narrowed.computeIfAbsent(ObjectIds.lease(attempt), _ -> new TreeSet<>()).add(attempt);
    }
    for (int i = 0; i < fact.getUnknownCount(); i += 2) {
      unknown.put(fact.getUnknown(i), fact.getUnknown(i + 1));
    }
    for (int i = 0; i < fact.getDiscardedCount(); i += 2) {
      discarded.put(fact.getDiscarded(i), fact.getDiscarded(i + 1));
    }
    while (in.at(StoreFact.KindCase.LEASES)) {
      LeasesFact more = in.next().getLeases();
      adopted.addAll(more.getAdoptedList());
      doubted.addAll(more.getDoubtedList());
    }
  }
}
