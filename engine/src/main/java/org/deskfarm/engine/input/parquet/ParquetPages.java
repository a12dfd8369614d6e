package org.deskfarm.engine.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the pages of one column of one row group. The library decodes each, but for those
 * that it would misread, or spin on.
 */
final class ParquetPages {
  private static final int USUAL_HEADER_BYTES = 256;

  /** A page's header is at {@code start}, and its content at {@code body}. */
  private record Located(PageHeader header, long start, long body) {
    long end() {
      return body + header.compressedPageSize();
    }

    int length() {
      return Math.toIntExact(end() - start);
    }
  }

  private final InputFile file;
  private final HardwoodContextImpl context;
  private final ColumnSchema column;
  private final ColumnMetaData chunk;
  private final boolean optional;
  private final long end;
  private final int readAheadBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private @Nullable Located dictionary;
  private @Nullable Located current;
  private long valuesLeft;
  private boolean indexesSeen;

  /** Reads that part of the column at once, since a read may decode a whole stored chunk. */
  ParquetPages(
      InputFile file,
      HardwoodContext context,
      ColumnSchema column,
      RowGroup group,
      double readAhead)
      throws IOException {
    this.file = file;
    this.context = (HardwoodContextImpl) context;
    this.column = column;
    ColumnChunk place = group.columns().get(column.columnIndex());
    chunk = place.metaData();
    optional = column.maxDefinitionLevel() > 0;
    windowStart = place.chunkStartOffset();
    end = windowStart + chunk.totalCompressedSize();
    readAheadBytes = (int) (readAhead * chunk.totalCompressedSize());
    valuesLeft = chunk.numValues();
    if (column.maxRepetitionLevel() == 0 && valuesLeft != group.numRows()) {
      throw new IOException("a column has more or fewer values than its row group has rows");
    }
  }

  /** Moves to the next page that has values, or returns false. */
  boolean next() throws IOException {
    while (valuesLeft > 0) {
      Located page = locate(current == null ? windowStart : current.end());
      current = page;
      if (page.end() < page.body || page.end() > end) {
        throw new IOException("a page runs past the end of its column");
      } else if (page.header.dictionaryPageHeader() != null) {
        dictionary = page;
      } else if (values() < 0 || values() > valuesLeft) {
        throw new IOException("a column has more values than the footer says");
      } else if (values() > 0) {
        valuesLeft -= values();
        return true;
      }
    }
    return false;
  }

  /**
   * Reads the pages, and fails unless each matches its checksum.
   *
   * @return false at a page that has none
   */
  boolean verify() throws IOException {
    for (long position = windowStart; valuesLeft > 0; position = current.end()) {
      current = locate(position);
      Integer stated = current.header.crc();
      if (stated == null) {
        return false;
      }
      var checksum = new CRC32();
      checksum.update(read(current.body, current.header.compressedPageSize()));
      if ((int) checksum.getValue() != stated) {
        throw new IOException("a page fails its checksum");
      }
      valuesLeft -= values();
    }
    return true;
  }

  int values() {
    DataPageHeader first = header().dataPageHeader();
    DataPageHeaderV2 second = header().dataPageHeaderV2();
    return first != null ? first.numValues() : second != null ? second.numValues() : 0;
  }

  boolean usesDictionary() {
    DataPageHeader first = header().dataPageHeader();
    Encoding encoding = first != null ? first.encoding() : header().dataPageHeaderV2().encoding();
    return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
  }

  /** About what the page takes once it is decoded, with the dictionary. */
  long decodedBytes() {
    long own = usesDictionary() ? (long) values() * Long.BYTES : decodedBytes(header(), values());
    long shared =
        dictionary == null
            ? 0
            : decodedBytes(dictionary.header, dictionary.header.dictionaryPageHeader().numValues());
    return own + shared + (optional ? (long) values() * Integer.BYTES : 0);
  }

  private long decodedBytes(PageHeader page, long values) {
    return ParquetBatch.isBinary(column.type())
        ? values * ParquetBudget.ARRAY_BYTES + page.uncompressedPageSize()
        : values * Long.BYTES;
  }

  /** What it takes besides, while it is being decoded. */
  long passingBytes() {
    return (long) header().compressedPageSize() + header().uncompressedPageSize();
  }

  /** What the page has that can't be read, if anything. */
  @Nullable String obstacle() throws IOException {
    DataPageHeader first = header().dataPageHeader();
    if (first != null && optional && first.definitionLevelEncoding() != Encoding.RLE) {
      return "marks its nulls in the old BIT_PACKED encoding";
    } else if (!indexesSeen && usesDictionary()) {
      indexesSeen = true;
      if (indexBits(header()) >= Integer.SIZE) {
        return "numbers its categories in 32 bits, as fastparquet does from 32,767 on";
      }
    }
    return null;
  }

  Dictionary decodeDictionary() throws IOException {
    if (dictionary == null) {
      throw new IOException("a column lacks its dictionary");
    }
    return DictionaryParser.parse(
        read(dictionary.start, dictionary.length()), column, chunk, context);
  }

  Page decode(@Nullable Dictionary decoded) throws IOException {
    Located page = requireNonNull(current);
    return new PageDecoder(chunk, column, context.decompressorFactory())
        .decodePage(read(page.start, page.length()), decoded);
  }

  private PageHeader header() {
    return requireNonNull(current).header;
  }

  /** The window only moves on, and only for what fits it. */
  private ByteBuffer read(long position, int length) throws IOException {
    if (position < windowStart || length > readAheadBytes) {
      return file.readRange(position, length);
    } else if (position + length > windowStart + window.limit()) {
      window = file.readRange(position, (int) Math.min(readAheadBytes, end - position));
      windowStart = position;
    }
    return window.slice((int) (position - windowStart), length);
  }

  /** A header doesn't state its length, and may hold long statistics. */
  private Located locate(long position) throws IOException {
    for (long guess = USUAL_HEADER_BYTES; ; guess *= 16) {
      int length = (int) Math.min(guess, end - position);
      var reader = new ThriftCompactReader(read(position, length));
      try {
        PageHeader header = PageHeaderReader.read(reader);
        return new Located(header, position, position + reader.getBytesRead());
      } catch (EOFException e) {
        if (length < guess) {
          throw new IOException("a column ends before its values do", e);
        }
      }
    }
  }

  private int indexBits(PageHeader page) throws IOException {
    ByteBuffer values = packedPart(page);
    int size = page.uncompressedPageSize() - levelBytes(page);
    if (size == 0) {
      return 0;
    } else if (isCompressed(page)) {
      var decompressor = context.decompressorFactory().getDecompressor(chunk.codec());
      values = ByteBuffer.wrap(decompressor.decompress(values, size), 0, size);
    }
    if (optional && page.dataPageHeader() != null) {
      int levels = values.order(ByteOrder.LITTLE_ENDIAN).getInt();
      values.position(values.position() + levels);
    }
    return values.hasRemaining() ? values.get() & 0xff : 0;
  }

  /** The part of a page that its codec covers. */
  private ByteBuffer packedPart(PageHeader page) throws IOException {
    return read(
        requireNonNull(current).body + levelBytes(page),
        page.compressedPageSize() - levelBytes(page));
  }

  private static int levelBytes(PageHeader page) {
    DataPageHeaderV2 header = page.dataPageHeaderV2();
    return header == null
        ? 0
        : header.definitionLevelsByteLength() + header.repetitionLevelsByteLength();
  }

  private static boolean isCompressed(PageHeader page) {
    return page.dataPageHeaderV2() == null || page.dataPageHeaderV2().isCompressed();
  }
}
