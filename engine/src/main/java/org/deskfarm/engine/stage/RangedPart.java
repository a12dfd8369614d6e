package org.deskfarm.engine.stage;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/** A file of a published answer, with its ranges, by which later queries skip it. */
final class RangedPart implements BlockSink {
  private final CsvPart part;
  private final ColumnRanges ranges;
  private final int texts;
  private final int ranged;
  private @Nullable KeyIndex keys;
  private long rows;
  private long bytes;

  /**
   * @param texts how many of a block's columns, the first, are written
   */
  RangedPart(Workload workload, List<TypedColumn> columns, int texts) {
    this.texts = texts;
    part = new CsvPart(workload);
    ranges = new ColumnRanges(columns);
    ranged = ColumnRanges.placesIn(columns).size();
  }

  /** Before any rows: they come in the order of this key's hash, which follows their texts. */
  void clusterBy(int key) {
    keys = new KeyIndex(key);
    part.indexWith(keys);
  }

  /** Gives the first so many columns as text, the rest as they are, and then those with ranges. */
  static SqlFragment feeding(SqlFragment fragment, List<TypedColumn> columns, int texts) {
    return Fragments.asText(
        fragment,
        texts,
        Stream.concat(
                IntStream.range(texts, fragment.getColumnsCount()).boxed(),
                ColumnRanges.placesIn(columns).stream())
            .toList());
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    List<BlockColumn> all = block.columns();
    var written = new RowBlock(all.subList(0, texts));
    if (keys == null) {
      part.add(map, written);
    } else {
      part.add(written, all.get(texts).low, keys);
    }
    ranges.add(all.subList(all.size() - ranged, all.size()), 0, block.rows());
    rows += block.rows();
    bytes += all.stream().limit(texts).mapToLong(column -> column.textBytes + column.count).sum();
  }

  /** About how long it is so far. */
  long bytes() {
    return bytes;
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    TaskOutput.Builder output = part.finish();
    output
        .addWrittenBuilder()
        .setChunks(output.getChunksCount())
        .setSummary(FileSummary.newBuilder().setRows(rows).addAllRanges(ranges.packed()));
    if (keys != null) {
      output.getWrittenBuilder(0).getTableBuilder().setPart(keys.part());
    }
    return output;
  }
}
