package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;

/**
 * The chunks of a long file, in a third of the room that their messages take. Each field is kept as
 * its distance from a straight line, in as few bits as the file needs, so any chunk is read without
 * the others. Each row ends in a hash of its fields, which every read checks.
 */
@SuppressWarnings("EnumOrdinal") // A field's ordinal is its column.
final class ChunkTable {
  /** The fields of a {@link Chunk}. Their order is part of a snapshot's format. */
  enum Field {
    OBJECT(chunk -> chunk.getObject().getId()),
    SIZE(chunk -> chunk.getObject().getSize()),
    OFFSET(Chunk::getOffset),
    LENGTH(Chunk::getLength),
    LINE(Chunk::getLine),
    LINE_START(Chunk::getLineStart),
    ROW_START(Chunk::getRowStart),
    BODY_START(Chunk::getBodyStart),
    INDEX_SECTIONS(Chunk::getIndexSections),
    CHECKSUM(chunk -> chunk.hasChecksum() ? Integer.toUnsignedLong(chunk.getChecksum()) : -1),
    HAS_LINES_DIGEST(chunk -> chunk.hasLinesDigest() ? 1 : 0),
    LINES_DIGEST(Chunk::getLinesDigest);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final ToLongFunction<Chunk> getter;

    Field(ToLongFunction<Chunk> getter) {
      this.getter = getter;
    }

    long of(Chunk chunk) {
      return getter.applyAsLong(chunk);
    }

    private long in(long[] row) {
      return row[ordinal()];
    }
  }

  private static final int FIELDS = Field.values().length;

  // The words begin with the number of rows, then each field's line and width, then the rows.
  private static final int BASE = 1;
  private static final int SLOPE = BASE + FIELDS;
  private static final int WIDTH = SLOPE + FIELDS;
  private static final int ROWS = WIDTH + FIELDS;

  private final long[] words;
  private final int count;
  private final int rowBits;
  private final long checksum;

  ChunkTable(List<Chunk> chunks) {
    count = chunks.size();
    long[] head = new long[ROWS];
    head[0] = count;
    long[][] columns = new long[FIELDS][count];
    for (Field field : Field.values()) {
      Arrays.setAll(columns[field.ordinal()], row -> field.of(chunks.get(row)));
    }
    for (int field = 0; field < FIELDS; field++) {
      long[] column = columns[field];
      long slope = (column[count - 1] - column[0]) / Math.max(1, count - 1);
      Fit flat = Fit.of(column, 0);
      Fit sloped = slope == 0 ? flat : Fit.of(column, slope);
      Fit best = sloped.width < flat.width ? sloped : flat;
      head[BASE + field] = best.base;
      head[SLOPE + field] = best.slope;
      head[WIDTH + field] = best.width;
    }
    rowBits = rowBits(head);
    words = Arrays.copyOf(head, (int) Math.ceilDiv(firstBit(count), Long.SIZE));
    for (int row = 0; row < count; row++) {
      long bit = firstBit(row);
      long hash = row;
      for (int field = 0; field < FIELDS; field++) {
        write(bit, columns[field][row] - onLine(field, row));
        bit += words[WIDTH + field];
        hash = mix(hash, columns[field][row]);
      }
      write(bit, hash >>> Integer.SIZE);
    }
    checksum = hashOfWords();
  }

  ChunkTable(ByteString serialised) {
    words = new long[serialised.size() / Long.BYTES];
    serialised.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(words);
    count = (int) words[0];
    rowBits = rowBits(words);
    checksum = hashOfWords();
  }

