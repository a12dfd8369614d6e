package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * The part of the input that is in memory, its {@link Marker marks}, and the current record in it.
 *
 * <p>Splitting walks the marks. The last mark is {@link #limit}, where the byte is zero, so a walk
 * needs no bounds check of its own; a record that reaches it is split again after a refill. A CR is
 * never the last byte, and the last record always has a line end.
 */
public final class Window {
  public static final int MAX_RECORD_BYTES = 64_000_000;

  /** Readable bytes before the text: numbers are loaded in two words that end where they do. */
  private static final int FRONT = Digits.MOST;

  /** Room for a supplied line end, and the zeros that complete the last group. */
  private static final int BACK = 1 + Marker.GROUP;

  /** A whole frame fits after the unfinished record, so it is decompressed straight into place. */
  private static final int USUAL_CAPACITY = ObjectWriter.FRAME_BYTES + (64 << 10);

  private static final int SMALLEST_CAPACITY = 4 << 10;

  public byte[] bytes;
  int[] marks = {FRONT - 1, FRONT};
  int limit = FRONT;

  /** The index of the mark just before the next record. */
  int cursor;

  /** The current record, without its line end. */
  public int start;

  public int end;
  public long line;
  public long nextLine;

  /** Whether all the bytes in memory are ASCII. */
  public boolean ascii;

  /** Whether filler after the input's last value is left out. */
  public boolean dropsFiller;

  public int mostRecordBytes = MAX_RECORD_BYTES;

  private final InputStream input;
  private final Marker marker;
  private boolean heldReturn;
  private boolean ended;

  /** Taken when the window is filled, and again when all its records have been read. */
  private int checksum;

  public Window(InputStream input, Marker marker, long line, long expectedBytes) {
    this.input = input;
    this.marker = marker;
    this.line = line;
    this.nextLine = line;
    bytes =
        new byte[FRONT + Math.clamp(2 * expectedBytes, SMALLEST_CAPACITY, USUAL_CAPACITY) + BACK];
  }

  /** Moves to the next line, whatever quotes it has. */
  boolean nextLine() throws IOException {
    do {
      int mark = cursor + 1;
      while (bytes[marks[mark]] != '\n' && bytes[marks[mark]] != '\r' && marks[mark] != limit) {
        mark++;
      }
      if (marks[mark] != limit) {
        accept(mark, 1);
        return true;
      }
    } while (refill());
    return false;
  }

  void skipLinesBefore(long number) throws IOException {
    boolean more = true;
    while (more && nextLine < number) {
      more = nextLine();
    }
  }

  /** Makes the record that ends at a mark the current one. */
  void accept(int mark, int lines) {
    start = marks[cursor] + 1;
    end = marks[mark];
    cursor = bytes[end] == '\r' && bytes[end + 1] == '\n' ? mark + 1 : mark;
    line = nextLine;
    nextLine += lines;
  }

  /** Whether there are bytes after the current record. */
  boolean hasUnfinishedRecord() {
    return marks[cursor] + 1 < limit;
  }

  /** Whether the next record starts with the input's next byte. */
  boolean isUsedUp() {
    return !hasUnfinishedRecord() && !heldReturn;
  }

  /** Keeps the unfinished record and reads on. Returns false if the input had already ended. */
  boolean refill() throws IOException {
    line = nextLine;
    if (checksum() != checksum) {
      // A job can reach these bytes, so this says nothing sure about the PC.
      throw new TaskException(
          Blame.PROGRAM,
          "The input's text changed while it was read. Either the job wrote into what peekText gave"
              + " it, or this PC's memory is faulty.");
    }
    if (ended) {
      return false;
    }
    int from = marks[cursor] + 1;
    int kept = limit - from;
    makeRoom(from, kept);
    limit = FRONT + kept;
    if (heldReturn) {
      bytes[limit++] = '\r';
    }
    // At least doubling a long record's bytes keeps the marking of them again linear in all.
    int enough = Math.min(limit + kept + 1, bytes.length - BACK);
    while (limit < enough && !ended) {
      int count = input.read(bytes, limit, bytes.length - BACK - limit);
      ended = count < 0;
      limit += Math.max(count, 0);
    }
    if (ended && dropsFiller) {
      dropFiller();
    }
    heldReturn = !ended && bytes[limit - 1] == '\r';
    if (heldReturn) {
      limit--;
    } else if (ended && limit > FRONT && bytes[limit - 1] != '\n') {
      bytes[limit++] = '\n';
    }
    Arrays.fill(bytes, limit, limit + Marker.GROUP, (byte) 0);
    marks = marker.mark(bytes, FRONT, limit);
    ascii = Words.areAscii(bytes, FRONT, limit);
    cursor = 0;
    checksum = checksum();
    return true;
  }

  private void dropFiller() {
    int padded = limit;
    while (limit > FRONT && isFiller(bytes[limit - 1])) {
      limit--;
    }
    boolean unended = limit > FRONT && bytes[limit - 1] != '\n' && bytes[limit - 1] != '\r';
    if (unended && limit < padded && bytes[limit] == 0) {
      throw new BadRecordException(
          "here or further on, a row runs into zero bytes, as in a copy that was interrupted. Copy"
              + " the file again, or remove the zeros if it is whole");
    }
  }

  /** NUL and Ctrl-Z, which DOS and some mainframe transfers end a file with. */
  static boolean isFiller(byte character) {
    return character == 0 || character == 0x1A;
  }

  private int checksum() {
    return ReadBack.checksum(bytes, FRONT, limit - FRONT);
  }

  private void makeRoom(int from, int kept) {
    if (kept > mostRecordBytes) {
      throw new BadRecordException(
          "the record is longer than the limit of "
              + mostRecordBytes / 1_000_000
              + " MB; is a quote left open, or is this not"
              + " text?");
    }
    byte[] old = bytes;
    int capacity = old.length - FRONT - BACK;
    int largest = mostRecordBytes + "\r\n".length();
    if (kept > capacity / 2 && capacity < largest) {
      bytes = new byte[FRONT + Math.min(4 * capacity, largest) + BACK];
    }
    System.arraycopy(old, from, bytes, FRONT, kept);
  }
}
