package org.deskfarm.engine.shuffle;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.SectionReader;

/** Decodes a piece a block at a time, and hands its rows over in order. */
final class PieceReader {
  /** Roughly the objects and the cipher key behind an open piece. */
  private static final int READER_BYTES = 1024;

  private static final int FIRST_STEP = 8;

  final PieceHeader header;

  /** The current block. Rows before {@link #taken} have been handed over. */
  final Rows block;

  private final DataInputStream in;
  private int taken;
  private long rowsLeft;

  PieceReader(Layout layout, SectionReader section) throws IOException {
    in = new DataInputStream(section.asStream());
    try {
      header = PieceHeader.read(in);
    } catch (EOFException | MalformedException e) {
      throw malformed(e);
    }
    block = new Rows(layout);
    rowsLeft = header.rows();
  }

  /** The most that merging this piece holds at once: a frame, a block, and its part of a batch. */
  long memoryBytes() {
    long rows = Math.min(header.rows(), PieceHeader.BLOCK_ROWS);
    long text =
        Math.min(rows * header.largestText(), PieceHeader.BLOCK_TEXT_BYTES + header.largestText());
    long blockBytes = rows * (block.width * Long.BYTES + RowSorter.BYTES_PER_ROW) + text;
    long frame =
        Math.min(
            Math.ceilDiv(header.rows(), PieceHeader.BLOCK_ROWS) * blockBytes,
            PieceHeader.FRAME_BYTES);
    // The batch doubles as it grows, so its part counts twice.
    return READER_BYTES + frame + 3 * blockBytes;
  }

  /** Decodes the next block. Returns false only once the section's sealed end has been read. */
  boolean nextBlock(ByteBuffer packed, long[] column) throws IOException {
    block.clear();
    taken = 0;
    try {
      if (rowsLeft == 0) {
        MalformedException.unless(in.read() < 0, "it holds more than its header says");
        return false;
      }
      readBlock(packed, column);
      return true;
    } catch (EOFException | MalformedException e) {
      throw malformed(e);
    }
  }

  /** Compares the last keys of two current blocks. */
  int compareEnds(PieceReader other) {
    return block.compare(block.size - 1, other.block, other.block.size - 1, 0, block.keyFields);
  }

  void moveRest(Rows batch) {
    moveNext(batch, rest());
  }

  /** The current block's rows that are still to be handed over. */
  int rest() {
    return block.size - taken;
  }

  void moveNext(Rows batch, int rows) {
    batch.append(block, taken, taken + rows);
    taken += rows;
  }

  /** Hands over the current block's rows whose keys are below that of row {@code bound}. */
  void moveBelow(Rows batch, int bound) {
    int low = taken;
    int high = taken;
    // With many pieces each gives few rows, so the search starts among those that will be copied.
    for (int step = FIRST_STEP; high < block.size && isBelow(high, batch, bound); step *= 2) {
      low = high + 1;
      high = Math.min(high + step, block.size);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBelow(middle, batch, bound)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    batch.append(block, taken, low);
    taken = low;
  }

  private boolean isBelow(int row, Rows batch, int bound) {
    return block.compare(row, batch, bound, 0, block.keyFields) < 0;
  }

  @SuppressWarnings("ByteBufferBackingArray") // It is no slice.
  private void readBlock(ByteBuffer packed, long[] column) throws IOException {
    int count = in.readUnsignedShort();
    int length = in.readInt();
    MalformedException.unless(
        count > 0
            && count <= Math.min(rowsLeft, PieceHeader.BLOCK_ROWS)
            && length >= 0
            && length <= packed.capacity() - ColumnCodec.SLACK,
        "a block has impossible sizes");
    in.readFully(packed.clear().limit(length).array(), 0, length);
    block.reserveRows(count);
    for (int field = 0; field < block.width; field++) {
      ColumnCodec.read(packed, count, column);
      block.setColumn(field, column, count);
    }
    MalformedException.unless(!packed.hasRemaining(), "a block holds more than its columns");
    block.size = count;
    rowsLeft -= count;
    if (block.textFields.length > 0) {
      readText();
    }
  }

  /** Turns the lengths that were decoded into text cells, and reads the bytes. */
  private void readText() throws IOException {
    int most = PieceHeader.BLOCK_TEXT_BYTES + header.largestText();
    int total = 0;
    for (int row = 0; row < block.size; row++) {
      for (int field : block.textFields) {
        long length = block.cell(row, field);
        MalformedException.unless(
            length >= 0 && length <= most - total, "a block has more text than its header allows");
        block.setNumber(row, field, Rows.textCell(total, (int) length));
        total += (int) length;
      }
    }
    block.reserveText(total);
    in.readFully(block.text, 0, total);
    block.textSize = total;
  }

  private static IOException malformed(Exception cause) {
    String problem = cause instanceof EOFException ? "it is cut short" : cause.getMessage();
    return new IOException("a piece of map output can't be decoded: " + problem, cause);
  }
}