  /** Overflow does no harm, since reading wraps round in the same way. */
  private record Fit(long base, long slope, int width) {
    static Fit of(long[] column, long slope) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int row = 0; row < column.length; row++) {
        least = Math.min(least, column[row] - slope * row);
        most = Math.max(most, column[row] - slope * row);
      }
      return new Fit(least, slope, Long.SIZE - Long.numberOfLeadingZeros(most - least));
    }
  }

  int count() {
    if (count != words[0]) {
      throw new DamagedState("a file's manifest");
    }
    return count;
  }

  int bytes() {
    return words.length * Long.BYTES;
  }

  long get(int index, Field field) {
    return field.in(row(index));
  }

  long unchecked(int index, Field field) {
    int place = field.ordinal();
    int width = (int) words[WIDTH + place];
    long bit = firstBit(index);
    for (int before = 0; before < place; before++) {
      bit += words[WIDTH + before];
    }
    return onLine(place, index) + (width == 0 ? 0 : read(bit, width));
  }

  /** Gives each of a field's values at least once. It checks none, and so is for a new table. */
  void values(Field field, LongConsumer each) {
    int place = field.ordinal();
    int width = (int) words[WIDTH + place];
    long before = Arrays.stream(words, WIDTH, WIDTH + place).sum();
    int rows = width == 0 && words[SLOPE + place] == 0 ? 1 : count;
    for (int row = 0; row < rows; row++) {
      each.accept(onLine(place, row) + (width == 0 ? 0 : read(firstBit(row) + before, width)));
    }
  }

  /** Gives each row's value, after one check of the whole table. */
  void forEach(Field field, LongConsumer each) {
    verify();
    for (int row = 0; row < count; row++) {
      each.accept(unchecked(row, field));
    }
  }

  long sum(Field field) {
    var given = new LongSummaryStatistics();
    values(field, given);
    return given.getSum() * (count / given.getCount());
  }

  Chunk chunk(int index) {
    long[] row = row(index);
    var chunk =
        Chunk.newBuilder()
            .setObject(
                ObjectRef.newBuilder().setId(Field.OBJECT.in(row)).setSize(Field.SIZE.in(row)))
            .setOffset(Field.OFFSET.in(row))
            .setLength((int) Field.LENGTH.in(row))
            .setLine(Field.LINE.in(row))
            .setLineStart((int) Field.LINE_START.in(row))
            .setRowStart((int) Field.ROW_START.in(row))
            .setBodyStart((int) Field.BODY_START.in(row))
            .setIndexSections((int) Field.INDEX_SECTIONS.in(row));
    if (Field.CHECKSUM.in(row) >= 0) {
      chunk.setChecksum((int) Field.CHECKSUM.in(row));
    }
    if (Field.HAS_LINES_DIGEST.in(row) != 0) {
      chunk.setLinesDigest(Field.LINES_DIGEST.in(row));
    }
    return chunk.build();
  }

  ByteString serialised() {
    ByteBuffer bytes = ByteBuffer.allocate(bytes()).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().put(words);
    verify();
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  private void verify() {
    if (hashOfWords() != checksum || count != words[0] || rowBits != rowBits(words)) {
      throw new DamagedState("a file's manifest");
    }
  }

  private long[] row(int index) {
    long[] row = new long[FIELDS];
    long bit = firstBit(Objects.checkIndex(index, count));
    long hashAt = bit + rowBits - Integer.SIZE;
    long hash = index;
    for (int field = 0; field < FIELDS; field++) {
      long width = words[WIDTH + field];
      long value = onLine(field, index);
      if (width > 0 && width <= hashAt - bit) {
        value += read(bit, (int) width);
        bit += width;
      }
      row[field] = value;
      hash = mix(hash, value);
    }
    if (bit != hashAt || read(bit, Integer.SIZE) != hash >>> Integer.SIZE) {
      throw new DamagedState("a file's manifest");
    }
    return row;
  }

  private long onLine(int field, int row) {
    return words[BASE + field] + words[SLOPE + field] * row;
  }

  private long firstBit(int row) {
    return (long) ROWS * Long.SIZE + (long) row * rowBits;
  }

  private long read(long bit, int width) {
    int word = (int) (bit >>> 6);
    int shift = (int) bit & 63;
    long high = shift + width > Long.SIZE ? words[word + 1] << -shift : 0;
    return (words[word] >>> shift | high) & -1L >>> -width;
  }

  private void write(long bit, long value) {
    int word = (int) (bit >>> 6);
    int shift = (int) bit & 63;
    words[word] |= value << shift;
    if (shift > 0 && value >>> -shift != 0) {
      words[word + 1] |= value >>> -shift;
    }
  }

  private long hashOfWords() {
    long hash = 0;
    for (long word : words) {
      hash = mix(hash, word);
    }
    return hash;
  }

  private static int rowBits(long[] head) {
    return Integer.SIZE + (int) Arrays.stream(head, WIDTH, ROWS).sum();
  }

  private static long mix(long hash, long value) {
    return (hash ^ hash >>> 32 ^ value) * 0x9e3779b97f4a7c15L;
  }
}
