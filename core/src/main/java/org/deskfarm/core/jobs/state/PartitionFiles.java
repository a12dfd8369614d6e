package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  static @Nullable String flaw(Collection<Winner> parts) {
    for (Winner part : parts) {
      List<WrittenFile> files = part.getOutput().getWrittenList();
      if (files.stream().anyMatch(file -> file.getChunks() < 1)
          || files.stream().mapToLong(WrittenFile::getChunks).sum()
              != part.getOutput().getChunksCount()) {
        return "a task's files don't account for its chunks";
      }
    }
    return null;
  }

  /** They are numbered in the order of their rows. One with no rows is kept only if all are so. */
  static Stream<NamedFile> of(SubmitJob stage, Collection<Winner> parts) {
    StageProgram program = stage.getProgram().getStage();
    List<TypedColumn> columns = StageOutputs.storedColumns(stage.getProgram());
    record Written(WrittenFile file, List<Chunk> chunks) {}
    List<Written> written = new ArrayList<>();
    for (Winner part : parts) {
      int next = 0;
      for (WrittenFile file : part.getOutput().getWrittenList()) {
        written.add(
            new Written(
                file, part.getOutput().getChunksList().subList(next, next + file.getChunks())));
        next += file.getChunks();
      }
    }
    List<Written> withRows =
        written.stream().filter(each -> each.file.getSummary().getRows() > 0).toList();
    List<Written> kept = withRows.isEmpty() ? written.stream().limit(1).toList() : withRows;
    ByteString schema =
        schema(
            withRows.isEmpty()
                ? columns
                : PartitionedOutput.inFiles(columns, program.getParquet()));
    List<TypedColumn> partitions =
        withRows.isEmpty() ? List.of() : PartitionedOutput.inFolders(columns, program.getParquet());
    return IntStream.range(0, kept.size())
        .mapToObj(
            number -> {
              Written each = kept.get(number);
              String name = OutputFiles.partName(number, written.size(), ".parquet");
              return NamedFile.newBuilder()
                  .setPath(each.file.getFolder() + name)
                  .setManifest(
                      manifest(each.file, each.chunks)
                          .setKey(stage.getKey())
                          .setColumns(schema)
                          .addAllPartitions(partitions))
                  .build();
            });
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
