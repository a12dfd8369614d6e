package org.deskfarm.engine.output.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.sql.block.BlockColumn;

/**
 * One column of one row group, which it compresses page by page. It uses a dictionary until that
 * has the size of a page.
 */
final class ColumnPages {
  private static final int DATA_PAGE = 0;
  private static final int DICTIONARY_PAGE = 2;
  private static final int PLAIN = 0;
  private static final int RLE = 3;
  private static final int RLE_DICTIONARY = 8;
  private static final int ZSTD = 6;
  private static final int LEVEL = 1;

  private final StoredType type;
  private final int pageBytes;
  private final PageBytes pages = new PageBytes();
  private final ValueDictionary dictionary = new ValueDictionary();
  private boolean coded;
  private long uncompressed;
  private long rows;
  private long nulls;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  // Of the open page. Its codes are numbers in the dictionary, or else booleans.
  private final PageBytes plain = new PageBytes();
  private int[] present = {};
  private int[] codes = {};
  private int pageRows;
  private int pageCodes;

  ColumnPages(StoredType type, int pageBytes) {
    this.type = type;
    this.pageBytes = pageBytes;
    coded = type.physical() != StoredType.BOOLEAN;
  }

  /** About what it holds. */
  long bytes() {
    return (long) pages.size() + plain.size() + dictionary.values.size();
  }

  /** Once it is finished. */
  long uncompressedBytes() {
    return uncompressed;
  }

  void add(BlockColumn column, int from, int to) {
    if (present.length < pageRows + to - from) {
      present = Arrays.copyOf(present, pageRows + pageRows / 2 + to - from);
      codes = Arrays.copyOf(codes, present.length);
    }
    boolean truths = type.physical() == StoredType.BOOLEAN;
    int width = type.width();
    for (int row = from; row < to; row++) {
      present[pageRows++] = 1 - (int) column.nulls[row];
      if (column.nulls[row] != 0) {
        nulls++;
        continue;
      }
      least = Math.min(least, column.low[row]);
      greatest = Math.max(greatest, column.low[row]);
      if (truths) {
        codes[pageCodes++] = (int) column.low[row] & 1;
      } else if (coded) {
        encode(column, row, width, dictionary.values);
        codes[pageCodes++] = dictionary.intern();
      } else {
        encode(column, row, width, plain);
      }
    }
    rows += to - from;
    boolean outgrown = coded && dictionary.values.size() >= pageBytes;
    if (outgrown || plain.size() >= pageBytes || pageRows >= pageBytes / Long.BYTES) {
      endPage();
      coded &= !outgrown;
    }
  }

  /** Appends the pages to a row group that starts at this offset, and gives their ColumnChunk. */
  ThriftStruct finish(PageBytes group, long offset) {
    endPage();
    long start = offset + group.size();
    boolean hasDictionary = dictionary.count() > 0;
    if (hasDictionary) {
      var detail = new ThriftStruct().i32(1, dictionary.count()).i32(2, PLAIN);
      write(DICTIONARY_PAGE, detail, dictionary.values, group);
    }
    long data = offset + group.size();
    group.add(pages.array(), 0, pages.size());
    var metadata =
        new ThriftStruct()
            .i32(1, type.physical())
            .i32s(
                2, hasDictionary ? new int[] {PLAIN, RLE, RLE_DICTIONARY} : new int[] {PLAIN, RLE})
            .listOfOne(3, type.column().getName().getBytes(UTF_8))
            .i32(4, ZSTD)
            .i64(5, rows)
            .i64(6, uncompressed)
            .i64(7, offset + group.size() - start)
            .i64(9, data);
    return new ThriftStruct()
        .i64(2, 0)
        .struct(3, (hasDictionary ? metadata.i64(11, start) : metadata).struct(12, statistics()));
  }

  private void encode(BlockColumn column, int row, int width, PageBytes out) {
    switch (column.layout) {
      case TEXT -> {
        out.add(column.low[row], Integer.BYTES);
        out.add(column.text, (int) column.high[row], (int) column.low[row]);
      }
      case WIDE -> {
        // DuckDB turns a UUID's first bit over, so that it sorts as a signed number.
        long sign = type.column().getType() == ColumnType.UUID ? Long.MIN_VALUE : 0;
        out.add(Long.reverseBytes(column.high[row] ^ sign), Long.BYTES);
        out.add(Long.reverseBytes(column.low[row]), Long.BYTES);
      }
      default -> out.add(column.low[row], width);
    }
  }

  private void endPage() {
    if (pageRows == 0) {
      return;
    }
    var levels = new PageBytes();
    levels.addRun(present, pageRows, 1);
    var page = new PageBytes();
    page.add(levels.size(), Integer.BYTES);
    page.add(levels.array(), 0, levels.size());
    boolean byDictionary = coded && pageCodes > 0;
    if (byDictionary) {
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(dictionary.count());
      page.add(bits, 1);
      page.addRun(codes, pageCodes, bits);
    } else {
      page.addPacked(codes, pageCodes, 1);
      page.add(plain.array(), 0, plain.size());
    }
    int encoding = byDictionary ? RLE_DICTIONARY : PLAIN;
    write(
        DATA_PAGE,
        new ThriftStruct().i32(1, pageRows).i32(2, encoding).i32(3, RLE).i32(4, RLE),
        page,
        pages);
    plain.truncate(0);
    pageRows = 0;
    pageCodes = 0;
  }

  private void write(int kind, ThriftStruct detail, PageBytes content, PageBytes out) {
    byte[] compressed = Zstd.compress(content.toArray(), LEVEL);
    var checksum = new CRC32();
    checksum.update(compressed);
    byte[] header =
        new ThriftStruct()
            .i32(1, kind)
            .i32(2, content.size())
            .i32(3, compressed.length)
            .i32(4, (int) checksum.getValue())
            .struct(kind == DATA_PAGE ? 5 : 7, detail)
            .toBytes();
    out.add(header);
    out.add(compressed);
    uncompressed += (long) header.length + content.size();
  }

  private ThriftStruct statistics() {
    var known = new ThriftStruct().i64(3, nulls);
    boolean whole = type.physical() == StoredType.INT32 || type.physical() == StoredType.INT64;
    return whole && nulls < rows ? known.binary(5, bound(greatest)).binary(6, bound(least)) : known;
  }

  private byte[] bound(long value) {
    var bytes = new PageBytes();
    bytes.add(value, type.width());
    return bytes.toArray();
  }
}
