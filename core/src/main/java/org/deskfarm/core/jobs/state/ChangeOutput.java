package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.TableCommits;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.format.wire.WrittenFile;
import org.jspecify.annotations.Nullable;

/** What the last stage of a query has written, if the query changes a declared table. */
final class ChangeOutput {
  private final LoggedJob stage;
  private final TableChange change;
  private final TableCommits tables;

  private ChangeOutput(LoggedJob stage, TableCommits tables) {
    this.stage = stage;
    this.tables = tables;
    TableChange ordered = stage.spec.getProgram().getStage().getChange();
    change =
        stage.spec.hasLoads()
            ? ordered.toBuilder().setLoads(stage.spec.getLoads()).build()
            : ordered;
  }

  /** Null for any other job. */
  static @Nullable ChangeOutput of(LoggedJob job, JobStorage storage) {
    return job.spec.getProgram().getStage().hasChange()
        ? new ChangeOutput(job, storage.tables())
        : null;
  }

  static void countRows(LoggedJob stage, QueryStatus.Builder query) {
    TableChange change = stage.spec.getProgram().getStage().getChange();
    if (ChangeColumns.erases(change)) {
      query.setChangedRows(sum(stage, TaskOutput::getBarredRows));
    } else if (!change.hasCompactedTo()) {
      query
          .setChangedRows(sum(stage, TaskOutput::getChangedRows))
          .setBarredRows(sum(stage, TaskOutput::getBarredRows));
    }
  }

  private static long sum(LoggedJob stage, ToLongFunction<TaskOutput> figure) {
    return stage.winners.parts().stream().map(Winner::getOutput).mapToLong(figure).sum();
  }

  /** Why it can't commit, or null. Its reservation keeps out all but a move or a removal. */
  @Nullable String flaw() {
    String table = stage.spec.getOutput();
    if (!tables.stands(table, change)) {
      return table + " was moved or removed while the statement ran";
    }
    boolean described =
        stage.winners.parts().stream()
            .map(Winner::getOutput)
            .allMatch(ChangeOutput::describesItsChunks);
    return described ? null : "a task's files don't account for its chunks";
  }

  private static boolean describesItsChunks(TaskOutput output) {
    return output.getWrittenList().stream().allMatch(ChangeOutput::isWhole)
        && output.getWrittenList().stream().mapToLong(WrittenFile::getChunks).sum()
            == output.getChunksCount();
  }

  private static boolean isWhole(WrittenFile file) {
    TablePart part = file.getTable().getPart();
    PartVectors vectors = file.getTable().getVectors();
    return switch (file.getTable().getKindCase()) {
      case PART, ERASED_KEYS ->
          file.getChunks() > 0
              && (!part.hasKey() || part.getFirstHashesCount() == file.getChunks());
      case VECTORS ->
          file.getChunks() == 1
              && vectors.getDeadCount() == vectors.getPartsCount()
              && vectors.getDigestsCount() == vectors.getPartsCount();
      default -> false;
    };
  }

  /** If no row has died, the table's vectors stay as they are. */
  List<NamedFile> files() {
    Manifest empty = withoutRows(change.getDefinition().getColumnsList());
    Map<TableFile.KindCase, Manifest> blanks =
        Map.of(
            TableFile.KindCase.PART, empty,
            TableFile.KindCase.VECTORS, withoutRows(ChangeColumns.OF_VECTORS),
            TableFile.KindCase.ERASED_KEYS, withoutRows(ChangeColumns.OF_ERASED_KEYS));
    boolean killed = sum(stage, TaskOutput::getKilledRows) > 0;
    List<Manifest> written = new ArrayList<>();
    for (Winner winner : stage.winners.parts()) {
      int next = 0;
      for (WrittenFile file : winner.getOutput().getWrittenList()) {
        List<Chunk> chunks =
            winner.getOutput().getChunksList().subList(next, next + file.getChunks());
        next += chunks.size();
        if (killed || !file.getTable().hasVectors()) {
          written.add(
              requireNonNull(blanks.get(file.getTable().getKindCase())).toBuilder()
                  .addAllChunks(chunks)
                  .setSize(chunks.stream().mapToLong(Chunk::getLength).sum())
                  .setSummary(file.getSummary())
                  .setTable(file.getTable())
                  .build());
        }
      }
    }
    return tables.files(
        stage.spec.getOutput(),
        withSpentToken(),
        new TableCommits.Written(
            StageIds.shown(stage.id()), written, empty, sum(stage, TaskOutput::getBarredRows) > 0));
  }

  private TableChange withSpentToken() {
    if (!change.hasToken()) {
      return change;
    }
    var counts = QueryStatus.newBuilder();
    countRows(stage, counts);
    TableChange.Builder spent = change.toBuilder();
    spent.getTokenBuilder().setJob(StageIds.shown(stage.id()));
    if (counts.hasChangedRows()) {
      spent.getTokenBuilder().setChangedRows(counts.getChangedRows());
    }
    return spent.build();
  }

  private Manifest withoutRows(List<TypedColumn> columns) {
    return StageOutputs.declare(Manifest.newBuilder().setKey(stage.spec.getKey()), columns)
        .setSummary(FileSummary.getDefaultInstance())
        .build();
  }
}
