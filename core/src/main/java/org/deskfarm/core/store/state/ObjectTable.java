package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.RowsFact;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/**
 * Every object and its holders, packed into rows. A snapshot keeps the rows where they are, so
 * every seat has the same ones.
 */
public final class ObjectTable {
  public static final int MAX_HOLDERS = 8;

  /** So that one fact always fits in a part of a snapshot. */
  private static final int ROWS_PER_FACT = 16_000;

  /** A job's hold counts as this many, which tells it from those of files that share the object. */
  static final int PIN = 1 << 10;

  private static final int MOST_BYTES_PER_ROW = 10 + 10 + 5 + 1 + 1 + 3 * MAX_HOLDERS;

  private final Peers peers;
  private final RowIndex index = new RowIndex();
  private final ObjectRows cells = new ObjectRows();
  private final ObjectsByPeer objectsByPeer = new ObjectsByPeer(cells::heldBy);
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
    countObject(row, 1);
  }

  void remove(long id) {
    holders(id).forEach(peer -> dropCopy(id, peer));
    int row = row(id);
    countObject(row, -1);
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
    countObject(row, -1);
    countCopies(row, -cells.copies(row));
    cells.setKind(row, kind.code());
    countObject(row, 1);
    countCopies(row, cells.copies(row));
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
    int row = row(id);
    int copies = cells.copies(row);
    var found = new ArrayList<PeerRecord>(copies);
    for (int i = 0; i < copies; i++) {
      found.add(peers.numbered(cells.holder(row, i)));
    }
    return found;
  }

  public boolean anyHolder(long id, Predicate<PeerRecord> wanted) {
    int row = row(id);
    for (int copy = 0, holder; (holder = cells.holder(row, copy)) != ObjectRows.NOBODY; copy++) {
      if (wanted.test(peers.numbered(holder))) {
        return true;
      }
    }
    return false;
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
      countCopies(row, 1);
      objectsByPeer.add(peer.number, row, id);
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
      countCopies(row, -1);
      objectsByPeer.remove(peer.number, id);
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
    return objectsByPeer
        .rows(peer.number)
        .intStream()
        .filter(row -> cells.kind(row) == kind.code())
        .mapToLong(index::id);
  }

  /** Keeps to plain loops, since the seat can do nothing else meanwhile. */
  void save(Snapshot.Writer out) {
    byte[] buffer = new byte[Math.min(rows(), ROWS_PER_FACT) * MOST_BYTES_PER_ROW];
    for (int from = 0; from < rows(); from += ROWS_PER_FACT) {
      int length = pack(from, Math.min(rows(), from + ROWS_PER_FACT), buffer);
      var fact = RowsFact.newBuilder().setRows(ByteString.copyFrom(buffer, 0, length));
      out.add(StoreFact.newBuilder().setRows(fact.setTotal(rows())));
    }
    index.saveFreeRows(out);
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.ROWS)) {
      RowsFact fact = in.next().getRows();
      cells.makeRoom(fact.getTotal());
      index.expect(fact.getTotal() + fact.getTotal() / 8);
      unpack(fact.getRows().newCodedInput());
    }
    index.finishLoading(in);
    objectsByPeer.makeRoom();
    for (int row = 0; row < rows(); row++) {
      for (int copy = 0, copies = cells.copies(row); copy < copies; copy++) {
        objectsByPeer.list(cells.holder(row, copy), row);
      }
    }
  }

  private int pack(int from, int to, byte[] buffer) {
    var out = CodedOutputStream.newInstance(buffer);
    try {
      for (int row = from; row < to; row++) {
        int copies = cells.copies(row);
        out.writeSInt64NoTag(index.id(row) - (row == from ? 0 : index.id(row - 1)));
        out.writeUInt64NoTag(cells.size(row));
        out.writeUInt32NoTag(cells.holds(row));
        out.writeUInt32NoTag(cells.kind(row) * 2 + (damaged.get(row) ? 1 : 0));
        out.writeUInt32NoTag(copies);
        for (int i = 0; i < copies; i++) {
          out.writeUInt32NoTag(cells.holder(row, i));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.getTotalBytesWritten();
  }

  private void unpack(CodedInputStream in) {
    try {
      for (long id = 0; !in.isAtEnd(); ) {
        int row = rows();
        id += in.readSInt64();
        index.appendRow(id);
        cells.setSize(row, in.readUInt64());
        cells.setHolds(row, in.readUInt32());
        int flags = in.readUInt32();
        cells.setKind(row, flags / 2);
        if (flags % 2 == 1) {
          damaged.set(row);
        }
        countObject(row, 1);
        pinnedBytes += pinnedSize(row);
        for (int i = 0, copies = in.readUInt32(); i < copies; i++) {
          int number = in.readUInt32();
          cells.addHolder(row, number);
          countCopies(row, 1);
          objectsByPeer.count(number, id);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void countObject(int row, int change) {
    dataBytes += cells.kind(row) == ObjectPurpose.PARITY.code() ? 0 : change * cells.size(row);
    codeBytes += cells.kind(row) == ObjectPurpose.CODE.code() ? change * cells.size(row) : 0;
  }

  private void countCopies(int row, int change) {
    storedBytes += change * cells.size(row);
    storedCodeBytes += cells.kind(row) == ObjectPurpose.CODE.code() ? change * cells.size(row) : 0;
  }

  private int row(long id) {
    int row = index.find(id);
    if (row == RowIndex.NONE) {
      throw new IllegalStateException("object " + ObjectIds.name(id) + " isn't in the catalogue");
    }
    return row;
  }
}
