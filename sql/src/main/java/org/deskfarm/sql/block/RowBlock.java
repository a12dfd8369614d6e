package org.deskfarm.sql.block;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.wire.SqlColumn;

/** Rows by column, as DuckDB takes and gives them. There is at least one column. */
public record RowBlock(List<BlockColumn> columns) {
  /** DuckDB's own vector size. */
  public static final int MOST_ROWS = 2048;

  /** A block of several rows is given no more than about so much in texts and lists. */
  public static final int USUAL_BYTES = 4 << 20;

  /** A packed run counts its bits in an int. */
  static final int MOST_BYTES = 250_000_000;

  /** With no rows yet. */
  public static RowBlock of(List<SqlColumn> columns) {
    return new RowBlock(columns.stream().map(each -> new BlockColumn(each.getType())).toList());
  }

  public int rows() {
    return columns.getFirst().count;
  }

  /** Adds the rows at these places of a block with the same types. */
  public void append(RowBlock source, int[] places) {
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).append(source.columns.get(column), places);
    }
  }

  public void clear() {
    columns.forEach(BlockColumn::clear);
  }

  /** About what its rows take in their arrays. */
  public long heapBytes() {
    return columns.stream().mapToLong(BlockColumn::heapBytes).sum();
  }

  /** What a {@code StageSize} counts. */
  public long unpackedBytes() {
    return columns.stream().mapToLong(BlockColumn::unpackedBytes).sum();
  }

  /**
   * The sum of the rows' hashes, so the sum over many blocks doesn't depend on how they were cut.
   */
  public long digest() {
    long[] hashes = new long[rows()];
    columns.forEach(each -> each.hashInto(hashes));
    return Arrays.stream(hashes).sum();
  }

  static IllegalArgumentException tooLarge() {
    return new IllegalArgumentException("A row of a query may hold 250 MB at most.");
  }
}
