package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.junit.jupiter.api.Test;

/** Queries whose answers don't arrive. */
final class UnreadAnswersIT extends OnOneFarm {
  @Test
  void aQueryWhoseAnswersCannotBeReadEndsAndSaysWhy() throws Exception {
    var statement = new Queries.Statement("FROM range(3)", Map.of(), Cutter.usualLimits(1 << 30));
    var loser = new Loser();
    try (Cluster client = farm.connect();
        var database = new DuckDbDatabase(DuckDbLibrary.load())) {
      var planner = new QueryPlanner(database);
      assertThatThrownBy(
              () ->
                  client
                      .queries()
                      .ask(planner, statement, Jobs.newSubmit("lost").build(), loser, loser))
          .isInstanceOf(Queries.AnswerLost.class)
          .hasMessageContaining("no answer could be read");
    }
  }

  /** Deletes each answer's copies before it is read. */
  private static final class Loser implements Queries.AnswerSink, Jobs.Watcher {
    private int runs;

    @Override
    public void ended(JobStatus query) throws IOException {
      assertThat(++runs).as("runs of the query").isLessThan(8);
      for (Chunk chunk : query.getQuery().getAnswer().getChunksList()) {
        for (int peer = 0; peer < 3; peer++) {
          Files.deleteIfExists(farm.copy(peer, chunk.getObject().getId()));
        }
      }
    }

    @Override
    public void start(List<SqlColumn> columns) {}

    @Override
    public void accept(RowBlock rows) {}

    @Override
    public void running(JobStatus job) {}

    @Override
    public void outOfTouch(String cause) {}
  }
}
