package org.deskfarm.engine.input.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnOrder;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/** An open Parquet file: its footer, and the pages of its columns. */
public final class ParquetFile implements Closeable {

  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private static final String JOINT = "PAR1PAR1";
  private static final int SEARCH_BYTES = 1 << 20;
  private static final int VERIFIED_BYTES = 4 << 20;

  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  /** In UTC. Java's older zones all start in 1900. */
  private static final long FIRST_DAY_OF_ZONES = LocalDate.of(1899, 12, 31).toEpochDay();

  /**
   * It would tell users which instructions it uses. Held, since an unused logger forgets its level.
   */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private final String path;
  private final FileBytes bytes;
  private final HardwoodContext context = HardwoodContext.create(1);

  private final ParquetFileReader reader;
  private final FrameTypes frameTypes;
  private final List<SchemaElement> leaves;
  private final List<RowGroup> groups;

  /** Of each of the groups. A sum over its columns, and a file may have very many. */
  private final IdentityHashMap<RowGroup, Long> lengths = new IdentityHashMap<>();

  /** Not the file's fault. The library wraps what it meets. */
  private @Nullable TaskException readFailure;

  /** The file must start as Parquet does. */
  public ParquetFile(String path, FileBytes bytes) {
    this(path, bytes, null);
  }

  /**
   * Takes the footer from an earlier one of the same file. A large file's costs more than a split.
   */
  public ParquetFile(String path, FileBytes bytes, @Nullable ParquetFile earlier) {
    this.path = path;
    this.bytes = bytes;
    ParquetCodecs.installIn(context);
    try {
      ParquetFileReader known =
          earlier != null && bytes.isSameFile(earlier.bytes) ? earlier.reader : null;
      reader = known != null ? known : call(this::readFooter);
      leaves =
          reader.getFileMetaData().schema().stream().filter(SchemaElement::isPrimitive).toList();
      groups =
          reader.getFileMetaData().rowGroups().stream()
              .filter(group -> group.numRows() > 0)
              .toList();
      frameTypes = call(() -> new FrameTypes(reader.getFileMetaData().keyValueMetadata()));
      if (known == null && names().contains(null)) {
        throw refusal("the Parquet file is damaged: a column has no name");
      } else if (known == null && call(this::hidesRows)) {
        throw refusal("the Parquet file is damaged: its footer leaves out some of its rows");
      } else if (known == null && call(this::holdsAnotherFile)) {
        throw refusal(
            "it is several Parquet files joined end to end; keep them as files in a folder");
      }
    } catch (TaskException e) {
      close();
      throw e;
    }
  }

  public List<String> names() {
    return fields().stream().map(SchemaNode::name).toList();
  }

  /** The columns that come after the {@link #names}, and lie in no row group. */
  public List<RangeIndex> indexes() {
    long rows = reader.getFileMetaData().numRows();
    return frameTypes.indexes().stream()
        .filter(index -> index.fits(rows) && !names().contains(index.name()))
        .toList();
  }

  static long start(RowGroup group) {
    return group.columns().getFirst().chunkStartOffset();
  }

  public long length(RowGroup group) {
    return lengths.computeIfAbsent(
        group,
        _ ->
            group.columns().stream()
                .mapToLong(each -> each.metaData().totalCompressedSize())
                .sum());
  }

