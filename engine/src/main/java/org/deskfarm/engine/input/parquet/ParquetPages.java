package org.deskfarm.engine.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the pages of one column of one row group. The library decodes only those that are no
 * {@link PlainPage}.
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
  private byte[] content = {};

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

  /** Takes over the memory of the row group before. */
  ParquetPages after(@Nullable ParquetPages earlier) {
    content = earlier == null ? content : earlier.content;
    return this;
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
      if (current.header.crc() == null) {
        return false;
      }
      requireChecksum(current.header, read(current.body, current.header.compressedPageSize()));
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
    return encoding() == Encoding.PLAIN_DICTIONARY || encoding() == Encoding.RLE_DICTIONARY;
  }

  private Encoding encoding() {
    DataPageHeader first = header().dataPageHeader();
    return first != null ? first.encoding() : header().dataPageHeaderV2().encoding();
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
  @Nullable String obstacle() {
    DataPageHeader first = header().dataPageHeader();
    return first != null && optional && first.definitionLevelEncoding() != Encoding.RLE
        ? "marks its nulls in the old BIT_PACKED encoding"
        : null;
  }

  ParquetBatch decodeDictionary() throws IOException {
    if (dictionary == null) {
      throw new IOException("a column lacks its dictionary");
    }
    int values = dictionary.header.dictionaryPageHeader().numValues();
    int size = dictionary.header.uncompressedPageSize();
    if (values < 0 || values > size) {
      throw new IOException("a dictionary has more values than bytes");
    }
    var entries = new ParquetBatch(column.type(), values);
    var _ =
        new PlainPage(column, content(dictionary, new byte[0]), 0, size, null, null)
            .addTo(entries, values);
    return entries;
  }

  /** It holds until the next call. */
  PageValues decode(@Nullable ParquetBatch entries) throws IOException {
    Located page = requireNonNull(current);
    content = content(page, content);
    int size = page.header.uncompressedPageSize();
    DataPageHeaderV2 second = page.header.dataPageHeaderV2();
    int from = second != null ? second.repetitionLevelsByteLength() : optional ? Integer.BYTES : 0;
    int to =
        second != null ? levelBytes(page.header) : optional ? from + (int) Words.at(content, 0) : 0;
    if (from < 0 || to < from || to > size) {
      throw new IOException("a page's nulls run past its end");
    }
    // The second version may leave them out if there is no null.
    boolean marksNulls = optional && (to > from || second == null);
    HybridRuns nulls = marksNulls ? new HybridRuns(content, from, to, 1) : null;
    if (column.type() == PhysicalType.BOOLEAN
        || !(usesDictionary() || encoding() == Encoding.PLAIN)) {
      new PageLayout(content, to, size).require(column, encoding(), values(), nulls);
      return new LibraryPage(
          new PageDecoder(chunk, column, context.decompressorFactory())
              .decodePage(read(page.start, page.length()), null));
    }
    return new PlainPage(column, content, to, size, nulls, usesDictionary() ? entries : null);
  }

  void release() {
    content = new byte[0];
  }

  /** A page's bytes with a word to spare, checked and decompressed, in this array if they fit. */
  private byte[] content(Located page, byte[] spare) throws IOException {
    ByteBuffer stored = read(page.body, page.header.compressedPageSize());
    requireChecksum(page.header, stored.duplicate());
    int size = page.header.uncompressedPageSize();
    int levels = levelBytes(page.header);
    boolean packed =
        size > levels
            && isCompressed(page.header)
            && chunk.codec() != CompressionCodec.UNCOMPRESSED;
    int room = Math.addExact(size, Long.BYTES);
    // The next page is seldom of just the same size.
    byte[] bytes = spare.length < room ? new byte[room + Math.min(room / 32, 1 << 16)] : spare;
    stored.get(bytes, 0, packed ? levels : size);
    if (packed) {
      ((ParquetCodecs) context.decompressorFactory())
          .decompress(chunk.codec(), stored, bytes, levels, size - levels);
    }
    return bytes;
  }

  private static void requireChecksum(PageHeader page, ByteBuffer stored) throws IOException {
    if (page.crc() != null) {
      var checksum = new CRC32();
      checksum.update(stored);
      if ((int) checksum.getValue() != page.crc()) {
        throw new IOException("a page fails its checksum");
      }
    }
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
