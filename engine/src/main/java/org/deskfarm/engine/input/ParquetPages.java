package org.deskfarm.engine.input;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.Encoding;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Looks through a column chunk's pages for those that the library would misread, or spin on. */
final class ParquetPages {
  private static final int USUAL_HEADER_BYTES = 256;

  private final InputFile file;
  private final ParquetCodecs codecs;
  private final ColumnChunk chunk;
  private final boolean optional;
  private final long end;
  private long position;

  ParquetPages(InputFile file, ParquetCodecs codecs, ColumnChunk chunk, boolean optional) {
    this.file = file;
    this.codecs = codecs;
    this.chunk = chunk;
    this.optional = optional;
    position = chunk.chunkStartOffset();
    end = position + chunk.metaData().totalCompressedSize();
  }

  /**
   * What the pages have that can't be read, if anything.
   *
   * @throws IOException if they don't fit their chunk
   */
  @Nullable String obstacle() throws IOException {
    boolean indexesSeen = false;
    long values = 0;
    while (values < chunk.metaData().numValues()) {
      PageHeader page = nextHeader();
      if (page.compressedPageSize() < 0 || page.compressedPageSize() > end - position) {
        throw new IOException("a page runs past the end of its column");
      }
      DataPageHeader first = page.dataPageHeader();
      DataPageHeaderV2 second = page.dataPageHeaderV2();
      if (first != null && optional && first.definitionLevelEncoding() != Encoding.RLE) {
        return "marks its nulls in the old BIT_PACKED encoding";
      }
      Encoding encoding =
          first != null ? first.encoding() : second != null ? second.encoding() : null;
      if (!indexesSeen
          && (encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY)) {
        indexesSeen = true;
        if (indexBits(page) >= Integer.SIZE) {
          return "numbers its categories in 32 bits, as fastparquet does from 32,767 on";
        }
      }
      values += first != null ? first.numValues() : second != null ? second.numValues() : 0;
      position += page.compressedPageSize();
    }
    if (values != chunk.metaData().numValues()) {
      throw new IOException("a column has more values than the footer says");
    }
    return null;
  }

  /** A header doesn't state its length, and may hold long statistics. */
  private PageHeader nextHeader() throws IOException {
    for (long window = USUAL_HEADER_BYTES; ; window *= 16) {
      int length = (int) Math.min(window, end - position);
      var reader = new ThriftCompactReader(file.readRange(position, length));
      try {
        PageHeader header = PageHeaderReader.read(reader);
        position += reader.getBytesRead();
        return header;
      } catch (EOFException e) {
        if (length < window) {
          throw new IOException("a column ends before its values do", e);
        }
      }
    }
  }

  private int indexBits(PageHeader page) throws IOException {
    ByteBuffer values = values(page);
    int size = page.uncompressedPageSize() - levelBytes(page);
    if (size == 0) {
      return 0;
    } else if (isCompressed(page)) {
      var decompressor = codecs.getDecompressor(chunk.metaData().codec());
      values = ByteBuffer.wrap(decompressor.decompress(values, size), 0, size);
    }
    if (optional && page.dataPageHeader() != null) {
      int levels = values.order(ByteOrder.LITTLE_ENDIAN).getInt();
      values.position(values.position() + levels);
    }
    return values.hasRemaining() ? values.get() & 0xff : 0;
  }

  /** The part of a page that its codec covers. */
  private ByteBuffer values(PageHeader page) throws IOException {
    return file.readRange(
        position + levelBytes(page), page.compressedPageSize() - levelBytes(page));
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
