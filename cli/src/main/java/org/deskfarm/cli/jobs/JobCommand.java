package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm job}. */
@Command(name = "job", description = "List, watch, cancel or look into jobs.")
public final class JobCommand extends Subcommand {
  @Command(name = "list", description = "List running and recent jobs.")
  void list(@Mixin JsonOption format) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<JobStatus> jobs = cluster.jobs().list();
      format.print(terminal(), () -> JsonOption.array(jobs, JobJson::of), () -> JobText.list(jobs));
    }
  }

  @Command(name = "status", description = "Show how far a job has got.")
  void status(@Parameters(paramLabel = "ID") long id, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      JobStatus job = cluster.jobs().status(id);
      format.print(terminal(), () -> JobJson.of(job), () -> JobText.details(job));
    }
  }

  @Command(name = "wait", description = "Wait for a job to end. Exits 0 if it committed.")
  int await(@Parameters(paramLabel = "ID") long id, @Mixin Waiting waiting)
      throws IOException, InterruptedException {
    waiting.prepare();
    try (Cluster cluster = connect()) {
      return waiting.await(terminal(), cluster.jobs(), cluster.jobs().status(id));
    }
  }

  @Command(name = "cancel", description = "Stop a job. It leaves no output.")
  int cancel(@Parameters(paramLabel = "ID") long id) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      JobStatus job = cluster.jobs().cancel(id);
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
  void explain(@Parameters(paramLabel = "ID") long id, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      JobStatus job = cluster.jobs().status(id);
      format.print(terminal(), () -> JobJson.of(job), () -> new Explanation(job));
    }
  }
}
