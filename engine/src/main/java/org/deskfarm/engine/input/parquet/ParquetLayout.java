package org.deskfarm.engine.input.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.format.text.FileKind;

/** Where a put cuts a Parquet file, so that a map finds whole row groups in its own chunks. */
public final class ParquetLayout {
  private ParquetLayout() {}

  public static boolean isParquet(FileBytes file) throws IOException {
    byte[] start = file.read(0, (int) Math.min(file.size(), FileKind.SIGNATURE_BYTES));
    return FileKind.of(start, start.length) == FileKind.PARQUET;
  }

  /**
   * The starts of runs of row groups, each of one group or of no more than a chunk, and then that
   * of the footer and indexes. Empty unless it is sound Parquet with more than one such run.
   */
  public static List<Long> cuts(FileBytes bytes, int chunkSize) throws IOException {
    long size = bytes.size();
    if (size <= chunkSize || !isParquet(bytes)) {
      return List.of();
    }
    try (var parquet = new ParquetFile("", bytes)) {
      List<RowGroup> groups = parquet.rowGroups(0, Long.MAX_VALUE);
      List<Long> cuts = parquet.call(() -> cuts(groups, chunkSize));
      return cuts.size() > 2 && cuts.getLast() < size ? cuts : List.of();
    } catch (TaskException malformed) {
      // A put stores any bytes. The job that reads them says what is wrong.
      return List.of();
    }
  }

  private static List<Long> cuts(List<RowGroup> groups, int chunkSize) {
    List<Long> cuts = new ArrayList<>(List.of(0L));
    long end = 0;
    long firstIndex = Long.MAX_VALUE;
    for (RowGroup group : groups) {
      long start = ParquetFile.start(group);
      long groupEnd = start;
      for (ColumnChunk column : group.columns()) {
        if (column.chunkStartOffset() < Math.max(start, end)) {
          return List.of();
        }
        groupEnd =
            Math.max(groupEnd, column.chunkStartOffset() + column.metaData().totalCompressedSize());
        firstIndex = Math.min(firstIndex, firstIndex(column));
      }
      if (end > 0 && groupEnd - cuts.getLast() > chunkSize) {
        cuts.add(start);
      }
      end = groupEnd;
    }
    cuts.add(end);
    return firstIndex < end ? List.of() : cuts;
  }

  private static long firstIndex(ColumnChunk column) {
    return Stream.of(column.offsetIndexOffset(), column.columnIndexOffset())
        .mapToLong(offset -> offset == null ? Long.MAX_VALUE : offset)
        .min()
        .orElseThrow();
  }
}
