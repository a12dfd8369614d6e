package org.deskfarm.core.env;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A snapshot that is serialised a part at a time, whenever one is read. It refers to values that
 * never change, most of which the live state shares. So taking it costs neither a long pause nor a
 * second copy of the state (journal/catalogue-snapshots.md). Any thread may read it.
 */
public final class SnapshotParts extends AbstractList<ByteString> implements RandomAccess {
  public static final int PART_BYTES = 900_000;

  private final List<Checksummed> parts;

  public SnapshotParts(List<Checksummed> parts) {
    this.parts = parts;
  }

  public static SnapshotParts of(List<ByteString> parts) {
    return parts instanceof SnapshotParts lazy
        ? lazy
        : new SnapshotParts(parts.stream().map(Checksummed::new).toList());
  }

  public SnapshotParts followedBy(List<ByteString> more) {
    return new SnapshotParts(Stream.concat(parts.stream(), of(more).parts.stream()).toList());
  }

  public List<Checksummed> unread() {
    return parts;
  }

  /** An estimate, which reads no part. */
  public long bytes() {
    return parts.stream().mapToLong(Checksummed::size).sum();
  }

  @Override
  public ByteString get(int index) {
    return parts.get(index).bytes();
  }

  @Override
  public int size() {
    return parts.size();
  }

  /** Packs pieces into parts. No piece is cut. */
  public static final class Builder {
    private final ByteString head;
    private final List<Checksummed> parts = new ArrayList<>();
    private final List<Supplier<ByteString>> pieces = new ArrayList<>();
    private final ByteArrayOutputStream ready = new ByteArrayOutputStream();
    private int bytes;

    /** Every part begins with {@code head}. */
    public Builder(ByteString head) {
      this.head = head;
    }

    public void add(byte[] piece) {
      count(piece.length);
      ready.writeBytes(piece);
    }

    /** A piece of about this size. What it is made of must never change. */
    public void addLater(int size, Supplier<ByteString> piece) {
      count(size);
      flush();
      pieces.add(piece);
    }

    public SnapshotParts build() {
      cut();
      return new SnapshotParts(List.copyOf(parts));
    }

    private void count(int size) {
      if (bytes > 0 && bytes + size > PART_BYTES) {
        cut();
      }
      bytes += size;
    }

    private void flush() {
      if (ready.size() > 0) {
        ByteString joined = UnsafeByteOperations.unsafeWrap(ready.toByteArray());
        pieces.add(() -> joined);
        ready.reset();
      }
    }

    private void cut() {
      flush();
      ByteString start = head;
      List<Supplier<ByteString>> all = List.copyOf(pieces);
      parts.add(
          new Checksummed(
              bytes,
              () -> start.concat(ByteString.copyFrom(all.stream().map(Supplier::get).toList()))));
      pieces.clear();
      bytes = 0;
    }
  }
}
