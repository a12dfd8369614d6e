package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.jobs.JobText;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.plan.QueryPlanner;

/** Asks the cluster for all of one gateway's sessions. */
record PgQueries(Cluster cluster, QueryPlanner planner, Jobs.Watcher watcher) {
  void answer(String text, Map<String, PlanExpression> parameters, Queries.AnswerSink sink)
      throws IOException, InterruptedException {
    JobStatus ended =
        cluster.queries().ask(planner, statement(text, parameters), job(), watcher, sink);
    if (ended.getState() != JobState.COMMITTED) {
      throw new PgError(PgError.BAD_VALUE, JobText.outcome(ended));
    }
  }

  /** Those that its answer would have. */
  List<SqlColumn> columns(String text, Map<String, PlanExpression> parameters)
      throws IOException, InterruptedException {
    SubmitJob planned =
        cluster.queries().plan(planner, statement(text, parameters), job(), watcher);
    return Cutter.answerColumns(planned.getProgram().getQuery());
  }

  private static Queries.Statement statement(String text, Map<String, PlanExpression> parameters) {
    var translated = PgDialect.of(text, parameters);
    return new Queries.Statement(
        translated.text(),
        translated.parameters(),
        Cutter.usualLimits(job().getProgram().getMemoryBytes()));
  }

  private static SubmitJob job() {
    return Jobs.newSubmit("a query from a driver").build();
  }
}
