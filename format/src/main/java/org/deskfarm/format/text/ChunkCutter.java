package org.deskfarm.format.text;

import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;
import static org.deskfarm.format.wire.RecordKind.LINES;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.CRC32C;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.wire.Chunk;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a file's bytes into chunks, and notes in each what a reader needs to start there.
 *
 * <p>It doesn't know how the file will be read, so it cuts at a CSV row's end if one is near, else
 * at a line's end, else at the chunk size. The cuts depend on the bytes and the chunk size alone,
 * not on how the bytes arrive. An empty file has no chunks.
 *
 * <p>Bytes are checksummed before they enter the buffer. A cut is handed over only if the buffer
 * still matches, and carries a checksum of its own from there on.
 */
public final class ChunkCutter extends OutputStream {
  public static final int DEFAULT_CHUNK_SIZE = 22_000_000;
  public static final int MAX_CHUNK_SIZE = 1_000_000_000;

  /** How far before the last line end to look for a row's end. */
  private static final int ROW_SEARCH_BYTES = 64 << 10;

  private static final int FIRST_BUFFER_BYTES = 16 << 10;
  private static final int GROWTH = 8;
  private static final int SMALL_FILE_BYTES = 4 << 20;
  private static final int READ_BYTES = 32 << 10;
  private static final byte[] NO_HEAD = {};

  /** Takes each cut, in order, on the thread that writes. */
  public interface Sink {
    void accept(Cut cut) throws IOException;
  }

  private final int chunkSize;
  private final int capacity;
  private final Sink sink;
  private RecordScanner scanner = new RecordScanner();
  private final Queue<byte[]> spareBuffers;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int filled;

  /** Of the {@code filled} bytes in the buffer, as they arrived. */
  private final CRC32C arrived = new CRC32C();

  /** Of the same as they are when cut. On its way it is the checksum of their first chunk. */
  private final CRC32C buffered = new CRC32C();

  private byte @Nullable [] head;
  private int headChecksum;
  private boolean indivisible;
  private boolean closed;

  public ChunkCutter(int chunkSize, Sink sink) {
    this(chunkSize, new ConcurrentLinkedQueue<>(), sink);
  }

  /** Cutters of one chunk size may share a thread-safe queue, to reuse released cuts' memory. */
  public ChunkCutter(int chunkSize, Queue<byte[]> spareBuffers, Sink sink) {
    if (chunkSize < 1 || chunkSize > MAX_CHUNK_SIZE) {
      throw new IllegalArgumentException("A chunk size must be from 1 byte to 1 GB.");
    }
    this.chunkSize = chunkSize;
    // One byte past the chunk tells a lone CR from half a CRLF.
    this.capacity = Math.max(chunkSize + 1, Head.LOOKAHEAD);
    this.spareBuffers = spareBuffers;
    this.sink = sink;
  }

  /** Before any write: spares the buffer its growing, if about so many bytes will come. */
  public ChunkCutter expecting(long bytes) {
    if (bytes > buffer.length) {
      buffer =
          bytes < Math.min(capacity, SMALL_FILE_BYTES) ? new byte[(int) bytes] : fullSizeBuffer();
    }
    return this;
  }

  /** Before any write: the file already has chunks, which end with a row. */
  void follow(long offset, long line, byte[] head, int headChecksum) {
    scanner = new RecordScanner(offset, line);
    this.head = head;
    this.headChecksum = headChecksum;
  }

  @Override
  public void write(int b) throws IOException {
    makeRoom();
    arrived.update(b);
    buffer[filled++] = (byte) b;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    for (int done = 0; done < length; ) {
      int count = Math.min(makeRoom(), length - done);
      arrived.update(bytes, offset + done, count);
      System.arraycopy(bytes, offset + done, buffer, filled, count);
      filled += count;
      done += count;
    }
  }

  /** Writes the rest of a stream. Only one small block at a time is without a checksum. */
  public void readFrom(InputStream input) throws IOException {
    byte[] block = new byte[READ_BYTES];
    for (int count = input.read(block); count >= 0; count = input.read(block)) {
      write(block, 0, count);
    }
  }

