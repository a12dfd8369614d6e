package org.deskfarm.format.text;

import static org.deskfarm.format.object.ObjectWriter.FRAME_BYTES;

import java.io.IOException;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableWriter;

/** Writes a chunk's bytes: as tables where they are rows that pack better so, and else as text. */
final class Body {
  /** Less than this isn't worth a table. It is also the sample that shows the delimiter. */
  private static final int SMALLEST_TABLE = 8 << 10;

  /** After so many frames in a row with no table, the rest of the chunk is taken to have none. */
  private static final int MOST_MISSES = 3;

  /** A table is read several times as quickly as text, so it may be so many times as large. */
  private static final double WORTH_OF_TABLE = 1.5;

  private final byte[] bytes;
  private final int length;
  private final ObjectWriter out;
  private int at;
  private boolean hasTables;

  Body(byte[] bytes, int length, ObjectWriter out) {
    this.bytes = bytes;
    this.length = length;
    this.out = out;
  }

  /** Returns whether any of it became a table. */
  boolean write(boolean startsFile) throws IOException {
    if (startsFile) {
      writeStart();
    }
    if (length - at >= SMALLEST_TABLE) {
      try (var tables = new TableWriter(commonestDelimiter())) {
        writeTables(tables);
      }
    }
    out.write(bytes, at, length - at);
    return hasTables;
  }

  /** Readers look here for the file's kind and its header, and parse it far more slowly. */
  private void writeStart() throws IOException {
    int limit = Math.min(length, Head.USUAL_LOOKAHEAD);
    int end = Math.max(Head.of(bytes, limit).length, FileKind.SIGNATURE_BYTES) + 1;
    while (end < limit && bytes[end - 1] != '\n') {
      end++;
    }
    if (end < limit && Head.isSettledBy(bytes, end)) {
      out.writeFrame(bytes, 0, end);
      at = end;
    } else {
      writeLines();
    }
  }

  private void writeTables(TableWriter tables) throws IOException {
    for (int misses = 0; misses < MOST_MISSES && length - at >= SMALLEST_TABLE; ) {
      int taken = tables.encode(bytes, at, Math.min(Table.MOST_TEXT_BYTES, length - at));
      // Rows that repeat each other can suit zstd better, so it has a try at the first table.
      if (taken > 0
          && tables.size() < taken
          && (hasTables
              || tables.size() < WORTH_OF_TABLE * ObjectWriter.compressedSize(bytes, at, taken))) {
        out.writeTable(tables.bytes(), tables.size(), taken);
        at += taken;
        hasTables = true;
        misses = 0;
      } else {
        writeLines();
        misses++;
      }
    }
  }

  /** Writes a frame of text. If it can, it ends at a line's end, where a table may follow. */
  private void writeLines() throws IOException {
    int limit = Math.min(at + FRAME_BYTES, length);
    int end = limit;
    while (limit < length && end > at && bytes[end - 1] != '\n') {
      end--;
    }
    end = end - at < FRAME_BYTES / 2 ? limit : end;
    out.writeFrame(bytes, at, end - at);
    at = end;
  }

  private byte commonestDelimiter() {
    int[] counts = new int[1 << Byte.SIZE];
    for (int i = at; i < at + SMALLEST_TABLE; i++) {
      counts[bytes[i] & 0xff]++;
    }
    char best = ',';
    for (int i = 0; i < RecordScanner.DELIMITERS.length(); i++) {
      char candidate = RecordScanner.DELIMITERS.charAt(i);
      best = counts[candidate] > counts[best] ? candidate : best;
    }
    return (byte) best;
  }
}
