package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.format.wire.WrittenFile;
import org.deskfarm.query.PartitionedOutput;
import org.jspecify.annotations.Nullable;

/** The files of a query's answer that is published as Parquet. */
final class PartitionFiles {
  private PartitionFiles() {}

  /** Why they can't be published, or null. */
  static @Nullable String flaw(SubmitJob stage, Collection<Winner> parts) {
    for (Winner part : parts) {
      List<WrittenFile> files = part.getOutput().getWrittenList();
      if (files.stream().anyMatch(file -> file.getChunks() < 1)
          || files.stream().mapToLong(WrittenFile::getChunks).sum()
              != part.getOutput().getChunksCount()) {
        return "a task's files don't account for its chunks";
      }
    }
    return LeftFiles.flaw(stage.getOutput(), of(stage, parts), "partition's file");
  }

  /** They are numbered in the order of their rows. One with no rows is kept only if all are so. */
  static List<NamedFile> of(SubmitJob stage, Collection<Winner> parts) {
    StageProgram program = stage.getProgram().getStage();
    List<TypedColumn> columns = StageOutputs.storedColumns(stage.getProgram());
    List<WrittenFile> written =
        parts.stream().flatMap(part -> part.getOutput().getWrittenList().stream()).toList();
    List<Chunk> chunks =
        parts.stream().flatMap(part -> part.getOutput().getChunksList().stream()).toList();
    boolean anyRows = written.stream().anyMatch(file -> file.getSummary().getRows() > 0);
    ByteString schema =
        schema(anyRows ? PartitionedOutput.inFiles(columns, program.getParquet()) : columns);
    List<NamedFile> files = new ArrayList<>();
    int next = 0;
    for (WrittenFile file : written) {
      List<Chunk> own = chunks.subList(next, next + file.getChunks());
      next += own.size();
      if (anyRows ? file.getSummary().getRows() > 0 : files.isEmpty()) {
        String name = LoggedJob.partName(files.size(), written.size(), ".parquet");
        files.add(
            NamedFile.newBuilder()
                .setPath(file.getFolder() + name)
                .setManifest(manifest(file, own).setKey(stage.getKey()).setColumns(schema))
                .build());
      }
    }
    return files;
  }

  private static Manifest.Builder manifest(WrittenFile file, List<Chunk> chunks) {
    return Manifest.newBuilder()
        .addAllChunks(chunks)
        .setSize(chunks.stream().mapToLong(Chunk::getLength).sum())
        .setTailOffset(Math.max(0, file.getTailOffset()))
        .setIndivisible(file.getTailOffset() <= 0)
        .setSummary(
            file.getSummary().toBuilder()
                .setVerdict(FileVerdict.getDefaultInstance())
                .setJudge(Judgements.VERSION));
  }

  /** Only what a footer can say. */
  private static ByteString schema(List<TypedColumn> columns) {
    var list = ColumnList.newBuilder().setParquet(true);
    columns.forEach(each -> list.addColumns(each.toBuilder().clearGuessed().clearOriginalType()));
    return list.build().toByteString();
  }
}
