package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.table.Table;

/**
 * Holds consecutive tables back, and writes them as a {@link GroupLayout group}, in which each
 * column is one stretch of the file. A job then reads from the disk only those that it uses.
 */
final class GroupWriter {
  /** As a rule a whole chunk, so that a disk skips only once over a column that isn't wanted. */
  private static final int MOST_BYTES = ObjectWriter.MAX_FRAME_BYTES;

  /** With fewer, the columns' own frames would cost more than leaving some unread could save. */
  private static final int FEWEST_TABLES = 4;

  interface Frames {
    /** Starts a frame, and returns where the bytes of its body go. */
    ByteBuffer add(int flags, int length, int plainLength) throws IOException;
  }

  private static final class Held {
    final byte[] bytes;
    final int textLength;

    Held(byte[] table, int size, int textLength) {
      bytes = Arrays.copyOf(table, size);
      this.textLength = textLength;
    }
  }

  private final Frames frames;
  private final List<Held> held = new ArrayList<>();
  private int heldBytes;

  GroupWriter(Frames frames) {
    this.frames = frames;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  void add(byte[] table, int size, int textLength) throws IOException {
    if (!isEmpty()
        && (heldBytes + size > MOST_BYTES
            || Table.columnCount(table) != Table.columnCount(held.getFirst().bytes))) {
      flush();
    }
    held.add(new Held(table, size, textLength));
    heldBytes += size;
  }

  /** Writes what is held. If that is a group, some other frame must follow it in its section. */
  void flush() throws IOException {
    if (held.size() >= FEWEST_TABLES) {
      writeGroup(parts());
    } else {
      for (Held table : held) {
        frames.add(Frame.TABLE, table.bytes.length, table.textLength).put(table.bytes);
      }
    }
    held.clear();
    heldBytes = 0;
  }

  private List<List<ByteBuffer>> parts() throws CorruptionException {
    var table = new Table();
    try {
      return held.stream().map(each -> table.parts(each.bytes, each.textLength)).toList();
    } catch (MalformedException e) {
      throw new CorruptionException("a table that was about to be stored");
    }
  }

  private void writeGroup(List<List<ByteBuffer>> tables) throws IOException {
    int[][] lengths = new int[tables.getFirst().size()][tables.size()];
    for (int part = 0; part < lengths.length; part++) {
      for (int table = 0; table < tables.size(); table++) {
        lengths[part][table] = tables.get(table).get(part).remaining();
      }
    }
    var layout = new GroupLayout(lengths);
    byte[] directory = layout.directory();
    frames.add(Frame.DIRECTORY, directory.length, directory.length).put(directory);
    for (int part = 0; part < lengths.length; part++) {
      for (GroupLayout.Stripe stripe : layout.stripes.get(part)) {
        ByteBuffer body = frames.add(Frame.PARTS, stripe.length(), stripe.length());
        for (int table = stripe.firstTable(); table < stripe.endTable(); table++) {
          body.put(tables.get(table).get(part));
        }
      }
    }
  }
}
