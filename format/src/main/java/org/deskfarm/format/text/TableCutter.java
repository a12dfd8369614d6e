package org.deskfarm.format.text;

import static org.deskfarm.format.object.ObjectWriter.FRAME_BYTES;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.deskfarm.format.table.NumberRows;
import org.deskfarm.format.table.UnspelledText;
import org.deskfarm.format.wire.Chunk;
import org.jspecify.annotations.Nullable;

/**
 * Stores the start of a file, for as long as it is mostly rows of numbers that come unspelled. They
 * become tables, and the text between them plain frames. A {@link ChunkCutter} takes over from it.
 */
public final class TableCutter {
  /** Says where each chunk is to be written, and then takes it. */
  public interface Sink {
    long nextId();

    Path fileOf(long id);

    void accept(Chunk chunk);
  }

  /** Beyond a frame of it, text may be one part in so many. A chunk cutter packs it better. */
  private static final int TEXT_SHARE = 8;

  private final int chunkSize;
  private final byte[] key;
  private final Sink sink;
  private byte @Nullable [] head;
  private int headChecksum;
  private @Nullable TableChunk chunk;
  private long chunkOffset;
  private long chunkLine;

  // What has gone into chunks.
  private long size;
  private long lines;
  private long textBytes;
  private long rowsDigest;

  // What waits: text, or rows, but not both.
  private @Nullable NumberRows rows;
  private byte[] text = {};
  private int textLength;
  private final CRC32C arrived = new CRC32C();
  private RecordScanner scanner = new RecordScanner();

  public TableCutter(int chunkSize, byte[] key, Sink sink) {
    this.chunkSize = chunkSize;
    this.key = key;
    this.sink = sink;
  }

  /** Returns false, and takes none of the bytes, if it is time to {@link #handOver}. */
  public boolean write(byte[] bytes, int offset, int length) throws IOException {
    if (length > FRAME_BYTES - textLength || textBytes > FRAME_BYTES + size / TEXT_SHARE) {
      return false;
    }
    if (length > 0) {
      storeRows();
      arrived.update(bytes, offset, length);
      if (text.length < textLength + length) {
        text = Arrays.copyOf(text, 2 * (textLength + length));
      }
      System.arraycopy(bytes, offset, text, textLength, length);
      scanner.advance(text, textLength, textLength + length);
      textLength += length;
    }
    return true;
  }

  /** Returns false, and takes none of the lines, if they must be spelled. */
  public boolean write(UnspelledText more) throws IOException {
    // Readers look for the file's kind and its header in a first frame of text.
    if (!scanner.isBetweenRows() || (head == null && scanner.line() <= Head.MAX_ROWS)) {
      return false;
    }
    NumberRows fitting = rows != null && rows.fit(more) ? rows : NumberRows.fitting(more);
    if (fitting == null) {
      return false;
    }
    storeText();
    if (!fitting.equals(rows) || !fitting.haveRoomFor(more)) {
      storeRows();
    }
    rows = fitting;
    fitting.add(more);
    return true;
  }

  /** Ends the last chunk, and gives what is left to a cutter that has had nothing yet. */
  public void handOver(ChunkCutter next) throws IOException {
    storeRows();
    if (head != null) {
      if (scanner.isBetweenRows()) {
        storeText();
      }
      endChunk();
      next.follow(size, lines + 1, head, headChecksum);
    }
    next.write(text, 0, textLength);
    ReadBack.require((int) arrived.getValue(), ReadBack.checksum(text, 0, textLength));
  }

  /** The {@code LineDigest} of the lines that came unspelled, once it has handed over. */
  public long rowsDigest() {
    return rowsDigest;
  }

  private void storeRows() throws IOException {
    if (rows != null && rows.rows() > 0) {
      chunkFor(rows.textLength()).add(rows);
      size += rows.textLength();
      lines += rows.rows();
      rowsDigest += rows.linesDigest();
      rows.clear();
    }
  }

  private void storeText() throws IOException {
    if (textLength > 0) {
      if (head == null) {
        head = Head.of(text, textLength);
        headChecksum = ReadBack.checksum(text, 0, head.length);
      }
      chunkFor(textLength).add(text, textLength, (int) arrived.getValue());
      size += textLength;
      lines += scanner.line() - 1;
      textBytes += textLength;
      textLength = 0;
      arrived.reset();
      scanner = new RecordScanner(size, 1);
    }
  }

  private TableChunk chunkFor(int length) throws IOException {
    if (chunk != null && chunk.length() + length > chunkSize) {
      endChunk();
    }
    if (chunk == null) {
      long id = sink.nextId();
      chunk =
          size == 0 || head == null
              ? new TableChunk(id, key, sink.fileOf(id), new byte[0], 0)
              : new TableChunk(id, key, sink.fileOf(id), head, headChecksum);
      chunkOffset = size;
      chunkLine = lines + 1;
    }
    return chunk;
  }

  private void endChunk() throws IOException {
    if (chunk != null) {
      sink.accept(chunk.finish().setOffset(chunkOffset).setLine(chunkLine).build());
      chunk = null;
    }
  }
}
