package org.deskfarm.engine.stage;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.schema.FolderTexts;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.wire.ParquetOutput;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.PartitionedOutput;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * A task's share of an answer that is published as Parquet. Its rows come partition by partition.
 */
final class ParquetSink implements BlockSink {
  private static final long FILE_BYTES = 512_000_000;
  private static final int LONGEST_FOLDERS = 1_000;

  private final Workload workload;
  private final List<TypedColumn> columns;
  private final List<TypedColumn> inFiles;
  private final List<TypedColumn> inFolders;
  private final TaskOutput.Builder output = TaskOutput.newBuilder();
  private @Nullable ParquetPart part;
  private String folder = "";

  /** Takes the blocks of {@link PartitionedOutput#feeding}. */
  ParquetSink(Workload workload, List<TypedColumn> columns, ParquetOutput parquet) {
    this.workload = workload;
    this.columns = columns;
    inFiles = PartitionedOutput.inFiles(columns, parquet);
    inFolders = PartitionedOutput.inFolders(columns, parquet);
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    List<BlockColumn> values = block.columns().subList(inFiles.size(), block.columns().size());
    for (int from = 0, to = 1; from < block.rows(); from = to++) {
      while (to < block.rows() && agree(values, from, to)) {
        to++;
      }
      String next = folderOf(values, from);
      if (part != null && (!next.equals(folder) || part.bytes() >= FILE_BYTES)) {
        part.finish();
        part = null;
      }
      if (part == null) {
        folder = next;
        part = new ParquetPart(workload, inFiles, folder, output);
      }
      part.add(block, from, to);
    }
  }

  /** With no rows it writes a file of all the columns, in case no other task has any either. */
  @Override
  public TaskOutput.Builder finish() throws IOException {
    (part != null ? part : new ParquetPart(workload, columns, "", output)).finish();
    return output;
  }

  private static boolean agree(List<BlockColumn> texts, int one, int other) {
    for (BlockColumn each : texts) {
      int from = (int) each.high[one];
      int otherFrom = (int) each.high[other];
      if (each.nulls[one] != each.nulls[other]
          || !Arrays.equals(
              each.text,
              from,
              from + (int) each.low[one],
              each.text,
              otherFrom,
              otherFrom + (int) each.low[other])) {
        return false;
      }
    }
    return true;
  }

  private String folderOf(List<BlockColumn> texts, int row) {
    var path = new StringBuilder();
    for (int level = 0; level < texts.size(); level++) {
      BlockColumn value = texts.get(level);
      String text = value.nulls[row] == 0 ? value.text(row) : null;
      TypedColumn column = inFolders.get(level);
      if (!FolderTexts.fits(text, column)) {
        throw new TaskException(
            TaskFailure.Blame.INPUT,
            "A folder can't be named by the value %s of %s. Cast the column to text."
                .formatted(text, column.getName()));
      }
      path.append(FolderValue.folderFor(column.getName(), text)).append('/');
    }
    if (path.length() > LONGEST_FOLDERS) {
      throw new TaskException(
          TaskFailure.Blame.INPUT,
          "A partition's values are too long for a path. Partition by columns with shorter ones.");
    }
    return path.toString();
  }
}
