package org.deskfarm.sql.run;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.deskfarm.sql.run.DuckDbLibrary.MEMORY;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.scan.Words;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.BlockColumn.Layout;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows between blocks and DuckDB's chunks. Each vector is copied whole and the loops run
 * over arrays, since those over native memory are slow until they are compiled.
 */
final class DuckDbVectors {
  /**
   * A text starts with its length. Its bytes follow, or if it is longer, four of them and a
   * pointer.
   */
  private static final int LONGEST_INLINE_TEXT = 12;

  // By a text's length, the bits of its two words that it fills.
  private static final long[] START_MASKS = masks(Integer.BYTES);
  private static final long[] REST_MASKS = masks(-Integer.BYTES);

  /** In place of a field of a STRUCT that is NULL. */
  private static final int ABSENT = -1;

  private static final int[] ALL_ROWS = IntStream.range(0, RowBlock.MOST_ROWS).toArray();

  private final DuckDbLibrary library;
  private byte[] raw = {};
  private long[] pairs = {};
  private long bytesLeft;

  /** The places that are being read, if they are all of a chunk's in their order. */
  private int @Nullable [] whole;

  DuckDbVectors(DuckDbLibrary library) {
    this.library = library;
  }

  /** Hands a chunk's rows over in one block, or in several if they are long. */
  void read(long chunk, RowBlock block, Consumer<RowBlock> sink) {
    int size = (int) library.call("data_chunk_get_size", chunk);
    for (int from = 0, step = size; from < size; ) {
      int[] rows =
          step == size && size <= ALL_ROWS.length
              ? Arrays.copyOf(ALL_ROWS, size)
              : IntStream.range(from, Math.min(size, from + step)).toArray();
      whole = rows.length == size ? rows : null;
      bytesLeft = rows.length == 1 ? Long.MAX_VALUE : RowBlock.USUAL_BYTES;
      for (int place = 0; place < block.columns().size() && bytesLeft >= 0; place++) {
        read(
            library.call("data_chunk_get_vector", chunk, place),
            size,
            rows,
            block.columns().get(place));
      }
      if (bytesLeft < 0) {
        step = rows.length / 2;
      } else {
        sink.accept(block);
        from += rows.length;
      }
    }
  }

  /** Counts the texts or the lists of a column against what a block may still take. */
  private boolean fit(long[] lengths, int count, int width) {
    for (int at = 0; at < count; at++) {
      bytesLeft -= lengths[at] * width;
    }
    return bytesLeft >= 0;
  }

  @SuppressWarnings("ReferenceEquality")
  private void read(long vector, int size, int[] places, BlockColumn into) {
    into.resize(places.length);
    long validity = library.call("vector_get_validity", vector);
    if (places == whole
        && validity == 0
        && into.layout == Layout.NARROW
        && into.width == Long.BYTES) {
      MemorySegment.copy(
          MEMORY, JAVA_LONG, library.call("vector_get_data", vector), into.low, 0, size);
      Arrays.fill(into.nulls, 0, size, 0);
      return;
    }
    BitSet valid =
        validity == 0
            ? null
            : BitSet.valueOf(
                MEMORY.asSlice(validity, Math.ceilDiv(size, Byte.SIZE)).toArray(JAVA_BYTE));
    int width = into.width;
    if (into.layout != Layout.STRUCT) {
      MemorySegment.copy(
          MEMORY,
          JAVA_BYTE,
          library.call("vector_get_data", vector),
          room(size, width),
          0,
          size * width);
    }
    int unused =
        Long.SIZE
            - Byte.SIZE
                * (into.layout == Layout.TEXT ? Integer.BYTES : Math.min(width, Long.BYTES));
    for (int at = 0; at < places.length; at++) {
      boolean isNull = places[at] == ABSENT || (valid != null && !valid.get(places[at]));
      into.nulls[at] = isNull ? 1 : 0;
      into.low[at] =
          isNull || width == 0 ? 0 : (Words.at(raw, places[at] * width) << unused) >> unused;
      into.high[at] =
          isNull || width <= Long.BYTES ? 0 : Words.at(raw, places[at] * width + Long.BYTES);
    }
    switch (into.layout) {
      case NARROW, WIDE -> {}
      case TEXT -> {
        if (fit(into.low, into.count, 1)) {
          readTexts(places, into);
        }
      }
      case LIST -> {
        // DuckDB has a list's start before its length.
        long[] starts = into.low;
        into.low = into.high;
        into.high = starts;
        if (!fit(into.low, into.count, Long.BYTES)) {
          return;
        }
        int[] elements = into.elements(IntStream.range(0, into.count).toArray());
        into.layOut(0);
        read(
            library.call("list_vector_get_child", vector),
            Math.toIntExact(library.call("list_vector_get_size", vector)),
            elements,
            into.members.getFirst());
      }
      case STRUCT -> {
        int[] present =
            IntStream.range(0, into.count)
                .map(at -> into.nulls[at] == 0 ? places[at] : ABSENT)
                .toArray();
        for (int field = 0; field < into.members.size(); field++) {
          read(
              library.call("struct_vector_get_child", vector, field),
              size,
              present,
              into.members.get(field));
        }
      }
    }
  }

  private void readTexts(int[] places, BlockColumn into) {
    into.layOut(0);
    for (int at = 0; at < places.length; at++) {
      int length = (int) into.low[at];
      int entry = places[at] * into.width;
      if (length > LONGEST_INLINE_TEXT) {
        MemorySegment.copy(
            MEMORY,
            JAVA_BYTE,
            Words.at(raw, entry + Long.BYTES),
            into.text,
            (int) into.high[at],
            length);
      } else if (length > 0) {
        System.arraycopy(raw, entry + Integer.BYTES, into.text, (int) into.high[at], length);
      }
    }
  }

