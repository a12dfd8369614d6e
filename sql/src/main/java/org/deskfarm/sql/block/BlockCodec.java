package org.deskfarm.sql.block;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.column.Sums;
import org.deskfarm.sql.block.BlockColumn.Layout;

/** Packs blocks as in docs/formats/blocks.md. One writer serves blocks that have the same types. */
public final class BlockCodec {
  private static final int VERSION = 1;
  static final int ROWS_AT = 1;
  static final int LENGTH_AT = ROWS_AT + Short.BYTES;
  private static final int DIGEST_AT = LENGTH_AT + Integer.BYTES;
  static final int HEADER_BYTES = DIGEST_AT + Long.BYTES;
  static final String CUT_SHORT = "a block is cut short";

  /** For each packed run of a block, since a codec keeps the choices that suit its values. */
  private final Map<String, ColumnCodec> codecs = new HashMap<>();

  private ByteBuffer out = ByteBuffer.allocate(0);
  private boolean wroteProse;

  /**
   * Whether it has written long texts. All else is packed, and leaves a compressor little to find.
   */
  public boolean wroteProse() {
    return wroteProse;
  }

  /** The bytes hold until the next call. */
  public ByteBuffer write(RowBlock block) {
    if (block.rows() < 1 || block.rows() > RowBlock.MOST_ROWS) {
      throw new IllegalArgumentException("a block can't have " + block.rows() + " rows");
    }
    long room = HEADER_BYTES + mostBytes(block.columns());
    if (room > RowBlock.MOST_BYTES) {
      throw RowBlock.tooLarge();
    }
    if (out.capacity() < room) {
      out = ByteBuffer.allocate((int) room).order(ByteOrder.LITTLE_ENDIAN);
    }
    long digest = block.digest();
    out.clear().position(HEADER_BYTES);
    write(block.columns(), "");
    int length = out.position() - HEADER_BYTES;
    return out.flip()
        .put((byte) VERSION)
        .putShort((short) block.rows())
        .putInt(length)
        .putLong(digest)
        .rewind();
  }

  /** Gives the block's digest. */
  @SuppressWarnings("ByteBufferBackingArray") // It is no slice.
  public long write(RowBlock block, OutputStream stream) throws IOException {
    ByteBuffer packed = write(block);
    stream.write(packed.array(), 0, packed.limit());
    return digest(packed);
  }

  private void write(List<BlockColumn> columns, String parent) {
    for (int place = 0; place < columns.size() && columns.get(place).count > 0; place++) {
      BlockColumn column = columns.get(place);
      String name = parent + "." + place;
      boolean hasNull = column.hasNull();
      out.put((byte) (hasNull ? 1 : 0));
      if (hasNull) {
        pack(column.nulls, column.count, name + " nulls");
      }
      if (column.layout != Layout.STRUCT) {
        pack(column.low, column.count, name);
      }
      if (column.layout == Layout.WIDE) {
        pack(column.high, column.count, name + " high");
      }
      if (column.layout == Layout.TEXT) {
        writeTexts(column, name);
      }
      write(column.members, name);
    }
  }

  /**
   * Replaces the rows of a block by those of the next one in the buffer.
   *
   * @param in has {@link ColumnCodec#SLACK} bytes of its array after its limit
   * @throws MalformedException unless it gives the rows that were written
   */
  public static void read(ByteBuffer in, RowBlock into) {
    MalformedException.unless(
        in.order(ByteOrder.LITTLE_ENDIAN).remaining() >= HEADER_BYTES, CUT_SHORT);
    MalformedException.unless(in.get() == VERSION, "a block is of an unknown version");
    int rows = in.getShort();
    int length = in.getInt();
    long digest = in.getLong();
    MalformedException.unless(
        rows > 0 && rows <= RowBlock.MOST_ROWS, "a block has an impossible count of rows");
    int start = in.position();
    into.columns().forEach(column -> read(in, column, rows));
    MalformedException.unless(in.position() - start == length, "a block is not as long as it says");
    MalformedException.unless(
        into.digest() == digest, "a block's rows are not those that were written");
  }

  private static void read(ByteBuffer in, BlockColumn column, int count) {
    column.resize(count);
    if (count > 0) {
      MalformedException.unless(in.hasRemaining(), CUT_SHORT);
      if (in.get() == 0) {
        Arrays.fill(column.nulls, 0, count, 0);
      } else {
        ColumnCodec.read(in, count, column.nulls);
      }
      if (column.layout != Layout.STRUCT) {
        ColumnCodec.read(in, count, column.low);
      }
      if (column.layout == Layout.WIDE) {
        ColumnCodec.read(in, count, column.high);
      }
    }
    if (column.layout == Layout.TEXT) {
      long longest = Sums.largest(column.low, count);
      int bytes =
          layOut(column, longest > ShortTexts.LONGEST ? in.remaining() : RowBlock.MOST_BYTES);
      if (longest > ShortTexts.LONGEST) {
        in.get(column.text, 0, bytes);
      } else {
        ShortTexts.read(in, column, longest);
      }
    }
    int ofMembers =
        column.layout == Layout.LIST ? layOut(column, RowBlock.MOST_BYTES / Long.BYTES) : count;
    column.members.forEach(member -> read(in, member, ofMembers));
  }

  static long digest(ByteBuffer packed) {
    return packed.getLong(DIGEST_AT);
  }

  private static int layOut(BlockColumn column, int most) {
    long left = most;
    for (int at = 0; at < column.count; at++) {
      MalformedException.unless(column.low[at] >= 0 && column.low[at] <= left, CUT_SHORT);
      left -= column.low[at];
    }
    return column.layOut(0);
  }

  private void pack(long[] values, int count, String run) {
    codec(run).write(values, count, out);
  }

  private ColumnCodec codec(String run) {
    return codecs.computeIfAbsent(run, _ -> new ColumnCodec());
  }

  private void writeTexts(BlockColumn column, String name) {
    long longest = Sums.largest(column.low, column.count);
    if (longest > ShortTexts.LONGEST) {
      out.put(column.text, 0, column.textBytes);
      wroteProse = true;
      return;
    }
    for (int offset = 0; offset < longest; offset += Long.BYTES) {
      ShortTexts.write(column, offset, codec(name + " word " + offset), out);
    }
  }

  private static long mostBytes(List<BlockColumn> columns) {
    return columns.stream()
        .mapToLong(
            each ->
                1
                    + 5L * ColumnCodec.maxBytes(each.count)
                    + each.textBytes
                    + mostBytes(each.members))
        .sum();
  }
}
