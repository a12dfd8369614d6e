package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.MalformedException;

/**
 * Where the parts of a group of tables lie. A group is a directory frame, which holds the length of
 * each part of each table, and then frames of parts: those of the first part of every table, then
 * those of the second, and so on. docs/formats/tables.md has the layout.
 */
final class GroupLayout {
  /** A frame ends with the table that takes it to this size. */
  private static final int FRAME_BYTES = 64 << 10;

  private static final String MALFORMED = "a group of tables has an impossible directory";

  /**
   * A frame that has one part of some tables.
   *
   * @param number among the group's frames of parts
   * @param offset from the first of those, as they are stored
   */
  record Stripe(int firstTable, int endTable, int length, int number, long offset) {
    int storedLength() {
      return length + FrameCipher.TAG_BYTES;
    }

    long end() {
      return offset + Frame.HEADER_BYTES + storedLength() + Frame.CHECKSUM_BYTES;
    }
  }

  /** By part, and then by table. */
  final int[][] lengths;

  /** By part. */
  final List<List<Stripe>> stripes = new ArrayList<>();

  private int frames;
  private long bytes;

  GroupLayout(int[][] lengths) {
    this.lengths = lengths;
    for (int[] ofPart : lengths) {
      stripes.add(cut(ofPart));
    }
  }

  static GroupLayout read(byte[] directory) {
    ByteBuffer in = ByteBuffer.wrap(directory);
    MalformedException.unless(in.remaining() > 2 * Integer.BYTES, MALFORMED);
    int parts = in.getInt();
    int tables = in.getInt();
    MalformedException.unless(
        parts > 0
            && in.remaining() % Integer.BYTES == 0
            && (long) parts * tables == in.remaining() / Integer.BYTES,
        MALFORMED);
    int[][] lengths = new int[parts][tables];
    for (int[] ofPart : lengths) {
      for (int table = 0; table < tables; table++) {
        ofPart[table] = in.getInt();
        MalformedException.unless(
            ofPart[table] > 0 && ofPart[table] <= ObjectWriter.MAX_FRAME_BYTES - FRAME_BYTES,
            MALFORMED);
      }
    }
    return new GroupLayout(lengths);
  }

  byte[] directory() {
    ByteBuffer out = ByteBuffer.allocate((2 + lengths.length * tables()) * Integer.BYTES);
    out.putInt(lengths.length).putInt(tables());
    for (int[] ofPart : lengths) {
      for (int length : ofPart) {
        out.putInt(length);
      }
    }
    return out.array();
  }

  int tables() {
    return lengths[0].length;
  }

  /** How many frames of parts there are. */
  int frames() {
    return frames;
  }

  /** Their size as stored. */
  long bytes() {
    return bytes;
  }

  private List<Stripe> cut(int[] ofPart) {
    List<Stripe> cut = new ArrayList<>();
    for (int first = 0, end = 0; first < ofPart.length; first = end) {
      int length = 0;
      while (end < ofPart.length && length < FRAME_BYTES) {
        length += ofPart[end++];
      }
      cut.add(new Stripe(first, end, length, frames++, bytes));
      bytes = cut.getLast().end();
    }
    return cut;
  }
}
