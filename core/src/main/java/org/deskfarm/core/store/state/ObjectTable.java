package org.deskfarm.core.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.OddRowFact;
import org.deskfarm.format.wire.RowPageFact;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/**
 * Every object and its holders, packed into rows. A snapshot keeps the rows where they are, so
 * every seat has the same ones.
 */
public final class ObjectTable {
  public static final int MAX_HOLDERS = 8;

  /** A job's hold counts as this many, which tells it from those of files that share the object. */
  static final int PIN = 1 << 10;

  private static final int BLOCKS_PER_PAGE = ObjectRows.PAGE_ROWS >> RowIndex.BLOCK_BITS;

  private static final int ROWS_LOADED_TOGETHER = 1 << 17;

  private final Peers peers;
  private final RowIndex index = new RowIndex();
  private final ObjectRows cells = new ObjectRows();
  private final ObjectsByPeer objectsByPeer = new ObjectsByPeer(cells::heldBy);

  /** The same for runs and uncommitted chunks alone, which are few and are wanted at once. */
  private final ObjectsByPeer workByPeer =
      new ObjectsByPeer((row, peer) -> isWork(row) && cells.heldBy(row, peer));

  private final BitSet damaged = new BitSet();
  private long dataBytes;
  private long storedBytes;
  private long pinnedBytes;
  private long codeBytes;
  private long storedCodeBytes;

  ObjectTable(Peers peers) {
    this.peers = peers;
  }

  public int count() {
    return index.size();
  }

  /** The size of one copy of everything but parity. */
  public long dataBytes() {
    return dataBytes;
  }

  /** The size of every copy that isn't lost, parity included. */
  public long storedBytes() {
    return storedBytes;
  }

  /** The part of {@link #dataBytes} that is jobs' code. */
  public long codeBytes() {
    return codeBytes;
  }

  /** And that of {@link #storedBytes}. */
  public long storedCodeBytes() {
    return storedCodeBytes;
  }

  /** The size of what running jobs read. */
  long pinnedBytes() {
    return pinnedBytes;
  }

  /** For a sweep over the table in small steps, with {@link #idAt}. */
  public int rows() {
    return index.rows();
  }

  /** The first row in use from this one on, or else {@link #rows}. */
  public int nextRow(int row) {
    return index.next(row);
  }

  /** Zero for a free row. */
  public long idAt(int row) {
    return index.id(row);
  }

  public boolean contains(long id) {
    return index.find(id) != RowIndex.NONE;
  }

  /** Enters an object with no holds and no copies. */
  void insert(ObjectRef object, ObjectPurpose kind) {
    if (object.getId() == 0 || contains(object.getId())) {
      throw new IllegalStateException("object " + ObjectIds.name(object.getId()) + " can't enter");
    }
    int row = index.insert(object.getId());
    cells.makeRoom(rows());
    cells.setSize(row, object.getSize());
    cells.setKind(row, kind.code());
    count(row, 1, 0);
  }

  void remove(long id) {
    holders(id).forEach(peer -> dropCopy(id, peer));
    int row = row(id);
    count(row, -1, 0);
    cells.setSize(row, 0);
    cells.setHolds(row, 0);
    cells.setKind(row, 0);
    cells.setGroup(row, null);
    damaged.clear(row);
    index.remove(row);
  }

  public ObjectRef ref(long id) {
    return ObjectRef.newBuilder().setId(id).setSize(size(id)).build();
  }

  public long size(long id) {
    return cells.size(row(id));
  }

  public ObjectPurpose kind(long id) {
    return ObjectPurpose.of(cells.kind(row(id)));
  }

  void setKind(long id, ObjectPurpose kind) {
    int row = row(id);
    count(row, -1, -cells.copies(row));
    for (int copy = isWork(row) ? cells.copies(row) : 0; copy > 0; copy--) {
      workByPeer.remove(cells.holder(row, copy - 1), row, id);
    }
    cells.setKind(row, kind.code());
    listIfWork(row);
    count(row, 1, cells.copies(row));
  }

  /** One for each file or put that keeps the object, and {@link #PIN} for each reading job. */
  public int holds(long id) {
    return cells.holds(row(id));
  }

  /** Whether a running job reads the object. */
  public boolean pinned(long id) {
    return holds(id) >= PIN;
  }

  private long pinnedSize(int row) {
    return cells.holds(row) >= PIN ? cells.size(row) : 0;
  }

