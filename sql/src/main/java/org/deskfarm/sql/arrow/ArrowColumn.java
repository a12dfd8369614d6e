package org.deskfarm.sql.arrow;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.block.BlockColumn;

/** Gathers the values of one column of a batch, as Arrow lays them out. */
final class ArrowColumn {
  private static final int UUID_LENGTH = 36;
  private static final int NANOS_PER_MICRO = 1000;

  private final Kind kind;
  private final List<ArrowColumn> members;
  private final BitSet valid = new BitSet();
  private final BitSet truths = new BitSet();

  /** Those of a fixed width, or else where each text or list ends. */
  private ByteBuffer values = ByteBuffer.allocate(0);

  private ByteBuffer text = ByteBuffer.allocate(0);
  private int count;

  ArrowColumn(SqlColumn column) {
    kind = column.getType().getKind();
    members = column.getType().getMembersList().stream().map(ArrowColumn::new).toList();
  }

  /** In the order in which a batch lists them. */
  Stream<ArrowColumn> withMembers() {
    return Stream.concat(Stream.of(this), members.stream().flatMap(ArrowColumn::withMembers));
  }

  void add(BlockColumn block) throws IOException {
    values = withRoom(values, block.count * width(block) + Integer.BYTES);
    valid.set(count, count + block.count);
    if (block.hasNull()) {
      flip(valid, block.nulls, block.count);
    }
    switch (kind) {
      case BOOLEAN -> flip(truths, block.low, block.count);
      case INTERVAL -> addIntervals(block);
      case UUID -> addUuids(block);
      case VARCHAR, BLOB -> {
        addEnds(block.low, block.count, text.position());
        text = withRoom(text, block.textBytes).put(block.text, 0, block.textBytes);
      }
      case LIST -> addEnds(block.low, block.count, members.getFirst().count);
      case STRUCT -> {}
      default -> addNumbers(block);
    }
    for (int member = 0; member < members.size(); member++) {
      members.get(member).add(block.members.get(member));
    }
    count += block.count;
  }

  int count() {
    return count;
  }

  int nulls() {
    return count - valid.cardinality();
  }

  /** Without its members'. */
  int bytes() {
    return values.position() + text.position();
  }

  /** Without its members'. They hold until the next {@link #add}. */
  List<ByteBuffer> buffers() {
    ByteBuffer validity = bitmap(valid, nulls() == 0 ? 0 : count);
    return switch (kind) {
      case STRUCT -> List.of(validity);
      case BOOLEAN -> List.of(validity, bitmap(truths, count));
      case UUID, VARCHAR, BLOB ->
          List.of(validity, values.duplicate().flip(), text.duplicate().flip());
      default -> List.of(validity, values.duplicate().flip());
    };
  }

  /** Leaves its members as they are. */
  void clear() {
    count = 0;
    valid.clear();
    truths.clear();
    values.clear();
    text.clear();
  }

  private void flip(BitSet bits, long[] where, int added) {
    for (int at = 0; at < added; at++) {
      if (where[at] != 0) {
        bits.flip(count + at);
      }
    }
  }

  private int width(BlockColumn block) {
    return kind == Kind.DECIMAL ? 2 * Long.BYTES : block.width;
  }

  private void addNumbers(BlockColumn block) {
    int width = width(block);
    boolean wide = block.layout == BlockColumn.Layout.WIDE;
    for (int at = 0; at < block.count; at++) {
      long low = block.low[at];
      switch (width) {
        case Byte.BYTES -> values.put((byte) low);
        case Short.BYTES -> values.putShort((short) low);
        case Integer.BYTES -> values.putInt((int) low);
        case Long.BYTES -> values.putLong(low);
        default -> values.putLong(low).putLong(wide ? block.high[at] : low >> 63);
      }
    }
  }

  private void addEnds(long[] lengths, int added, int start) {
    if (values.position() == 0) {
      values.putInt(0);
    }
    for (int at = 0, end = start; at < added; at++) {
      end += (int) lengths[at];
      values.putInt(end);
    }
  }

  private void addIntervals(BlockColumn block) throws IOException {
    try {
      for (int at = 0; at < block.count; at++) {
        values.putLong(block.low[at]).putLong(Math.multiplyExact(block.high[at], NANOS_PER_MICRO));
      }
    } catch (ArithmeticException e) {
      throw new IOException(
          "Arrow can't hold an interval whose hours pass 292 years. Cast it to text.", e);
    }
  }

  private void addUuids(BlockColumn block) {
    long[] lengths =
        Arrays.stream(block.nulls, 0, block.count)
            .map(isNull -> (1 - isNull) * UUID_LENGTH)
            .toArray();
    addEnds(lengths, block.count, text.position());
    text = withRoom(text, block.count * UUID_LENGTH);
    for (int at = 0; at < block.count; at++) {
      if (lengths[at] > 0) {
        // DuckDB inverts the top bit.
        text.put(
            new UUID(block.high[at] ^ Long.MIN_VALUE, block.low[at]).toString().getBytes(US_ASCII));
      }
    }
  }

  private static ByteBuffer bitmap(BitSet bits, int length) {
    return ByteBuffer.wrap(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(length, Byte.SIZE)));
  }

  private static ByteBuffer withRoom(ByteBuffer buffer, int more) {
    if (buffer.remaining() >= more) {
      return buffer;
    }
    return ByteBuffer.allocate(buffer.position() + Math.max(more, buffer.position()))
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(buffer.flip());
  }
}