  /** Hands over the last cuts. */
  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      cut();
    }
  }

  /** The file's size, once closed. */
  public long size() {
    return scanner.offset();
  }

  /** How many lines the file has, once closed, if it ends with a line feed; otherwise 0. */
  public long wholeLines() {
    return scanner.afterLineFeed() ? scanner.line() - 1 : 0;
  }

  /** Whether the file can only be read from its start, once closed. */
  public boolean indivisible() {
    return indivisible;
  }

  private int makeRoom() throws IOException {
    if (closed) {
      throw new IOException("The file has been closed.");
    }
    if (filled == capacity) {
      cut();
    } else if (filled == buffer.length) {
      byte[] larger =
          filled < SMALL_FILE_BYTES
              ? new byte[Math.min(capacity, GROWTH * filled)]
              : fullSizeBuffer();
      System.arraycopy(buffer, 0, larger, 0, filled);
      buffer = larger;
    }
    return buffer.length - filled;
  }

  private void cut() throws IOException {
    if (head == null) {
      head = Head.of(buffer, filled);
      headChecksum = ReadBack.checksum(buffer, 0, head.length);
      indivisible = !FileKind.of(buffer, filled).divisible() || Delimiters.namesUnusual(head);
    }
    List<Cut> cuts = new ArrayList<>();
    byte[] full = buffer;
    int start = 0;
    buffered.reset();
    while (filled - start > (closed ? 0 : chunkSize)) {
      Chunk chunk = scan(start);
      int end = start + chunk.getLength();
      byte[] repeated = chunk.getOffset() == 0 ? NO_HEAD : head;
      // A large chunk leaves with the buffer, and the few bytes after it are copied instead.
      boolean takesBuffer = start == 0 && chunkSize >= Head.MAX_BYTES;
      cuts.add(
          new Cut(
              chunk,
              repeated,
              chunk.getOffset() == 0 ? 0 : headChecksum,
              takesBuffer ? full : Arrays.copyOfRange(full, start, end),
              takesBuffer && full.length == capacity ? () -> spareBuffers.add(full) : () -> {}));
      start = end;
    }
    keepFrom(start, cuts.isEmpty() ? 0 : cuts.getFirst().chunk().getLength());
    if (!cuts.isEmpty()) {
      cuts.getLast().endsFile = closed;
    }
    for (Cut cut : cuts) {
      sink.accept(cut);
    }
  }

  /** Checks the buffer, now that its parts have checksums, and drops what has been cut. */
  private void keepFrom(int start, int firstLength) throws CorruptionException {
    int asRead = (int) arrived.getValue();
    arrived.reset();
    arrived.update(buffer, start, filled - start);
    buffered.update(buffer, firstLength, filled - firstLength);
    ReadBack.require(asRead, (int) buffered.getValue());
    byte[] full = buffer;
    filled -= start;
    if (chunkSize >= Head.MAX_BYTES) {
      buffer = closed ? new byte[0] : fullSizeBuffer();
    }
    System.arraycopy(full, start, buffer, 0, filled);
  }

  private byte[] fullSizeBuffer() {
    byte[] spare = spareBuffers.poll();
    return spare != null ? spare : new byte[capacity];
  }

  /** Consumes the chunk that begins at {@code start}, and describes it. */
  private Chunk scan(int start) {
    Chunk.Builder chunk =
        Chunk.newBuilder().setOffset(scanner.offset()).setLine(scanner.line(buffer[start]));
    boolean last = filled - start <= chunkSize;
    int limit = last ? filled : lastLineStart(start, start + chunkSize);
    int firstLine = scanner.seek(LINES, buffer, start, limit);
    int firstRow = scanner.seek(CSV_ROWS, buffer, firstLine, limit);
    int nearLimit = Math.max(firstRow, limit - ROW_SEARCH_BYTES);
    CRC32C checksum = start == 0 ? buffered : new CRC32C();
    checksum.update(buffer, start, firstRow - start);
    // A block at a time, so that memory is read only once.
    for (int at = firstRow; at < nearLimit; at += READ_BYTES) {
      int count = Math.min(READ_BYTES, nearLimit - at);
      checksum.update(buffer, at, count);
      scanner.advance(buffer, at, at + count);
    }
    int end = last ? limit : lastRowStart(start, nearLimit, limit);
    scanner.advance(buffer, nearLimit, end);
    checksum.update(buffer, nearLimit, end - nearLimit);
    return chunk
        .setLength(end - start)
        .setChecksum((int) checksum.getValue())
        .setLineStart(firstLine < end ? firstLine - start : -1)
        .setRowStart(firstRow < end ? firstRow - start : -1)
        .build();
  }

  /** The last line start after {@code start} and up to {@code limit}, or else the limit. */
  private int lastLineStart(int start, int limit) {
    for (int i = limit; i > start; i--) {
      if (RecordScanner.startsLine(buffer[i - 1], buffer[i])) {
        return i;
      }
    }
    return limit;
  }

  /** Likewise for rows, looking no further back than the scanner, which is at {@code from}. */
  private int lastRowStart(int start, int from, int limit) {
    RecordScanner ahead = scanner.copy();
    int found = start;
    for (int row = ahead.seek(CSV_ROWS, buffer, from, limit + 1);
        row <= limit;
        row = ahead.seekNext(CSV_ROWS, buffer, row, limit + 1)) {
      found = row;
    }
    return found > start ? found : limit;
  }
}
