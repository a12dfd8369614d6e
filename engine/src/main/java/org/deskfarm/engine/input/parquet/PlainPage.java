package org.deskfarm.engine.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * A page of plain values, or of codes for those of a dictionary, as nearly all are. It is decoded a
 * batch at a time, which stays in the cache.
 */
final class PlainPage implements PageValues {
  private static final int INT96_BYTES = 12;
  private static final int SKIPPED_AT_ONCE = 512;

  private final ColumnSchema column;
  private final byte[] bytes;
  private final int end;
  private final @Nullable HybridRuns nulls;
  private final @Nullable ParquetBatch dictionary;
  private @Nullable HybridRuns runs;
  private int[] levels = {};
  private int[] codes = {};
  private int position;

  /** The array has a word to spare after the end. */
  PlainPage(
      ColumnSchema column,
      byte[] bytes,
      int from,
      int end,
      @Nullable HybridRuns nulls,
      @Nullable ParquetBatch dictionary) {
    this.column = column;
    this.bytes = bytes;
    this.end = end;
    this.nulls = nulls;
    this.dictionary = dictionary;
    position = from;
  }

  @Override
  public int addTo(ParquetBatch batch, int count) throws IOException {
    int present = countPresent(count);
    if (dictionary != null) {
      batch.lookUp(dictionary, readCodes(present), present);
    } else if (column.type() == PhysicalType.BYTE_ARRAY) {
      addStrings(batch, present);
    } else {
      addFixed(batch, present);
    }
    batch.add(count, present, levels);
    return count;
  }

  @Override
  public void skip(int count) throws IOException {
    for (int left = count; left > 0; left -= SKIPPED_AT_ONCE) {
      int present = countPresent(Math.min(left, SKIPPED_AT_ONCE));
      if (dictionary != null) {
        var _ = readCodes(present);
      } else if (column.type() == PhysicalType.BYTE_ARRAY) {
        for (int each = 0; each < present; each++) {
          var _ = take(Integer.BYTES + nextLength());
        }
      } else {
        var _ = take((long) width() * present);
      }
    }
  }

  /** Of the next so many rows. Their levels are read unless all are. */
  private int countPresent(int count) throws IOException {
    if (nulls == null || nulls.skipOnes(count)) {
      return count;
    }
    levels = levels.length < count ? new int[count] : levels;
    nulls.read(levels, count);
    int present = 0;
    for (int each = 0; each < count; each++) {
      present += Math.min(1, levels[each]);
    }
    return present;
  }

  private int[] readCodes(int count) throws IOException {
    if (count > 0) {
      runs = runs != null ? runs : new HybridRuns(bytes, position + 1, end, bytes[position]);
      codes = codes.length < count ? new int[count] : codes;
      runs.read(codes, count);
    }
    return codes;
  }

  private void addStrings(ParquetBatch batch, int count) throws IOException {
    int start = position;
    int first = batch.size();
    for (int at = first; at < first + count; at++) {
      long length = nextLength();
      batch.starts[at] = take(Integer.BYTES + length) + Integer.BYTES - start;
      batch.lengths[at] = (int) length;
    }
    int kept = batch.keep(bytes, start, position - start);
    byte[] text = batch.text();
    for (int at = first; at < first + count; at++) {
      batch.starts[at] += kept;
      // Or its length would pass for text beyond ASCII.
      text[batch.starts[at] - Integer.BYTES] = 0;
    }
  }

  private void addFixed(ParquetBatch batch, int count) throws IOException {
    int width = width();
    int start = take((long) width * count);
    int first = batch.size();
    if (ParquetBatch.isBinary(column.type())) {
      int kept = batch.keep(bytes, start, width * count);
      for (int each = 0; each < count; each++) {
        batch.starts[first + each] = kept + width * each;
        batch.lengths[first + each] = width;
      }
    } else if (width == Long.BYTES) {
      ByteBuffer.wrap(bytes, start, width * count)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(batch.numbers, first, count);
    } else {
      for (int each = 0; each < count; each++) {
        batch.numbers[first + each] = (int) Words.at(bytes, start + Integer.BYTES * each);
      }
    }
  }

  private int width() {
    return switch (column.type()) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> requireNonNull(column.typeLength());
      default -> Long.BYTES;
    };
  }

  private long nextLength() {
    return Words.at(bytes, position) & 0xffffffffL;
  }

  /** Gives where the next so many bytes start. */
  private int take(long length) throws IOException {
    if (length < 0 || length > end - position) {
      throw new IOException("a page ends before its values do");
    }
    position += (int) length;
    return position - (int) length;
  }
}
