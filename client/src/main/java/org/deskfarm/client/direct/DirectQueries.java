package org.deskfarm.client.direct;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.deskfarm.client.Jobs;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.BeginDirect;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.net.Streams;
import org.deskfarm.query.Cutter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the queries that are small enough, for any number of threads. */
public final class DirectQueries {
  private static final Logger log = LoggerFactory.getLogger(DirectQueries.class);

  public final QueryBacklog backlog = new QueryBacklog(System::nanoTime);
  private final Requests requests;
  private final HostCalls calls;

  public DirectQueries(Requests requests, Streams streams) {
    this.requests = requests;
    calls = new HostCalls(streams);
  }

  /** Whether it has no option that only a job can obey. */
  public static boolean isPlain(SubmitJob job, CutLimits limits) {
    SubmitJob.Builder asked = job.toBuilder().clearCurrentInput();
    Program.Builder program = asked.getProgramBuilder().clearParameters();
    if (job.getReducers() == 0) {
      asked.clearReducers();
    }
    if (program.getText().getSerializedSize() == 0) {
      program.clearText();
    }
    return asked.build().equals(Jobs.newSubmit(job.getName()).build())
        && limits.equals(Cutter.usualLimits(program.getMemoryBytes()));
  }

  /** Whether it is worth listing the chunks of so many files for {@link #answer}. */
  public static boolean mayTake(QueryPlan plan, long files) {
    return files <= DirectPlan.MOST_FILES && DirectPlan.isSmall(plan);
  }

  /**
   * The blocks of the whole answer; or nothing, if the query has to be a job.
   *
   * @param tables the files that it reads of each of its plan's
   * @throws Refused as a submit would be, or as UNAVAILABLE if the office has too many queries
   */
  public Optional<InputStream> answer(SubmitJob query, List<List<ScannedFile>> tables)
      throws IOException, InterruptedException {
    var plan = new DirectPlan(query.getProgram().getQuery(), tables);
    List<Long> objects = plan.objects();
    var begin =
        BeginDirect.newBuilder()
            .putAllRead(query.getReadMap())
            .setCurrentInput(query.getCurrentInput())
            .addAllObjects(objects);
    var hosts =
        new HostChoice(
            requests
                .ask(Request.newBuilder().setJob(JobRequest.newBuilder().setBeginDirect(begin)))
                .getJob()
                .getDirect(),
            objects);
    try {
      return Optional.of(new DirectRun(plan, hosts, calls).run());
    } catch (NeedsJob givenUp) {
      log.debug("The query runs as a job, since {}", givenUp.getMessage());
      return Optional.empty();
    }
  }
}
