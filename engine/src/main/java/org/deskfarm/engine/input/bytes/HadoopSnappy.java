package org.deskfarm.engine.input.bytes;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.deskfarm.format.BulkInputStream;

/**
 * Unpacks Hadoop's .snappy files. Each block is its plain length, and then pieces of raw snappy,
 * each after its own length.
 */
final class HadoopSnappy extends BulkInputStream {
  private static final int LONGEST_PIECE = 16 << 20;
  private static final int WINDOW_BYTES = 64 << 10;

  private final DataInputStream packed;
  private InputStream piece = InputStream.nullInputStream();
  private int leftInBlock;

  HadoopSnappy(InputStream packed) {
    this.packed = new DataInputStream(packed);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count;
    while ((count = piece.read(into, offset, length)) < 0) {
      while (leftInBlock == 0) {
        byte[] header = packed.readNBytes(Integer.BYTES);
        if (header.length == 0) {
          return -1;
        } else if (header.length < Integer.BYTES) {
          throw new EOFException();
        }
        leftInBlock = ByteBuffer.wrap(header).getInt();
      }
      openPiece();
    }
    return count;
  }

  private void openPiece() throws IOException {
    int length = packed.readInt();
    if (length <= 0 || length > LONGEST_PIECE) {
      throw new IOException("a block has an impossible length");
    }
    byte[] bytes = new byte[length];
    packed.readFully(bytes);
    var snappy = new SnappyCompressorInputStream(new ByteArrayInputStream(bytes), WINDOW_BYTES);
    if (snappy.getSize() <= 0 || snappy.getSize() > leftInBlock) {
      throw new IOException("a block is not snappy");
    }
    leftInBlock -= snappy.getSize();
    piece = snappy;
  }
}
