package org.deskfarm.engine.shuffle;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.ObjectRef;

/** Writes sorted records into an object, one piece to a section, as blocks of packed columns. */
final class PieceWriter implements AutoCloseable {
  private final FileChannel file;
  private final ObjectWriter object;
  private final Frames frames;
  private final DataOutputStream out;
  private final ColumnCodec[] codecs;
  private final long[] column = new long[PieceHeader.BLOCK_ROWS];
  private final ByteBuffer block;
  private final List<Long> pieceBytes = new ArrayList<>();

  PieceWriter(Layout layout, long id, byte[] key, Path path) throws IOException {
    block = PieceHeader.blockBuffer(layout);
    codecs = new ColumnCodec[layout.fields()];
    Arrays.setAll(codecs, _ -> new ColumnCodec());
    frames = new Frames(PieceHeader.FRAME_BYTES);
    out = new DataOutputStream(frames);
    file = FileChannel.open(path, CREATE_NEW, WRITE);
    // Packed numbers leave a compressor next to nothing to find.
    object = new ObjectWriter(id, key, file).compress(layout.hasText());
  }

  /** Writes a whole piece: the rows of {@code order} from one position up to another. */
  void writePiece(Rows rows, int[] order, int from, int to) throws IOException {
    int largestText = 0;
    for (int i = from; i < to && rows.textFields.length > 0; i++) {
      largestText = Math.max(largestText, rows.textLength(order[i]));
    }
    startPiece(new PieceHeader(to - from, largestText));
    write(rows, order, from, to);
    endPiece();
  }

  void startPiece(PieceHeader header) throws IOException {
    header.write(out);
  }

  void write(Rows rows, int[] order, int start, int to) throws IOException {
    for (int from = start; from < to; ) {
      int taken = blockRows(rows, order, from, Math.min(to - from, PieceHeader.BLOCK_ROWS));
      writeBlock(rows, order, from, taken);
      from += taken;
    }
  }

  void endPiece() throws IOException {
    frames.endFrame();
    pieceBytes.add(object.endSection());
  }

  ObjectRef finish() throws IOException {
    return object.finish();
  }

  /** The stored size of each piece so far. */
  List<Long> pieceBytes() {
    return pieceBytes;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int blockRows(Rows rows, int[] order, int from, int atMost) {
    if (rows.textFields.length == 0) {
      return atMost;
    }
    int count = 0;
    for (int text = 0; count < atMost && text < PieceHeader.BLOCK_TEXT_BYTES; count++) {
      text += rows.textLength(order[from + count]);
    }
    return count;
  }

  @SuppressWarnings("ByteBufferBackingArray") // It is no slice.
  private void writeBlock(Rows rows, int[] order, int from, int count) throws IOException {
    for (int field = 0; field < rows.width; field++) {
      gather(rows, order, from, count, field);
      codecs[field].write(column, count, block);
    }
    out.writeShort(count);
    out.writeInt(block.position());
    frames.write(block.array(), 0, block.position());
    block.clear();
    if (rows.textFields.length > 0) {
      writeText(rows, order, from, count);
    }
  }

  /** A text's column is its lengths. */
  private void gather(Rows rows, int[] order, int from, int count, int field) {
    long mask = rows.isText[field] ? 0xffffffffL : -1;
    for (int i = 0; i < count; i++) {
      column[i] = rows.cell(order[from + i], field) & mask;
    }
  }

  private void writeText(Rows rows, int[] order, int from, int count) throws IOException {
    for (int i = from; i < from + count; i++) {
      for (int field : rows.textFields) {
        long cell = rows.cell(order[i], field);
        frames.write(rows.text, Rows.offset(cell), Rows.length(cell));
      }
    }
  }

  /** Cuts a piece into frames smaller than the object writer's own. */
  private final class Frames extends OutputStream {
    private final byte[] frame;
    private int size;

    Frames(int frameBytes) {
      frame = new byte[frameBytes];
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      while (length > 0) {
        int count = Math.min(length, frame.length - size);
        System.arraycopy(bytes, offset, frame, size, count);
        size += count;
        offset += count;
        length -= count;
        if (size == frame.length) {
          endFrame();
        }
      }
    }

    void endFrame() throws IOException {
      object.writeFrame(frame, 0, size);
      size = 0;
    }
  }
}
