package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.RecordKind;

/**
 * The records whose first byte lies in a range of a chunk. Nothing marks where a row starts inside
 * a chunk, so the bytes before the range are scanned from the chunk's first record.
 */
final class Slice extends BulkInputStream implements TableSource {
  private final InputStream bodies;
  private final TableSource tables;
  private final RecordKind kind;
  private final long end;

  /** The range runs to the chunk's end, so the bodies stop where it does and need no scan. */
  private final boolean last;

  private final long offset;
  private final long line;

  /** Bytes that were read while looking for the first record, and are not yet handed over. */
  private byte[] pending = {};

  private RecordScanner scanner;
  private int position;
  private int limit;
  private boolean ended;

  /** {@code bodies} runs from the chunk's first byte to the end of its last record. */
  Slice(InputStream bodies, TableSource tables, Chunk chunk, RecordKind kind, long from, long to)
      throws IOException {
    this.bodies = bodies;
    this.tables = tables;
    this.kind = kind;
    this.end = chunk.getOffset() + to;
    this.last = to == chunk.getLength();
    int firstRecord = Splits.firstRecord(chunk, kind);
    scanner = skipToFirstRecord(chunk, firstRecord);
    if (from > firstRecord) {
      pending = new byte[Math.min(chunk.getLength(), ObjectWriter.FRAME_BYTES)];
      var skipped = new Table();
      while (position == limit && limit >= 0) {
        skipTables(skipped, chunk.getOffset() + from);
        limit = bodies.read(pending);
        position = limit < 0 ? 0 : seek(chunk.getOffset() + from, pending, 0, limit);
      }
    }
    offset = scanner.offset();
    line = scanner.line();
  }

  /** Where in the file the first record starts. */
  long offset() {
    return offset;
  }

  long line() {
    return line;
  }

  /** Once it has been read, whether a later slice has records. */
  boolean leftRecords() {
    return ended;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (ended) {
      return -1;
    }
    int count;
    if (position < limit) {
      count = Math.min(length, limit - position);
      System.arraycopy(pending, position, into, at, count);
      position += count;
    } else {
      count = bodies.read(into, at, length);
    }
    if (last || count <= 0) {
      return count;
    }
    int owned = seek(end, into, at, at + count) - at;
    ended = owned < count;
    return owned > 0 ? owned : -1;
  }

  /** Only between records, where the scanner has no state but its place. */
  @Override
  public boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
    long room = last ? Long.MAX_VALUE : end - scanner.offset();
    if (ended
        || position < limit
        || !(last || scanner.isBetweenRows())
        || !tables.readTable(into, wanted.and(table -> table.textLength() <= room))) {
      return false;
    }
    scanner =
        new RecordScanner(scanner.offset() + into.textLength(), scanner.line() + into.lines());
    return true;
  }

  @Override
  public void close() throws IOException {
    bodies.close();
  }

  /** A table states its length and its lines, so one before the range needn't be spelled out. */
  private void skipTables(Table table, long target) throws IOException {
    while (scanner.isBetweenRows()
        && tables.readTable(table, next -> scanner.offset() + next.textLength() <= target)) {
      scanner =
          new RecordScanner(scanner.offset() + table.textLength(), scanner.line() + table.lines());
    }
  }

  /** Skips the tail of a record that belongs to an earlier chunk, counting the lines in it. */
  private RecordScanner skipToFirstRecord(Chunk chunk, int firstRecord) throws IOException {
    byte[] tail = bodies.readNBytes(firstRecord);
    var lines = new RecordScanner(chunk.getOffset(), chunk.getLine());
    lines.advance(tail, 0, tail.length);
    return new RecordScanner(lines.offset(), lines.line());
  }

  /** Scans to the first record that starts at or after a file offset, or else to {@code to}. */
  private int seek(long target, byte[] bytes, int from, int to) {
    int reached = from + Math.clamp(target - scanner.offset(), 0, to - from);
    scanner.advance(bytes, from, reached);
    return scanner.seek(kind, bytes, reached, to);
  }
}
