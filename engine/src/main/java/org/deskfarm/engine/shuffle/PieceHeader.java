package org.deskfarm.engine.shuffle;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;

/**
 * Starts a piece: one key range of one map's output, or of a spill. It tells a reader how much
 * memory the piece needs, before any of it is decoded.
 *
 * @param largestText the most text in any one record
 */
record PieceHeader(long rows, int largestText) {
  private static final int VERSION = 1;

  /** A block ends at this many rows, or with the row that takes its text past the limit below. */
  static final int BLOCK_ROWS = 256;

  static final int BLOCK_TEXT_BYTES = 16 << 10;

  /**
   * A reader holds one frame of each piece that it merges. Each frame costs a read and a key
   * set-up.
   */
  static final int FRAME_BYTES = 64 << 10;

  /** Has room for the columns of any block. */
  static ByteBuffer blockBuffer(Layout layout) {
    return ByteBuffer.allocate(layout.fields() * ColumnCodec.maxBytes(BLOCK_ROWS));
  }

  static PieceHeader read(DataInput in) throws IOException {
    int version = in.readUnsignedByte();
    if (version != VERSION) {
      throw new IOException("map output has format " + version + "; this PC reads " + VERSION);
    }
    var header = new PieceHeader(in.readLong(), in.readInt());
    MalformedException.unless(
        header.rows >= 0
            && header.largestText >= 0
            && header.largestText <= RecordSink.MAX_RECORD_BYTES,
        "its header has impossible sizes");
    return header;
  }

  void write(DataOutput out) throws IOException {
    out.writeByte(VERSION);
    out.writeLong(rows);
    out.writeInt(largestText);
  }
}
