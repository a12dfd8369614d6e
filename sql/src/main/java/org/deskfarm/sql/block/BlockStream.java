package org.deskfarm.sql.block;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;

/** Takes packed blocks from a stream, one at a time, and unpacks only those that are wanted. */
public final class BlockStream {
  private ByteBuffer packed =
      ByteBuffer.allocate(BlockCodec.HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  /**
   * Gives false at the stream's end.
   *
   * @throws MalformedException if that is inside a block
   */
  @SuppressWarnings("ByteBufferBackingArray") // It is no slice.
  public boolean next(InputStream in) throws IOException {
    int header = in.readNBytes(packed.clear().array(), 0, BlockCodec.HEADER_BYTES);
    if (header == 0) {
      return false;
    }
    int length = packed.getInt(BlockCodec.LENGTH_AT);
    MalformedException.unless(
        header == BlockCodec.HEADER_BYTES && length >= 0 && length <= RowBlock.MOST_BYTES,
        BlockCodec.CUT_SHORT);
    int room = header + length + ColumnCodec.SLACK;
    if (packed.capacity() < room) {
      packed =
          ByteBuffer.wrap(Arrays.copyOf(packed.array(), room + room / 2))
              .order(ByteOrder.LITTLE_ENDIAN);
    }
    MalformedException.unless(
        in.readNBytes(packed.array(), header, length) == length, BlockCodec.CUT_SHORT);
    packed.limit(header + length);
    return true;
  }

  public int rows() {
    return packed.getShort(BlockCodec.ROWS_AT);
  }

  public long digest() {
    return BlockCodec.digest(packed);
  }

  /** As {@link BlockCodec#read}. */
  public void unpack(RowBlock into) {
    BlockCodec.read(packed.rewind(), into);
  }
}
