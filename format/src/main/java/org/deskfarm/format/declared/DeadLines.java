package org.deskfarm.format.declared;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;

/**
 * A part's vector: the lines on which its dead rows start. They are packed in blocks, so the reader
 * of one chunk decodes only those near it.
 */
public final class DeadLines {
  /** The first section of a chunk of vectors that holds one. */
  public static final int FIRST_SECTION = 2;

  public static final long NONE_LEFT = Long.MAX_VALUE;

  private static final byte VERSION = 1;
  private static final int BLOCK_LINES = 2_048;

  /** A block's count, its last line, and the length of its run. */
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;

  private final ByteBuffer packed;
  private long[] block = {};
  private int count;
  private int place;

  public DeadLines(byte[] vector) {
    packed = ByteBuffer.wrap(Arrays.copyOf(vector, vector.length + ColumnCodec.SLACK));
    packed.limit(vector.length);
    MalformedException.unless(
        packed.hasRemaining() && packed.get() == VERSION, "a vector is of no known format");
  }

  /** Takes lines in rising order. */
  public static byte[] pack(long[] lines) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    int longest = Math.min(BLOCK_LINES, lines.length);
    ByteBuffer out = ByteBuffer.allocate(BLOCK_HEADER_BYTES + ColumnCodec.maxBytes(longest));
    for (int from = 0; from < lines.length; from += BLOCK_LINES) {
      long[] some = Arrays.copyOfRange(lines, from, Math.min(lines.length, from + BLOCK_LINES));
      out.clear().putInt(some.length).putInt(Math.toIntExact(some[some.length - 1])).putInt(0);
      new ColumnCodec().write(some, some.length, out);
      out.putInt(2 * Integer.BYTES, out.position() - BLOCK_HEADER_BYTES);
      bytes.write(out.array(), 0, out.position());
    }
    return bytes.toByteArray();
  }

  /** All that have yet to be passed. */
  public LongStream stream() {
    return LongStream.iterate(firstFrom(0), line -> line != NONE_LEFT, line -> firstFrom(line + 1));
  }

  /** The first dead line from this one on. It must be no earlier than the last that was given. */
  public long firstFrom(long line) {
    if ((count == 0 || block[count - 1] < line) && !decodeBlockWith(line)) {
      return NONE_LEFT;
    }
    while (block[place] < line) {
      place++;
    }
    return block[place];
  }

  private boolean decodeBlockWith(long line) {
    while (packed.hasRemaining()) {
      int lines = packed.getInt();
      int last = packed.getInt();
      int length = packed.getInt();
      MalformedException.unless(
          lines > 0 && lines <= BLOCK_LINES && length > 0 && length <= packed.remaining(),
          "a vector is cut short");
      if (last >= line) {
        block = block.length < lines ? new long[lines] : block;
        ColumnCodec.read(packed, lines, block);
        count = lines;
        place = 0;
        return true;
      }
      packed.position(packed.position() + length);
    }
    return false;
  }
}