  /**
   * A chunk's own vectors grow within DuckDB's memory limit, and the C API doesn't catch the
   * exception for passing that. So a column that needs room goes in a vector that is made apart.
   *
   * @param types each column's {@code duckdb_logical_type}
   */
  void write(RowBlock block, List<Long> types, long chunk) {
    for (int place = 0; place < block.columns().size(); place++) {
      BlockColumn column = block.columns().get(place);
      long vector = library.call("data_chunk_get_vector", chunk, place);
      if (column.members.isEmpty() && !hasLongText(column)) {
        write(column, vector);
        continue;
      }
      long apart = library.call("create_vector", types.get(place), RowBlock.MOST_ROWS);
      try {
        write(column, apart);
        library.call("vector_reference_vector", vector, apart);
      } finally {
        library.release("destroy_vector", apart);
      }
    }
    library.call("data_chunk_set_size", chunk, block.rows());
  }

  private void write(BlockColumn column, long vector) {
    if (column.layout == Layout.STRUCT) {
      for (int field = 0; field < column.members.size(); field++) {
        write(column.members.get(field), library.call("struct_vector_get_child", vector, field));
      }
    } else if (column.count > 0) {
      writeValues(column, vector);
    }
    if (column.layout == Layout.LIST) {
      BlockColumn elements = column.members.getFirst();
      if (!library.succeeds("list_vector_reserve", vector, elements.count)) {
        throw new IllegalStateException("DuckDB has no room for a block's lists");
      }
      library.call("list_vector_set_size", vector, elements.count);
      write(elements, library.call("list_vector_get_child", vector));
    }
    if (column.hasNull()) {
      long[] valid = new long[Math.ceilDiv(column.count, Long.SIZE)];
      Arrays.fill(valid, -1);
      for (int at = 0; at < column.count; at++) {
        valid[at / Long.SIZE] ^= column.nulls[at] << at;
      }
      library.call("vector_ensure_validity_writable", vector);
      MemorySegment.copy(
          valid, 0, MEMORY, JAVA_LONG, library.call("vector_get_validity", vector), valid.length);
    }
  }

  private void writeValues(BlockColumn column, long vector) {
    long data = library.call("vector_get_data", vector);
    int count = column.count;
    if (column.width == Long.BYTES) {
      MemorySegment.copy(column.low, 0, MEMORY, JAVA_LONG, data, count);
    } else if (column.layout == Layout.NARROW) {
      byte[] bytes = room(count, column.width);
      for (int at = 0; at < count; at++) {
        // What runs past a value is overwritten by the next.
        Words.put(bytes, at * column.width, column.low[at]);
      }
      MemorySegment.copy(bytes, 0, MEMORY, JAVA_BYTE, data, count * column.width);
    } else {
      pairs = pairs.length < 2 * count ? new long[2 * count] : pairs;
      switch (column.layout) {
        case TEXT -> pairTexts(column, hasLongText(column) ? keep(column, vector, data) : 0);
        case LIST -> pair(column.high, column.low, count);
        default -> pair(column.low, column.high, count);
      }
      MemorySegment.copy(pairs, 0, MEMORY, JAVA_LONG, data, 2 * count);
    }
  }

  private static boolean hasLongText(BlockColumn column) {
    return column.layout == Layout.TEXT
        && Sums.largest(column.low, column.count) > LONGEST_INLINE_TEXT;
  }

  private void pair(long[] firsts, long[] seconds, int count) {
    for (int at = 0; at < count; at++) {
      pairs[2 * at] = firsts[at];
      pairs[2 * at + 1] = seconds[at];
    }
  }

  /** Short and long texts alternate at random, so it has no branch. */
  private void pairTexts(BlockColumn column, long kept) {
    long[] into = pairs;
    for (int at = 0; at < column.count; at++) {
      long length = column.low[at];
      int start = (int) column.high[at];
      int inline = Math.min((int) length, LONGEST_INLINE_TEXT);
      long isLong = (LONGEST_INLINE_TEXT - length) >> 63;
      long rest = Words.at(column.text, start + Integer.BYTES) & REST_MASKS[inline];
      into[2 * at] =
          length | ((Words.at(column.text, start) << Integer.SIZE) & START_MASKS[inline]);
      into[2 * at + 1] = ((kept + start) & isLong) | (rest & ~isLong);
    }
  }

  /**
   * Copies all the texts as one into the vector's own heap, which lasts as long as it needs them.
   */
  private long keep(BlockColumn column, long vector, long data) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment copy =
          arena.allocateFrom(
              JAVA_BYTE, MemorySegment.ofArray(column.text), JAVA_BYTE, 0, column.textBytes);
      library.call(
          "unsafe_vector_assign_string_element_len", vector, 0, copy.address(), column.textBytes);
      return MEMORY.get(JAVA_LONG, data + Long.BYTES);
    }
  }

  private static long[] masks(int moreBytes) {
    return IntStream.rangeClosed(0, LONGEST_INLINE_TEXT)
        .mapToLong(length -> Words.first(-1L, Math.clamp((long) length + moreBytes, 0, Long.BYTES)))
        .toArray();
  }

  private byte[] room(int values, int width) {
    int bytes = Math.toIntExact((long) values * width + 2 * Long.BYTES);
    if (raw.length < bytes) {
      raw = new byte[bytes];
    }
    return raw;
  }
}