  void addHolds(long id, int change) {
    int row = row(id);
    pinnedBytes -= pinnedSize(row);
    cells.setHolds(row, cells.holds(row) + change);
    pinnedBytes += pinnedSize(row);
  }

  public @Nullable ParityGroup group(long id) {
    return cells.group(row(id));
  }

  void setGroup(long id, @Nullable ParityGroup group) {
    cells.setGroup(row(id), group);
  }

  /** Whether a copy failed its check and has not been made up for. */
  public boolean damaged(long id) {
    return damaged.get(row(id));
  }

  void setDamaged(long id, boolean value) {
    damaged.set(row(id), value);
  }

  public int copies(long id) {
    return cells.copies(row(id));
  }

  public List<PeerRecord> holders(long id) {
    var found = new ArrayList<PeerRecord>(MAX_HOLDERS);
    var _ = cells.anyHolder(row(id), holder -> !found.add(peers.numbered(holder)));
    return found;
  }

  public boolean anyHolder(long id, Predicate<PeerRecord> wanted) {
    return cells.anyHolder(row(id), holder -> wanted.test(peers.numbered(holder)));
  }

  /** The same by {@link PeerRecord#number}, which reads no peer's record. */
  public boolean anyHolderAmong(long id, BitSet numbers) {
    return cells.anyHolder(row(id), numbers::get);
  }

  /** What an array by {@link PeerRecord#number} has for the holders, if there is such an object. */
  public <T> List<T> ofHolders(long id, @Nullable T[] byNumber) {
    int row = index.find(id);
    List<T> found = new ArrayList<>(MAX_HOLDERS);
    if (row != RowIndex.NONE) {
      cells.addOfHolders(row, byNumber, found);
    }
    return found;
  }

  /** False too if there is no such object. */
  public boolean heldBy(long id, PeerRecord peer) {
    int row = index.find(id);
    return row != RowIndex.NONE && cells.heldBy(row, peer.number);
  }

  /** Does nothing if the peer holds it already, or if it has {@link #MAX_HOLDERS}. */
  void addCopy(long id, PeerRecord peer) {
    int row = row(id);
    int copies = cells.copies(row);
    if (copies < MAX_HOLDERS && !cells.heldBy(row, peer.number)) {
      cells.addHolder(row, peer.number);
      count(row, 0, 1);
      objectsByPeer.add(peer.number, row, id);
      if (isWork(row)) {
        workByPeer.add(peer.number, row, id);
      }
    }
  }

  /** See {@link BulkCopies}. */
  void enterHolder(long id, int peerNumber) {
    int row = row(id);
    if (cells.copies(row) < MAX_HOLDERS) {
      cells.addHolder(row, peerNumber);
    }
  }

  void dropCopy(long id, PeerRecord peer) {
    int row = row(id);
    if (cells.dropHolder(row, peer.number)) {
      count(row, 0, -1);
      objectsByPeer.remove(peer.number, row, id);
      if (isWork(row)) {
        workByPeer.remove(peer.number, row, id);
      }
    }
  }

  /** What {@code DiskState.inventory_digest} would be if the peer held just what is listed here. */
  public long digest(PeerRecord peer) {
    return objectsByPeer.digest(peer.number);
  }

  /** The sum of every peer's {@link #digest}. */
  long totalDigest() {
    return objectsByPeer.totalDigest();
  }

  public int count(PeerRecord peer) {
    return objectsByPeer.held(peer.number);
  }

  /** In ascending order. */
  public long[] objectsOf(PeerRecord peer) {
    IntList rows = objectsByPeer.rows(peer.number);
    long[] ids = new long[rows.size()];
    Arrays.setAll(ids, i -> index.id(rows.getInt(i)));
    Arrays.sort(ids);
    return ids;
  }

  /** In no particular order. */
  public LongStream objectsOf(PeerRecord peer, ObjectPurpose kind) {
    return (isKindOfWork(kind.code()) ? workByPeer : objectsByPeer)
        .rows(peer.number)
        .intStream()
        .filter(row -> cells.kind(row) == kind.code())
        .mapToLong(index::id);
  }

