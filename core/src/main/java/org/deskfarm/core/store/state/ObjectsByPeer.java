package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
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
    count(peer, ObjectIds.hash(id));
    list(peer, row);
    Shelf shelf = shelf(peer);
    if (shelf.rows.size() > 2 * shelf.count + 16) {
      tidy(peer);
    }
  }

  /** The row stays listed until the shelf is next tidied, which saves a search. */
  void remove(int peer, long id) {
    Shelf shelf = shelf(peer);
    shelf.count--;
    shelf.digest -= ObjectIds.hash(id);
    totalDigest -= ObjectIds.hash(id);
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

  /** To load a snapshot, count every copy, {@link #makeRoom}, and {@link #list} every copy. */
  void count(int peer, long hash) {
    Shelf shelf = shelf(peer);
    shelf.count++;
    shelf.digest += hash;
    totalDigest += hash;
  }

  void makeRoom() {
    objectsByPeer.forEach(shelf -> shelf.rows = new DeltaList(shelf.count));
  }

  void list(int peer, int row) {
    shelf(peer).rows.add(row);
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
      shelf.rows = new DeltaList(shelf.count);
      for (int i = 0; i < listed.length; i++) {
        if ((i == 0 || listed[i] != listed[i - 1]) && truth.heldBy(listed[i], peer)) {
          shelf.rows.add(listed[i]);
        }
      }
    }
  }
}
