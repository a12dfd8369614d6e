package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedOutputStream;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * A footer that describes one column of some row groups, and nothing else. The library finds
 * columns by name, and looks into row groups and columns that it wasn't asked for, so it gets each
 * column as a file of its own. The numbers are those of parquet.thrift, in Thrift's compact form.
 */
@SuppressWarnings(
    "EnumOrdinal") // The library lists types and codecs in the order of the format's numbers.
final class ParquetColumnFooter {
  private static final String NAME = "values";
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream out = CodedOutputStream.newInstance(bytes);

  private ParquetColumnFooter() {}

  /** With its length and the closing signature. */
  static byte[] of(ColumnSchema column, List<RowGroup> groups) throws IOException {
    return new ParquetColumnFooter().file(column, groups);
  }

  private byte[] file(ColumnSchema column, List<RowGroup> groups) throws IOException {
    number(1, I32, 1); // version
    list(2, STRUCT, 2); // schema
    text(4, "root");
    number(5, I32, 1); // num_children
    end();
    number(1, I32, column.type().ordinal());
    Integer length = column.typeLength();
    if (length != null) {
      number(2, I32, length);
    }
    number(3, I32, column.maxDefinitionLevel()); // required or optional
    text(4, NAME);
    end();
    number(3, I64, groups.stream().mapToLong(RowGroup::numRows).sum());
    list(4, STRUCT, groups.size());
    for (RowGroup group : groups) {
      ColumnMetaData chunk = group.columns().get(column.columnIndex()).metaData();
      list(1, STRUCT, 1); // columns
      number(2, I64, 0); // file_offset
      field(3, STRUCT);
      chunk(chunk);
      end();
      number(2, I64, chunk.totalUncompressedSize());
      number(3, I64, group.numRows());
      end();
    }
    end();
    out.flush();
    out.writeFixed32NoTag(bytes.size());
    out.writeRawBytes("PAR1".getBytes(US_ASCII));
    out.flush();
    return bytes.toByteArray();
  }

  private void chunk(ColumnMetaData chunk) throws IOException {
    number(1, I32, chunk.type().ordinal());
    list(2, I32, 0); // encodings
    list(3, BINARY, 1); // path_in_schema
    out.writeStringNoTag(NAME);
    number(4, I32, chunk.codec().ordinal());
    number(5, I64, chunk.numValues());
    number(6, I64, chunk.totalUncompressedSize());
    number(7, I64, chunk.totalCompressedSize());
    number(9, I64, chunk.dataPageOffset());
    Long dictionary = chunk.dictionaryPageOffset();
    if (dictionary != null) {
      number(11, I64, dictionary);
    }
    end();
  }

  private void number(int id, int type, long value) throws IOException {
    field(id, type);
    out.writeSInt64NoTag(value);
  }

  private void text(int id, String value) throws IOException {
    field(id, BINARY);
    out.writeStringNoTag(value);
  }

  private void list(int id, int elementType, int size) throws IOException {
    field(id, LIST);
    out.writeRawByte(0xf0 | elementType);
    out.writeUInt32NoTag(size);
  }

  private void field(int id, int type) throws IOException {
    out.writeRawByte(type);
    out.writeSInt32NoTag(id);
  }

  private void end() throws IOException {
    out.writeRawByte(0);
  }
}
