package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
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

  private static final String JOINT = "PAR1PAR1";
  private static final int SEARCH_BYTES = 1 << 20;

  private final String path;
  private final FileBytes bytes;
  private final HardwoodContext context = HardwoodContext.create(1);
  private final ParquetCodecs codecs = ParquetCodecs.installIn(context);
  private final ParquetFileReader reader;
  private final FrameTypes frameTypes;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  /** Not the file's fault. The library wraps what its threads meet. */
  private volatile @Nullable TaskException readFailure;

  /** The file must start as Parquet does. */
  ParquetFile(String path, FileBytes bytes) {
    this.path = path;
    this.bytes = bytes;
    try {
      reader = call(this::readFooter);
      opened.push(reader);
      frameTypes = call(() -> new FrameTypes(reader.getFileMetaData().keyValueMetadata()));
      if (call(this::holdsAnotherFile)) {
        throw refusal(
            "it is several Parquet files joined end to end; keep them as files in a folder");
      }
    } catch (TaskException e) {
      close();
      throw e;
    }
  }

  List<String> names() {
    return fields().stream().map(SchemaNode::name).toList();
  }

  /** The columns that come after the {@link #names}, and lie in no row group. */
  List<RangeIndex> indexes() {
    long rows = reader.getFileMetaData().numRows();
    return frameTypes.indexes().stream()
        .filter(index -> index.fits(rows) && !names().contains(index.name()))
        .toList();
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
    for (RowGroup group : rowGroups(0, Long.MAX_VALUE)) {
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
    ColumnSchema column = reader.getFileSchema().getColumn(leaf.columnIndex());
    String foreign = frameTypes.foreignType(column.name());
    if (foreign != null) {
      throw refusal(
          column,
          "has the type "
              + foreign
              + ", which jobs don't read; save it as text or as plain numbers");
    }
    if (reader.getFileMetaData().schema().stream()
            .filter(SchemaElement::isPrimitive)
            .toList()
            .get(leaf.columnIndex())
            .repetitionType()
        == null) {
      throw refusal(
          column,
          "doesn't say whether it may have nulls; with fastparquet, save it with has_nulls=True");
    }
    return column;
  }

  /** The row groups that have rows, and whose middles lie in a range. */
  List<RowGroup> rowGroups(long from, long to) {
    return reader.getFileMetaData().rowGroups().stream()
        .filter(group -> group.numRows() > 0)
        .filter(group -> middle(group) >= from && middle(group) < to)
        .toList();
  }

  boolean hasZone(ColumnSchema column) {
    return frameTypes.hasZone(column.name());
  }

  /** The zone of a column of instants. */
  ZoneId zone(ColumnSchema column) {
    try {
      return frameTypes.zone(column.name());
    } catch (DateTimeException e) {
      throw refusal(
          column,
          "has the time zone %s, which programs read in different ways; save it with a name from the zone database, such as America/Chicago, or with an offset"
              .formatted(e.getMessage()));
    }
  }

  ColumnReader open(ColumnSchema column, List<RowGroup> groups) {
    for (RowGroup group : groups) {
      ColumnChunk chunk = group.columns().get(column.columnIndex());
      String obstacle =
          call(
              new ParquetPages(new Input(), codecs, chunk, column.maxDefinitionLevel() > 0)
                  ::obstacle);
      if (obstacle != null) {
        throw refusal(column, obstacle + "; save the file again with pyarrow or DuckDB");
      }
    }
    return call(
        () -> {
          var alone =
              ParquetFileReader.open(new Input(ParquetColumnFooter.of(column, groups)), context);
          opened.push(alone);
          ColumnReader values = alone.buildColumnReader(0).batchSize(BATCH_ROWS).build();
          opened.push(values);
          return values;
        });
  }

  /** Has the columns that are opened from now on read the file's bytes afresh. */
  void forget() {
    bytes.forget();
  }

  /** Closes a reader before the file, to free its pages. */
  void release(ColumnReader values) {
    opened.remove(values);
    shut(values);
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
  public void close() {
    try (context) {
      opened.forEach(this::shut);
    }
  }

  private void shut(AutoCloseable part) {
    call(
        () -> {
          part.close();
          return part;
        });
  }

  private TaskException refusal(ColumnSchema column, String problem) {
    return refusal("the column " + BadRecordException.quote(column.name()) + " " + problem);
  }

  private ParquetFileReader readFooter() throws IOException {
    try {
      return ParquetFileReader.open(new Input(), context);
    } catch (OutOfMemoryError | StackOverflowError e) {
      // The library believes whatever length or depth the footer states.
      throw new IOException("its footer states an impossible size", e);
    }
  }

  /**
   * Of files that were joined end to end, the last one's footer would describe the first's rows.
   */
  private boolean holdsAnotherFile() throws IOException {
    long position =
        rowGroups(0, Long.MAX_VALUE).stream()
            .flatMap(group -> group.columns().stream())
            .mapToLong(chunk -> chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize())
            .max()
            .orElse(0);
    for (; position < bytes.size(); position += SEARCH_BYTES - JOINT.length()) {
      ByteBuffer some =
          new Input().readRange(position, (int) Math.min(SEARCH_BYTES, bytes.size() - position));
      if (ISO_8859_1.decode(some).toString().contains(JOINT)) {
        return true;
      }
    }
    return false;
  }

  private static long middle(RowGroup group) {
    return start(group) + length(group) / 2;
  }

  private List<SchemaNode> fields() {
    return reader.getFileSchema().getRootNode().children();
  }

  /** The file, and perhaps another footer after it. */
  private final class Input implements InputFile {
    private final byte[] footer;

    Input(byte... footer) {
      this.footer = footer;
    }

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (offset == 0 && length == MAGIC.length) {
        // Only the first split has these.
        return ByteBuffer.wrap(MAGIC.clone());
      } else if (offset >= bytes.size()) {
        return ByteBuffer.wrap(footer, (int) (offset - bytes.size()), length).slice();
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
      return bytes.size() + footer.length;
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
