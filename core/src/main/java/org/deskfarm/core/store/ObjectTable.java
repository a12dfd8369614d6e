package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectFact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/**
 * Every object and its holders, packed into columns. Row numbers differ between seats, so nothing
 * that is replicated may depend on them.
 */
final class ObjectTable {
  static final int MAX_HOLDERS = 8;

  /** What one peer holds. */
  private static final class Shelf {
    /** Every row that it holds, and perhaps repeats, and rows that it holds no longer. */
    IntArrayList rows = new IntArrayList();

    int count;
    long digest;
  }

  private final Peers peers;
  private final RowIndex index = new RowIndex();
  private final List<Shelf> shelves = new ArrayList<>();
  private final BitSet damaged = new BitSet();
  private long[] sizes = {};
  private int[] holds = {};
  private byte[] kinds = {};
  private @Nullable Group[] groups = {};

  /** MAX_HOLDERS for each row: peers' numbers plus one, then zeros. */
  private char[] holders = {};

  private long dataBytes;
  private long storedBytes;
  private long pinnedBytes;

  ObjectTable(Peers peers) {
    this.peers = peers;
  }

  int count() {
    return index.size();
  }

  /** The size of one copy of everything but parity. */
  long dataBytes() {
    return dataBytes;
  }

  /** The size of every copy that isn't lost, parity included. */
  long storedBytes() {
    return storedBytes;
  }

  /** The size of what running jobs read: whatever has a hold besides its file's. */
  long pinnedBytes() {
    return pinnedBytes;
  }

  /** For a sweep over the table in small steps, with {@link #idAt}. */
  int rows() {
    return index.rows();
  }

  /** Zero for a free row. */
  long idAt(int row) {
    return index.id(row);
  }

  boolean contains(long id) {
    return index.find(id) != RowIndex.NONE;
  }

  /** Enters an object with no holds and no copies. */
  void insert(ObjectRef object, Kind kind) {
    if (object.getId() == 0 || contains(object.getId())) {
      throw new IllegalStateException("object " + ObjectIds.name(object.getId()) + " can't enter");
    }
    int row = index.insert(object.getId());
    if (row == sizes.length) {
      int capacity = row + row / 8 + 64;
      sizes = Arrays.copyOf(sizes, capacity);
      holds = Arrays.copyOf(holds, capacity);
      kinds = Arrays.copyOf(kinds, capacity);
      groups = Arrays.copyOf(groups, capacity);
      holders = Arrays.copyOf(holders, capacity * MAX_HOLDERS);
    }
    sizes[row] = object.getSize();
    kinds[row] = kind.code();
    dataBytes += kind == Kind.PARITY ? 0 : object.getSize();
  }

  void remove(long id) {
    holders(id).forEach(peer -> dropCopy(id, peer));
    dataBytes -= kind(id) == Kind.PARITY ? 0 : size(id);
    int row = row(id);
    holds[row] = 0;
    groups[row] = null;
    damaged.clear(row);
    index.remove(row);
  }

  ObjectRef ref(long id) {
    return ObjectRef.newBuilder().setId(id).setSize(size(id)).build();
  }

  long size(long id) {
    return sizes[row(id)];
  }

  Kind kind(long id) {
    return Kind.of(kinds[row(id)]);
  }

  void setKind(long id, Kind kind) {
    kinds[row(id)] = kind.code();
  }

  /** How many files, puts and jobs keep the object. */
  int holds(long id) {
    return holds[row(id)];
  }

  void addHolds(long id, int change) {
    int row = row(id);
    pinnedBytes -= holds[row] > 1 ? sizes[row] : 0;
    holds[row] += change;
    pinnedBytes += holds[row] > 1 ? sizes[row] : 0;
  }

  @Nullable Group group(long id) {
    return groups[row(id)];
  }

  void setGroup(long id, @Nullable Group group) {
    groups[row(id)] = group;
  }

  /** Whether a copy failed its check and has not been made up for. */
  boolean damaged(long id) {
    return damaged.get(row(id));
  }

  void setDamaged(long id, boolean value) {
    damaged.set(row(id), value);
  }

  int copies(long id) {
    return copiesIn(row(id));
  }

  List<Peer> holders(long id) {
    int row = row(id);
    int copies = copiesIn(row);
    var found = new ArrayList<Peer>(copies);
    for (int i = 0; i < copies; i++) {
      found.add(peers.numbered(holders[row * MAX_HOLDERS + i] - 1));
    }
    return found;
  }

