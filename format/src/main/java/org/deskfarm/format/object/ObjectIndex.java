package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.deskfarm.format.wire.Extent;

/** Where each section of an object lies. It is the object's last frame, and needs no key. */
public final class ObjectIndex {
  /** The body ends with the number of sections, so that the index can be found from the end. */
  private static final int TAIL_BYTES = Integer.BYTES + Frame.CHECKSUM_BYTES;

  private final long id;
  private final ByteBuffer frame;
  private final int sections;

  private ObjectIndex(long id, ByteBuffer frame, int sections) {
    this.id = id;
    this.frame = frame;
    this.sections = sections;
  }

  /** Reads and checks the index of a whole object of {@code size} bytes. */
  public static ObjectIndex read(long id, ByteSource object, long size) throws IOException {
    byte[] tail = new byte[TAIL_BYTES];
    object.readFully(id, size - TAIL_BYTES, tail, 0, TAIL_BYTES);
    int sections = ByteBuffer.wrap(tail).getInt();
    if (sections < 0 || sections > ObjectWriter.MAX_SECTIONS) {
      throw new DamagedObjectException(id, "it does not end with an index");
    }
    Frame header = header(sections);
    ByteBuffer frame = ByteBuffer.allocate(header.totalLength());
    long start = size - frame.limit();
    object.readFully(id, start, frame.array(), 0, frame.limit());
    ObjectIndex index = new ObjectIndex(id, frame, sections);
    int checksum = frame.getInt(frame.limit() - Frame.CHECKSUM_BYTES);
    if (checksum != header.checksum(id, 0, frame.array(), 0) || index.position(sections) != start) {
      throw new DamagedObjectException(id, "its index fails its check");
    }
    return index;
  }

  /** Locates {@code count} sections in a file that holds the whole object. */
  public static Extent extent(long id, Path file, int first, int count) throws IOException {
    return read(id, file).extent(file, first, count);
  }

  /** Reads and checks the index of the object in a file. */
  public static ObjectIndex read(long id, Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return read(id, ByteSource.of(channel), channel.size());
    }
  }

  /** Locates {@code count} sections in the file that this index was read from. */
  public Extent extent(Path file, int first, int count) {
    return Extent.newBuilder()
        .setObject(id)
        .setFile(file.toString())
        .setPosition(position(first))
        .setLength(length(first, count))
        .build();
  }

  public int sections() {
    return sections;
  }

  /** Where in the object a section starts. */
  public long position(int section) {
    Objects.checkIndex(section, sections + 1);
    return section == 0
        ? ObjectHeader.BYTES
        : frame.getLong(Frame.HEADER_BYTES + (section - 1) * Long.BYTES);
  }

  /** The stored size of {@code count} sections. */
  public long length(int first, int count) {
    return position(first + count) - position(first);
  }

  static Frame header(int sections) {
    return new Frame(Frame.INDEX, sections * Long.BYTES + Integer.BYTES, 0, sections);
  }

  /** Collects the ends of sections as they go by. */
  static final class Builder {
    private long[] ends = new long[2];
    private int sections;

    int sections() {
      return sections;
    }

    /** Returns the size of the section that ends here. */
    long add(long end) {
      if (sections == ends.length) {
        ends = Arrays.copyOf(ends, 2 * sections);
      }
      long start = sections == 0 ? ObjectHeader.BYTES : ends[sections - 1];
      ends[sections++] = end;
      return end - start;
    }

    byte[] encode(long id) {
      Frame header = header(sections);
      ByteBuffer frame = ByteBuffer.allocate(header.totalLength());
      header.write(frame.array(), 0);
      frame.position(Frame.HEADER_BYTES);
      for (int section = 0; section < sections; section++) {
        frame.putLong(ends[section]);
      }
      frame.putInt(sections);
      return frame.putInt(header.checksum(id, 0, frame.array(), 0)).array();
    }
  }
}
