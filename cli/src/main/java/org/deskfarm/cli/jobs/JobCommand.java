package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm job}. */
@Command(name = "job", description = "List, watch, retry, cancel or look into jobs.")
public final class JobCommand extends Subcommand {
  @Command(name = "list", description = "List running and recent jobs.")
  void list(@Mixin JobFilter filter, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<JobStatus> jobs = cluster.jobs().list(filter.toRequest());
      format.print(terminal(), () -> JsonOption.array(jobs, JobJson::of), () -> JobText.list(jobs));
    }
  }

  @Command(
      name = "status",
      description = "Show how far a job has got, or the report of the one that wrote a folder.")
  void status(@Parameters(paramLabel = "ID|REMOTE") String which, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    JobStatus job = find(which);
    format.print(terminal(), () -> JobJson.of(job), () -> JobText.details(job));
  }

  @Command(name = "wait", description = "Wait for a job to end. Exits 0 if it committed.")
  int await(@Parameters(paramLabel = "ID") long id, @Mixin Waiting waiting)
      throws IOException, InterruptedException {
    waiting.prepare();
    try (Cluster cluster = connect()) {
      return waiting.await(terminal(), cluster.jobs(), cluster.jobs().status(id));
    }
  }

  @Command(
      name = "retry",
      description = "Carry a failed job on from its finished tasks, and wait for its end.")
  int retry(
      @Parameters(paramLabel = "ID") long id,
      @Option(names = "--memory", paramLabel = "SIZE", description = "A new cap for each task.")
          @Nullable Size memory,
      @Option(names = "--detach", description = "Print the job's id, and don't wait.")
          boolean detach,
      @Mixin Waiting waiting)
      throws IOException, InterruptedException {
    require(
        memory == null || memory.bytes() >= SubmitCommand.LEAST_MEMORY,
        "--memory must be at least 32MB");
    require(!(detach && waiting.wantsReport()), "--detach doesn't wait for a report");
    waiting.prepare();
    try (Cluster cluster = connect()) {
      JobStatus job = cluster.jobs().retry(id, memory == null ? 0 : memory.bytes());
      if (detach) {
        waiting.printId(terminal(), cluster.jobs(), job);
        return ExitStatus.DONE;
      }
      int done = job.getMapsDone() + job.getRangesDone();
      terminal().message("job " + id + " carries on from " + Units.count(done, "finished task"));
      return waiting.await(terminal(), cluster.jobs(), job);
    }
  }

  @Command(name = "priority", description = "Change an unfinished job's priority.")
  void priority(
      @Parameters(paramLabel = "ID") long id,
      @Parameters(paramLabel = "P", converter = Priority.class) int priority)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.jobs().setPriority(id, priority);
      terminal().message("job " + id + " has priority " + priority);
    }
  }

  @Command(
      name = "cancel",
      description = "Stop a job, or give up a failed one's work. It leaves no output.")
  int cancel(@Parameters(paramLabel = "ID") long id) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      boolean retryable = cluster.jobs().status(id).getRetryUntilMillis() != 0;
      JobStatus job = cluster.jobs().cancel(id);
      if (retryable && job.getState() == JobState.FAILED) {
        terminal().message("job " + id + " had failed, and its work is given up");
        return ExitStatus.DONE;
      }
      if (job.getState() == JobState.COMMITTED) {
        // The leader refuses to cancel any other job that has committed.
        terminal().message("query " + id + " had ended, and its answer is given up");
        return ExitStatus.DONE;
      }
      if (job.getState() != JobState.CANCELLED) {
        terminal().message("deskfarm: job " + id + " has already " + JobText.state(job));
        return ExitStatus.FAILED;
      }
      terminal().message(JobText.outcome(job));
      return ExitStatus.DONE;
    }
  }

  @Command(
      name = "logs",
      description = "Show the end of what a job's tasks wrote to standard error.")
  void logs(@Parameters(paramLabel = "ID") long id, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<AttemptLog> logs = cluster.jobs().logs(id);
      if (logs.isEmpty()) {
        terminal().message("job " + id + " has logged nothing");
      }
      format.print(
          terminal(),
          () -> JsonOption.array(logs, JobJson::of),
          () -> logs.stream().map(JobText::log).collect(Collectors.joining("\n")));
    }
  }

  @Command(name = "explain", description = "Say where a job's time went.")
  void explain(@Parameters(paramLabel = "ID|REMOTE") String which, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    JobStatus job = find(which);
    format.print(terminal(), () -> ExplanationJson.of(job), () -> new Explanation(job));
  }

  private JobStatus find(String which) throws IOException, InterruptedException {
    boolean id = which.matches("\\d{1,18}");
    require(id || which.startsWith("/"), "'" + which + "' is neither a job's id nor a store path");
    try (Cluster cluster = connect()) {
      return id ? cluster.jobs().explain(Long.parseLong(which)) : cluster.jobs().statusOf(which);
    }
  }
}