  boolean anyHolder(long id, Predicate<Peer> wanted) {
    int first = row(id) * MAX_HOLDERS;
    for (int place = first; place < first + MAX_HOLDERS && holders[place] != 0; place++) {
      if (wanted.test(peers.numbered(holders[place] - 1))) {
        return true;
      }
    }
    return false;
  }

  /** False too if there is no such object. */
  boolean heldBy(long id, Peer peer) {
    int row = index.find(id);
    return row != RowIndex.NONE && place(row, peer) >= 0;
  }

  /** Does nothing if the peer holds it already, or if it has {@link #MAX_HOLDERS}. */
  void addCopy(long id, Peer peer) {
    int row = row(id);
    int copies = copiesIn(row);
    if (copies < MAX_HOLDERS && place(row, peer) < 0) {
      holders[row * MAX_HOLDERS + copies] = (char) (peer.number + 1);
      storedBytes += sizes[row];
      Shelf shelf = shelf(peer);
      shelf.rows.add(row);
      shelf.count++;
      shelf.digest += ObjectIds.hash(id);
      if (shelf.rows.size() > 2 * shelf.count + 16) {
        tidy(peer);
      }
    }
  }

  void dropCopy(long id, Peer peer) {
    int row = row(id);
    int place = place(row, peer);
    if (place >= 0) {
      int last = (row + 1) * MAX_HOLDERS - 1;
      System.arraycopy(holders, place + 1, holders, place, last - place);
      holders[last] = 0;
      storedBytes -= sizes[row];
      Shelf shelf = shelf(peer);
      shelf.count--;
      shelf.digest -= ObjectIds.hash(id);
    }
  }

  /** What {@code DiskState.inventory_digest} would be if the peer held just what is listed here. */
  long digest(Peer peer) {
    return shelf(peer).digest;
  }

  /** In ascending order. */
  long[] objectsOf(Peer peer) {
    tidy(peer);
    IntArrayList rows = shelf(peer).rows;
    long[] ids = new long[rows.size()];
    Arrays.setAll(ids, i -> index.id(rows.getInt(i)));
    Arrays.sort(ids);
    return ids;
  }

  void save(Snapshot.Writer out) {
    IntStream.range(0, rows())
        .mapToLong(index::id)
        .filter(id -> id != 0)
        .sorted()
        .forEach(id -> out.add(StoreFact.newBuilder().setObject(fact(id))));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.OBJECT)) {
      ObjectFact fact = in.next().getObject();
      long id = fact.getObject().getId();
      insert(fact.getObject(), Kind.of(fact.getKind()));
      addHolds(id, fact.getHolds());
      setDamaged(id, fact.getDamaged());
      fact.getHoldersList().forEach(number -> addCopy(id, peers.numbered(number)));
    }
  }

  private ObjectFact.Builder fact(long id) {
    var fact = ObjectFact.newBuilder().setObject(ref(id)).setKind(kind(id).code());
    holders(id).forEach(peer -> fact.addHolders(peer.number));
    return fact.setHolds(holds(id)).setDamaged(damaged(id));
  }

  private int row(long id) {
    int row = index.find(id);
    if (row == RowIndex.NONE) {
      throw new IllegalStateException("object " + ObjectIds.name(id) + " isn't in the catalogue");
    }
    return row;
  }

  private int copiesIn(int row) {
    int copies = 0;
    while (copies < MAX_HOLDERS && holders[row * MAX_HOLDERS + copies] != 0) {
      copies++;
    }
    return copies;
  }

  private int place(int row, Peer peer) {
    for (int place = row * MAX_HOLDERS; place < (row + 1) * MAX_HOLDERS; place++) {
      if (holders[place] == peer.number + 1) {
        return place;
      }
    }
    return -1;
  }

  private Shelf shelf(Peer peer) {
    while (shelves.size() <= peer.number) {
      shelves.add(new Shelf());
    }
    return shelves.get(peer.number);
  }

  private void tidy(Peer peer) {
    Shelf shelf = shelf(peer);
    if (shelf.rows.size() != shelf.count) {
      shelf.rows =
          IntArrayList.toList(
              shelf.rows.intStream().filter(row -> place(row, peer) >= 0).distinct());
    }
  }
}
