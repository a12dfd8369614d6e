package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.text.JoinedFile;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.OutputLines;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.query.StoredColumns;

/** The files that a stage's winners make. */
final class StageOutputs {
  /** A chunk counts as so much more, since an output in very many is dear for one task to fetch. */
  private static final long CHUNK_BYTES = 4_000;

  private StageOutputs() {}

  /** One file of all their blocks, in the order of the parts. */
  static FileList blocks(Collection<Winner> parts, ByteString key) {
    Manifest.Builder file = JoinedFile.of(parts.stream().map(Winner::getOutput).toList());
    // A block needs no header, and none runs on into another chunk.
    return FileList.nameless(
        "an earlier stage's rows", file.setKey(key).clearJoined().clearIndivisible().build());
  }

  static StageSize size(Collection<Winner> parts) {
    return StageSize.newBuilder()
        .setRows(parts.stream().mapToLong(part -> part.getOutput().getOutputRecords()).sum())
        .setBytes(
            parts.stream()
                .mapToLong(
                    part ->
                        part.getOutput().getUnpackedBytes()
                            + CHUNK_BYTES * part.getOutput().getChunksCount())
                .sum())
        .build();
  }

  /** Gives a published part its schema, so that no reader has to find or guess one. */
  static void addSchema(Manifest.Builder part, Program stage, List<Winner> writers) {
    FileSummary.Builder summary =
        declare(part, storedColumns(stage)).getSummaryBuilder().setRows(size(writers).getRows());
    if (writers.size() == 1 && writers.getFirst().getOutput().getWrittenCount() == 1) {
      summary.addAllRanges(
          writers.getFirst().getOutput().getWritten(0).getSummary().getRangesList());
    }
  }

  static List<TypedColumn> storedColumns(Program stage) {
    SqlProgram program = stage.getStage().getSql();
    return StoredColumns.of(
        stage.getFunctionColumnsCount() > 0
            ? stage.getFunctionColumnsList()
            : (program.hasReduce() ? program.getReduce() : program.getMaps(0)).getColumnsList());
  }

  /** For a file of rows that a query has spelled. */
  static Manifest.Builder declare(Manifest.Builder file, List<TypedColumn> columns) {
    return file.setColumns(ColumnList.newBuilder().addAllColumns(columns).build().toByteString())
        .setReading(
            TextOptions.newBuilder()
                .addAllColumns(columns.stream().map(TypedColumn::getName).toList())
                .addAllTypes(columns)
                .setDelimiter(",")
                .setQuoting(Quoting.DOUBLED)
                .setOutput(OutputLines.newBuilder().setDelimiters(",").setFromQuery(true)));
  }
}
