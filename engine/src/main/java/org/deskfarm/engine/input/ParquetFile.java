package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/** An open Parquet file: its footer, and the library's readers of its columns. */
final class ParquetFile implements Closeable {
  static final int BATCH_ROWS = 4096;

  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final String path;
  private final FileBytes bytes;
  private final HardwoodContext context = HardwoodContext.create(1);
  private final ParquetFileReader reader;
  private final List<ColumnReaders> opened = new ArrayList<>();
  private @Nullable ColumnReaders everyColumn;

  /** Not the file's fault. The library wraps what its threads meet. */
  private volatile @Nullable TaskException readFailure;

  /** The file must start as Parquet does. */
  ParquetFile(String path, FileBytes bytes) {
    this.path = path;
    this.bytes = bytes;
    try {
      reader = call(() -> ParquetFileReader.open(new Input(), context));
    } catch (TaskException e) {
      context.close();
      throw e;
    }
  }

  List<RowGroup> rowGroups() {
    return reader.getFileMetaData().rowGroups();
  }

  List<String> names() {
    return fields().stream().map(SchemaNode::name).toList();
  }

  static long start(RowGroup group) {
    return group.columns().getFirst().chunkStartOffset();
  }

  static long length(RowGroup group) {
    return group.columns().stream().mapToLong(each -> each.metaData().totalCompressedSize()).sum();
  }

  /** The column at a place among the {@link #names}. Refuses one that has no plain values. */
  ColumnSchema column(int place) {
    SchemaNode field = fields().get(place);
    String name = BadRecordException.quote(field.name());
    if (!(field instanceof SchemaNode.PrimitiveNode leaf)
        || leaf.repetitionType() == RepetitionType.REPEATED) {
      throw refusal(
          "the column "
              + name
              + " is nested (a list, map or struct); flatten it, or name only the other columns");
    }
    for (RowGroup group : rowGroups()) {
      CompressionCodec codec = group.columns().get(leaf.columnIndex()).metaData().codec();
      if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
        throw refusal(
            "the column "
                + name
                + " is compressed with "
                + codec
                + "; use snappy, zstd, gzip or lz4");
      }
    }
    return reader.getFileSchema().getColumn(leaf.columnIndex());
  }

  /** Reads a column of the row groups whose middles lie in a range. */
  ColumnReader open(ColumnSchema column, long from, long to) {
    String name = column.name();
    List<ColumnSchema> leaves = reader.getFileSchema().getColumns();
    if (!name.contains(".")
        && leaves.stream().filter(leaf -> leaf.name().equals(name)).count() == 1) {
      return open(ColumnProjection.columns(name), from, to).getColumnReader(0);
    }
    // By name, the library would take the dot for a path, or find a struct's field of that name.
    if (everyColumn == null) {
      everyColumn = open(ColumnProjection.all(), from, to);
    }
    return everyColumn.getColumnReader(column.columnIndex());
  }

  /** Calls the library, whose failures mean that the file is malformed, unless a read failed. */
  <T> T call(Callable<T> library) {
    try {
      return library.call();
    } catch (Exception e) {
      TaskException known = readFailure;
      throw known != null
          ? known
          : new TaskException(
              Blame.INPUT,
              path + ": the Parquet file is cut short or damaged: " + e.getMessage(),
              e);
    }
  }

  TaskException refusal(String problem) {
    return new TaskException(Blame.INPUT, path + ": " + problem);
  }

  @Override
  public void close() throws IOException {
    try (context;
        reader) {
      opened.forEach(ColumnReaders::close);
    }
  }

  private ColumnReaders open(ColumnProjection columns, long from, long to) {
    opened.add(
        call(
            reader
                    .buildColumnReaders(columns)
                    .filter(RowGroupPredicate.byteRange(from, to))
                    .batchSize(BATCH_ROWS)
                ::build));
    return opened.getLast();
  }

  private List<SchemaNode> fields() {
    return reader.getFileSchema().getRootNode().children();
  }

  private final class Input implements InputFile {
    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (offset == 0 && length == MAGIC.length) {
        // Only the first split has these.
        return ByteBuffer.wrap(MAGIC.clone());
      } else if (offset < 0 || length < 0 || offset + length > bytes.size()) {
        throw new IOException("it points past its end");
      }
      try {
        return ByteBuffer.wrap(bytes.read(offset, length));
      } catch (IOException e) {
        readFailure = TaskException.of(e);
        throw e;
      } catch (TaskException e) {
        readFailure = e;
        throw e;
      }
    }

    @Override
    public long length() {
      return bytes.size();
    }

    @Override
    public String name() {
      return "";
    }

    @Override
    public void open() {}

    @Override
    public void close() {}
  }
}
