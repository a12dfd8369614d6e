package org.deskfarm.cli.sql;

import java.io.IOException;
import org.deskfarm.cli.command.ReleaseHandover;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Jobs;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.sql.plan.RefusedStatementException;

/** What every command that plans a statement does around it. */
public final class Statements {
  /** Whenever the office refuses it, the same command may safely be given again. */
  public interface Work<T> {
    T run(JobWatch watch) throws IOException, InterruptedException;
  }

  private Statements() {}

  /**
   * Does the work once the jobs that it follows have committed. If the office switches meanwhile,
   * the new release begins the command again.
   */
  public static <T> T run(Terminal terminal, Jobs jobs, SubmitJob job, Work<T> work)
      throws IOException, InterruptedException {
    try (var watch = new JobWatch(terminal)) {
      awaitEarlier(terminal, jobs, job, watch);
      return work.run(watch);
    } catch (Refused refused) {
      throw ReleaseHandover.repeatable(refused);
    } catch (RefusedStatementException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** The plan depends on the columns that those jobs write. */
  static void awaitEarlier(Terminal terminal, Jobs jobs, SubmitJob job, JobWatch watch)
      throws IOException, InterruptedException {
    for (long earlier : job.getAfterList()) {
      JobStatus followed = jobs.status(earlier);
      if (followed.getState() == JobState.RUNNING) {
        terminal.message(
            "waiting for job "
                + earlier
                + "; the query is submitted only when that has committed, so keep this"
                + " command running");
      }
      JobStates.requireFollowable(jobs.await(followed, watch));
    }
  }
}
