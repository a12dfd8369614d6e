package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.ObjectIds;

/** The {@link ObjectTable} turned round: for each peer's number, the rows that it holds. */
final class ObjectsByPeer {
  /** What the table itself says. */
  interface Truth {
    boolean heldBy(int row, int peer);
  }

  private static final class Shelf {
    /** Every row that it holds, and perhaps repeats, and rows that it holds no longer. */
    DeltaList rows = new DeltaList(0);

    /** Only these rows can be repeats, or no longer held. */
    DeltaList dropped = new DeltaList(0);

    int count;
    long digest;
  }

  private final Truth truth;
  private final List<Shelf> objectsByPeer = new ArrayList<>();

  private long totalDigest;

  ObjectsByPeer(Truth truth) {
    this.truth = truth;
  }

  void add(int peer, int row, long id) {
    Shelf shelf = shelf(peer);
    count(shelf, 1, ObjectIds.hash(id));
    shelf.rows.add(row);
    if (shelf.rows.size() > 2 * shelf.count + 16) {
      tidy(peer);
    }
  }

  /** The row stays listed until the shelf is next tidied, which saves a search. */
  void remove(int peer, int row, long id) {
    shelf(peer).dropped.add(row);
    count(shelf(peer), -1, -ObjectIds.hash(id));
  }

  long digest(int peer) {
    return shelf(peer).digest;
  }

  long totalDigest() {
    return totalDigest;
  }

  int held(int peer) {
    return shelf(peer).count;
  }

  IntList rows(int peer) {
    tidy(peer);
    return IntArrayList.wrap(shelf(peer).rows.toArray());
  }

  /**
   * Adds every copy in a stretch of rows. They are sorted by peer first, since adding to thousands
   * of shelves in turn would miss the cache each time.
   */
  void addAll(ObjectRows cells, RowIndex index, int from, int to, int peers) {
    int[] ends = new int[peers + 1];
    long[] digests = new long[peers];
    for (int row = from; row < to; row++) {
      long hash = ObjectIds.hash(index.id(row));
      for (int copy = 0, peer; (peer = cells.holder(row, copy)) != ObjectRows.NOBODY; copy++) {
        ends[peer + 1]++;
        digests[peer] += hash;
      }
    }
    for (int peer = 0; peer < peers; peer++) {
      ends[peer + 1] += ends[peer];
    }
    int[] sorted = new int[ends[peers]];
    for (int row = from; row < to; row++) {
      for (int copy = 0, peer; (peer = cells.holder(row, copy)) != ObjectRows.NOBODY; copy++) {
        sorted[ends[peer]++] = row;
      }
    }
    for (int peer = 0, next = 0; peer < peers; peer++) {
      Shelf shelf = shelf(peer);
      count(shelf, ends[peer] - next, digests[peer]);
      while (next < ends[peer]) {
        shelf.rows.add(sorted[next++]);
      }
    }
  }

  private void count(Shelf shelf, int copies, long digest) {
    shelf.count += copies;
    shelf.digest += digest;
    totalDigest += digest;
  }

  private Shelf shelf(int peer) {
    while (objectsByPeer.size() <= peer) {
      objectsByPeer.add(new Shelf());
    }
    return objectsByPeer.get(peer);
  }

  private void tidy(int peer) {
    Shelf shelf = shelf(peer);
    if (shelf.rows.size() != shelf.count) {
      int[] listed = shelf.rows.toArray();
      IntArrays.radixSort(listed);
      IntSet dropped = new IntOpenHashSet(shelf.dropped.toArray());
      shelf.dropped = new DeltaList(0);
      shelf.rows = new DeltaList(shelf.count);
      for (int i = 0; i < listed.length; i++) {
        if ((i == 0 || listed[i] != listed[i - 1])
            && (!dropped.contains(listed[i]) || truth.heldBy(listed[i], peer))) {
          shelf.rows.add(listed[i]);
        }
      }
    }
  }
}
