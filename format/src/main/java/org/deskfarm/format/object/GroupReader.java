package org.deskfarm.format.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.object.GroupLayout.Stripe;
import org.deskfarm.format.table.TableParts;

/**
 * Steps through a {@link GroupLayout group}'s tables. It holds one frame of each part that has been
 * asked for, and never reads the others.
 */
final class GroupReader {
  interface Frames {
    /** Says that so many stored bytes will be read, from an offset in the frames of parts. */
    void willRead(long offset, long length) throws IOException;

    void read(Stripe stripe, byte[] into) throws IOException;
  }

  final GroupLayout layout;
  private final IntConsumer readsOn;
  private final Frames frames;
  private final Part[] parts;
  private int table;

  GroupReader(GroupLayout layout, Frames frames, IntConsumer readsOn) {
    this.readsOn = readsOn;
    this.layout = layout;
    this.frames = frames;
    parts = new Part[layout.lengths.length];
    for (int part = 0; part < parts.length; part++) {
      parts[part] = new Part(part);
    }
  }

  /** The current table. It can be read until a later one is. */
  TableParts table() {
    int number = table;
    return new TableParts() {
      @Override
      public int count() {
        return parts.length;
      }

      @Override
      public ByteBuffer get(int part) throws IOException {
        return parts[part].of(number);
      }

      @Override
      public boolean isIntact(int part) {
        return parts[part].checksums[number] == parts[part].checksum(number);
      }
    };
  }

  /** Returns false if that was the last table. */
  boolean next() {
    if (++table == layout.tables()) {
      // Parts of one frame are read to their ends too.
      Arrays.stream(parts)
          .filter(part -> part.stripesRead == 1 && part.stripes.size() == 1)
          .forEach(part -> readsOn.accept(part.number));
    }
    return table < layout.tables();
  }

  /** One part of all the tables. */
  private final class Part {
    private final int number;
    private final List<Stripe> stripes;
    private final int[] lengths;
    private byte[] frame = {};
    private int stripe = -1;
    private int stripesRead;

    // For each table whose part is in the frame.
    private int[] starts = {};
    private int[] checksums = {};

    Part(int number) {
      this.number = number;
      stripes = layout.stripes.get(number);
      lengths = layout.lengths[number];
    }

    ByteBuffer of(int table) throws IOException {
      if (stripe < 0 || table >= stripes.get(stripe).endTable()) {
        int wanted = stripe + 1;
        while (table >= stripes.get(wanted).endTable()) {
          wanted++;
        }
        read(stripes.get(wanted));
        stripe = wanted;
      }
      return ByteBuffer.wrap(frame, starts[table], lengths[table]);
    }

    int checksum(int table) {
      var crc = new CRC32C();
      crc.update(frame, starts[table], lengths[table]);
      return (int) crc.getValue();
    }

    private void read(Stripe next) throws IOException {
      // A sample or a small slice stops within one frame. Any other reader is taken to want them
      // all.
      if (++stripesRead <= 2) {
        long end = (stripesRead == 1 ? next : stripes.getLast()).end();
        frames.willRead(next.offset(), end - next.offset());
        if (stripesRead == 2) {
          readsOn.accept(number);
        }
      }
      if (frame.length < next.length() + ColumnCodec.SLACK) {
        frame = new byte[next.length() + next.length() / 8 + ColumnCodec.SLACK];
      }
      if (starts.length == 0) {
        starts = new int[lengths.length];
        checksums = new int[lengths.length];
      }
      frames.read(next, frame);
      for (int each = next.firstTable(), start = 0;
          each < next.endTable();
          start += lengths[each++]) {
        starts[each] = start;
        checksums[each] = checksum(each);
      }
    }
  }
}
