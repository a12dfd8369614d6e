package org.deskfarm.engine.output.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.sql.block.RowBlock;

/** Makes one Parquet file of flat rows. It holds one row group at a time, compressed. */
public final class ParquetWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final int MOST_GROUP_ROWS = 1 << 20;
  private static final int LEAST_PAGE_BYTES = 1 << 10;
  private static final int MOST_PAGE_BYTES = 1 << 19;

  /** Takes the file's bytes, in order. */
  public interface Runs {
    /** A whole row group, the first of them with the file's start; or else the footer. */
    void accept(byte[] bytes, int length, boolean footer) throws IOException;
  }

  private final List<StoredType> types;
  private final int groupBytes;
  private final Runs out;
  private final List<ThriftStruct> groups = new ArrayList<>();
  private List<ColumnPages> open = List.of();
  private long offset;
  private long rows;
  private int groupRows;

  /** It needs a few times {@code groupBytes} of memory. */
  public ParquetWriter(List<TypedColumn> columns, int groupBytes, Runs out) {
    types = columns.stream().map(StoredType::new).toList();
    this.groupBytes = groupBytes;
    this.out = out;
  }

  /** Adds some rows of a block, whose first columns are the file's. */
  public void add(RowBlock block, int from, int to) throws IOException {
    if (groupRows == 0) {
      int pageBytes = Math.clamp(groupBytes / types.size() / 2, LEAST_PAGE_BYTES, MOST_PAGE_BYTES);
      open = types.stream().map(type -> new ColumnPages(type, pageBytes)).toList();
    }
    long bytes = 0;
    for (int place = 0; place < open.size(); place++) {
      open.get(place).add(block.columns().get(place), from, to);
      bytes += open.get(place).bytes();
    }
    groupRows += to - from;
    if (bytes >= groupBytes || groupRows >= MOST_GROUP_ROWS) {
      endGroup();
    }
  }

  /** Gives how many rows it has. */
  public long finish() throws IOException {
    if (groupRows > 0) {
      endGroup();
    }
    List<ThriftStruct> schema = new ArrayList<>();
    schema.add(new ThriftStruct().binary(4, "schema".getBytes(UTF_8)).i32(5, types.size()));
    types.forEach(type -> schema.add(type.schemaElement()));
    var orderOfType = new ThriftStruct().struct(1, new ThriftStruct());
    byte[] metadata =
        new ThriftStruct()
            .i32(1, 1)
            .structs(2, schema)
            .i64(3, rows)
            .structs(4, groups)
            .binary(6, "deskfarm version 1".getBytes(UTF_8))
            .structs(7, Collections.nCopies(types.size(), orderOfType))
            .toBytes();
    PageBytes footer = newRun();
    footer.add(metadata);
    footer.add(metadata.length, Integer.BYTES);
    footer.add(MAGIC);
    out.accept(footer.array(), footer.size(), true);
    return rows;
  }

  private void endGroup() throws IOException {
    PageBytes run = newRun();
    List<ThriftStruct> chunks = new ArrayList<>();
    long uncompressed = 0;
    for (ColumnPages column : open) {
      chunks.add(column.finish(run, offset));
      uncompressed += column.uncompressedBytes();
    }
    groups.add(new ThriftStruct().structs(1, chunks).i64(2, uncompressed).i64(3, groupRows));
    open = List.of();
    rows += groupRows;
    groupRows = 0;
    offset += run.size();
    out.accept(run.array(), run.size(), false);
  }

  private PageBytes newRun() {
    var run = new PageBytes();
    if (offset == 0) {
      run.add(MAGIC);
    }
    return run;
  }
}