  void save(Snapshot.Writer out) {
    long[] firstIds = index.firstIds();
    int[] used = index.usedRows();
    char[][] pages = cells.freeze();
    for (int number = 0; number < pages.length; number++) {
      char[] page = pages[number];
      int from = number * BLOCKS_PER_PAGE;
      int to = Math.min(used.length, from + BLOCKS_PER_PAGE);
      out.addLater(
          page.length * Character.BYTES + (to - from) * (Long.BYTES + Integer.BYTES),
          part -> {
            ByteBuffer bytes = ByteBuffer.allocate(page.length * Character.BYTES);
            bytes.order(ByteOrder.LITTLE_ENDIAN).asCharBuffer().put(page);
            var fact =
                part.addFactsBuilder()
                    .getRowPageBuilder()
                    .setCells(UnsafeByteOperations.unsafeWrap(bytes.array()));
            for (int block = from; block < to; block++) {
              fact.addFirstIds(firstIds[block]).addUsed(used[block]);
            }
          });
    }
    for (int row :
        IntStream.concat(cells.oddRows(), damaged.stream()).sorted().distinct().toArray()) {
      var odd = OddRowFact.newBuilder().setRow(row).setDamaged(damaged.get(row));
      out.add(
          StoreFact.newBuilder()
              .setOddRow(odd.setSize(cells.size(row)).setHolds(cells.holds(row))));
    }
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.ROW_PAGE)) {
      RowPageFact fact = in.next().getRowPage();
      char[] page = new char[fact.getCells().size() / Character.BYTES];
      fact.getCells()
          .asReadOnlyByteBuffer()
          .order(ByteOrder.LITTLE_ENDIAN)
          .asCharBuffer()
          .get(page);
      cells.append(page);
      for (int block = 0; block < fact.getUsedCount(); block++) {
        index.appendBlock(fact.getFirstIds(block), fact.getUsed(block));
      }
    }
    index.rebuild();
    while (in.at(StoreFact.KindCase.ODD_ROW)) {
      OddRowFact odd = in.next().getOddRow();
      cells.setSize(odd.getRow(), odd.getSize());
      cells.setHolds(odd.getRow(), odd.getHolds());
      damaged.set(odd.getRow(), odd.getDamaged());
    }
    countLoadedRows();
    while (in.at(StoreFact.KindCase.ROWS) || in.at(StoreFact.KindCase.FREE_ROWS)) {
      enterRowsOfEarlierRelease(in.next().getRows().getRows().newCodedInput());
    }
  }

  private void countLoadedRows() {
    for (int from = 0; from < rows(); from += ROWS_LOADED_TOGETHER) {
      int to = Math.min(rows(), from + ROWS_LOADED_TOGETHER);
      for (int row = from; row < to; row++) {
        count(row, 1, cells.copies(row));
        listIfWork(row);
        pinnedBytes += pinnedSize(row);
      }
      objectsByPeer.addAll(cells, index, from, to, peers.all().size());
    }
  }

  private void enterRowsOfEarlierRelease(CodedInputStream in) {
    try {
      for (long id = 0; !in.isAtEnd(); ) {
        id += in.readSInt64();
        long size = in.readUInt64();
        int holds = in.readUInt32();
        int flags = in.readUInt32();
        if (id != 0) {
          insert(
              ObjectRef.newBuilder().setId(id).setSize(size).build(),
              ObjectPurpose.of((byte) (flags / 2)));
          addHolds(id, holds);
          setDamaged(id, flags % 2 == 1);
        }
        for (int copies = in.readUInt32(); copies > 0; copies--) {
          addCopy(id, peers.numbered(in.readUInt32()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds so many objects, and so many copies, like this row's to the totals. */
  private void count(int row, int objects, int copies) {
    long size = cells.size(row);
    int kind = cells.kind(row);
    dataBytes += kind == ObjectPurpose.PARITY.code() ? 0 : objects * size;
    storedBytes += copies * size;
    if (kind == ObjectPurpose.CODE.code()) {
      codeBytes += objects * size;
      storedCodeBytes += copies * size;
    }
  }

  private void listIfWork(int row) {
    for (int copy = isWork(row) ? cells.copies(row) : 0; copy > 0; copy--) {
      workByPeer.add(cells.holder(row, copy - 1), row, index.id(row));
    }
  }

  private boolean isWork(int row) {
    return isKindOfWork(cells.kind(row));
  }

  private static boolean isKindOfWork(int code) {
    return code == ObjectPurpose.MAP_OUTPUT.code() || code == ObjectPurpose.UNCOMMITTED.code();
  }

  private int row(long id) {
    int row = index.find(id);
    if (row == RowIndex.NONE) {
      throw new IllegalStateException("object " + ObjectIds.name(id) + " isn't in the catalogue");
    }
    return row;
  }
}