  /** The column at a place among the {@link #names}. Refuses one that has no plain values. */
  public ColumnSchema column(int place) {
    SchemaNode field = fields().get(place);
    String name = BadRecordException.quote(field.name());
    if (!(field instanceof SchemaNode.PrimitiveNode leaf)
        || leaf.repetitionType() == RepetitionType.REPEATED) {
      throw refusal(
          "the column "
              + name
              + " is nested (a list, map or struct); flatten it, or name only the other columns");
    }
    for (RowGroup group : groups) {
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
    if (!isStoredRightly(column)) {
      throw refusal(
          column,
          "stores the type %s as %s, which Parquet doesn't allow; save it again"
              .formatted(column.logicalType(), column.type()));
    }
    if (leaves.get(leaf.columnIndex()).repetitionType() == null) {
      throw refusal(
          column,
          "doesn't say whether it may have nulls; with fastparquet, save it with has_nulls=True");
    }
    return column;
  }

  private static boolean isStoredRightly(ColumnSchema column) {
    PhysicalType type = column.type();
    return switch (column.logicalType()) {
      case LogicalType.DateType _ -> type == PhysicalType.INT32;
      case LogicalType.TimestampType _ -> type == PhysicalType.INT64;
      case LogicalType.TimeType _, LogicalType.IntType _ ->
          type == PhysicalType.INT32 || type == PhysicalType.INT64;
      case LogicalType.UuidType _,
          LogicalType.Float16Type _,
          LogicalType.StringType _,
          LogicalType.EnumType _,
          LogicalType.JsonType _ ->
          ParquetBatch.isBinary(type);
      case null, default -> true;
    };
  }

  /** The row groups that have rows, and whose middles lie in a range. */
  public List<RowGroup> rowGroups(long from, long to) {
    return groups.stream().filter(group -> middle(group) >= from && middle(group) < to).toList();
  }

  /**
   * Whether a column's least and greatest values mean what they say. The format defines the older
   * pair of fields, but the newer only in an order that the footer declares.
   */
  public boolean ordersByValue(ColumnSchema column) {
    int leaf = column.columnIndex();
    List<ColumnOrder> orders = reader.getFileMetaData().columnOrders();
    return !frameTypes.isCategorical(column.name())
        && ((leaf < orders.size() && orders.get(leaf) == ColumnOrder.TYPE_DEFINED_ORDER)
            || groups.stream()
                .map(group -> group.columns().get(leaf).metaData().statistics())
                .allMatch(known -> known == null || known.isMinMaxDeprecated()));
  }

  /** The epoch day before which a column's values are in another calendar than ours, if any are. */
  public OptionalLong firstSureDay(ColumnSchema column) {
    boolean int96 = column.type() == PhysicalType.INT96;
    if (!frameTypes.hasOlderCalendar(int96)) {
      return OptionalLong.empty();
    } else if (column.logicalType() instanceof LogicalType.DateType) {
      return OptionalLong.of(FIRST_GREGORIAN_DAY);
    }
    return int96 || column.logicalType() instanceof LogicalType.TimestampType
        ? OptionalLong.of(FIRST_DAY_OF_ZONES)
        : OptionalLong.empty();
  }

  public boolean hasZone(ColumnSchema column) {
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

  ParquetPages pages(ColumnSchema column, RowGroup group, ParquetBudget budget) throws IOException {
    return new ParquetPages(new Input(), context, column, group, budget.readAhead(length(group)));
  }

  /** Fails if a page is damaged. Without checksums that can't be told, and it reads no further. */
  public void verifyPages() {
    for (RowGroup group : groups) {
      for (int leaf = 0; leaf < leaves.size(); leaf++) {
        ColumnSchema column = reader.getFileSchema().getColumn(leaf);
        double readAhead =
            Math.min(
                1,
                (double) VERIFIED_BYTES
                    / group.columns().get(leaf).metaData().totalCompressedSize());
        if (!call(
            () -> new ParquetPages(new Input(), context, column, group, readAhead).verify())) {
          return;
        }
      }
    }
  }

  /** Has the columns that are opened from now on read the file's bytes afresh. */
  public void forget() {
    bytes.forget();
  }

  /** Calls the library, whose failures mean that the file is malformed, unless a read failed. */
  public <T> T call(Callable<T> library) {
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

  public TaskException refusal(String problem) {
    return new TaskException(Blame.INPUT, path + ": " + problem);
  }

  @Override
  public void close() {
    forget();
    context.close();
  }

  TaskException refusal(ColumnSchema column, String problem) {
    return refusal("the column " + BadRecordException.quote(column.name()) + " " + problem);
  }

  private ParquetFileReader readFooter() throws IOException {
    try {
      return ParquetFileReader.open(new Input(), context);
    } catch (OutOfMemoryError | StackOverflowError e) {
      // The library believes whatever length or depth the footer states.
      throw new IOException(
          "its footer states a size that is impossible, or else needs more --memory", e);
    }
  }

  /**
   * The library takes a footer that breaks off for a whole one, and no split reads a row group that
   * is said to lie outside the file. Some writers state no total.
   */
  private boolean hidesRows() throws IOException {
    if (reader.getFileMetaData().rowGroups().isEmpty()) {
      long lengthAt = bytes.size() - MAGIC.length - Integer.BYTES;
      int footer =
          new Input().readRange(lengthAt, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
      return lengthAt - footer > MAGIC.length;
    }
    List<RowGroup> inside = rowGroups(0, bytes.size());
    return inside.size() < groups.size()
        || inside.stream().mapToLong(RowGroup::numRows).sum() < reader.getFileMetaData().numRows();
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
      byte[] some =
          new Input().read(position, (int) Math.min(SEARCH_BYTES, bytes.size() - position));
      if (new String(some, ISO_8859_1).contains(JOINT)) {
        return true;
      }
    }
    return false;
  }

  public long middle(RowGroup group) {
    return start(group) + length(group) / 2;
  }

  private List<SchemaNode> fields() {
    return reader.getFileSchema().getRootNode().children();
  }

  private final class Input implements InputFile {
    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      return ByteBuffer.wrap(read(offset, length));
    }

    byte[] read(long offset, int length) throws IOException {
      if (offset == 0 && length == MAGIC.length) {
        // Only the first split has these.
        return MAGIC.clone();

      } else if (offset < 0 || length < 0 || offset + length > bytes.size()) {
        throw new IOException("it points past its end");
      }
      try {
        return bytes.read(offset, length);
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
