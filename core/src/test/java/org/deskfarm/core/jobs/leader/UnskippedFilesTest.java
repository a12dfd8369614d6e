package org.deskfarm.core.jobs.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.SkippedChunks;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

class UnskippedFilesTest extends OnAJobLog {
  @Test
  void aFileThatIsSkippedWholeIsNeitherLoggedNorHeld() {
    List.of("a", "b", "c", "d").forEach(name -> put(ANN, "/t/" + name, 10));
    FileList all = catalogue.selection(ANN).input(List.of("/t")).files();
    SubmitJob.Builder query = job("/t", "");
    query
        .getProgramBuilder()
        .getQueryBuilder()
        .addTablesBuilder()
        .setSkippedBytes(25L * CHUNK_BYTES);
    query
        .addSkippedBuilder()
        .addAllRuns(List.of(0, 12, 6, 13))
        .setFiles(
            ChunkRuns.hash(IntStream.range(0, 4).mapToLong(file -> all.manifest(file).start())));

    long id = apply(ANN, admission().decide(query.build(), ANN, 4));
    restart();

    FileList held = catalogue.input(StageIds.of(id, 0));
    assertThat(IntStream.range(0, held.count()).mapToObj(held::path))
        .containsExactly("/t/b", "/t/d");
    SkippedChunks logged = requireNonNull(jobs.queries().running(id)).spec().getSkipped(0);
    assertThat(logged.getRunsList()).containsExactly(0, 2, 6, 3);
    assertThat(logged.getBytes()).isEqualTo(5L * CHUNK_BYTES);
    assertThat(jobs.history(id).status().getInputBytes()).isEqualTo(40L * CHUNK_BYTES);
  }
}
