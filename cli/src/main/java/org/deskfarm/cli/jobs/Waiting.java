package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.ReleaseHandover;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Jobs;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Waits for a job's end and reports it, for every command that does. */
public final class Waiting {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Write the job's figures there, as JSON, when it ends.")
  private @Nullable Path report;

  @Mixin private JsonOption format = new JsonOption();

  public boolean wantsReport() {
    return report != null;
  }

  public boolean wantsJson() {
    return format.wanted();
  }

  /** Finds a bad name now, rather than after a night's work. */
  public void prepare() throws IOException {
    if (report == null) {
      return;
    }
    Path folder = Objects.requireNonNullElse(report.toAbsolutePath().getParent(), report);
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder);
    }
    if (Files.isDirectory(report) || !Files.isWritable(Files.exists(report) ? report : folder)) {
      throw new IOException("the report can't be written to " + report);
    }
  }

  /** Takes over a job that has just been submitted, and returns the command's exit status. */
  public int follow(
      Terminal terminal, Jobs jobs, JobStatus submitted, boolean detach, String advice)
      throws IOException, InterruptedException {
    tellLeftOut(terminal, submitted);
    if (submitted.getRepeated() && submitted.getJob() == 0) {
      terminal.message(JobText.outcome(submitted));
      return ExitStatus.DONE;
    } else if (detach) {
      terminal.message(submitted.getRepeated() ? JobText.outcome(submitted) : "");
      printId(terminal, jobs, submitted);
      return ExitStatus.DONE;
    }
    if (submitted.getState() == JobState.RUNNING) {
      terminal.message("job " + submitted.getJob() + " submitted; it goes on if you leave");
      terminal.message(advice);
    }
    return await(terminal, jobs, submitted);
  }

  /** For a query whose answer is printed, and so says nothing more if it commits. */
  public void answered(Terminal terminal, JobStatus job) throws IOException {
    if (job.getState() != JobState.COMMITTED) {
      terminal.message(JobText.outcome(job));
    }
    writeReport(job);
  }

  public static void tellLeftOut(Terminal terminal, JobStatus job) {
    terminal.message(JobText.leftOut(job));
  }

  private void writeReport(JobStatus job) throws IOException {
    if (report != null) {
      Files.writeString(report, Terminal.toJson(JobJson.of(job)) + "\n");
    }
  }

  void printId(Terminal terminal, Jobs jobs, JobStatus known)
      throws IOException, InterruptedException {
    JobStatus job = format.wanted() && !known.getRepeated() ? jobs.status(known.getJob()) : known;
    format.print(terminal, () -> JobJson.of(job), job::getJob);
  }

  private List<String> sameWait(long job) {
    List<String> words = new ArrayList<>(List.of("job", "wait", Long.toString(job)));
    if (report != null) {
      words.add("--report=" + report);
    }
    if (format.wanted()) {
      words.add("--json");
    }
    return words;
  }

  /** Returns the command's exit status. */
  public int await(Terminal terminal, Jobs jobs, JobStatus known)
      throws IOException, InterruptedException {
    JobStatus job;
    try (var watch = new JobWatch(terminal)) {
      job = jobs.await(known, watch);
    } catch (Refused refused) {
      String release = refused.toMessage().getOfficeRelease();
      if (release.isEmpty()) {
        throw refused;
      }
      throw new ReleaseHandover.Unfinished(
          release,
          "the office has switched to deskfarm %s, and job %d carries on. Install that release, and use `deskfarm job wait %2$d`"
              .formatted(release, known.getJob()),
          sameWait(known.getJob()));
    }
    terminal.message(JobText.outcome(job));
    terminal.message(JobText.counters(job.getFigures().getCountersMap()));
    format.print(
        terminal,
        () -> JobJson.of(job),
        () ->
            job.getState() == JobState.COMMITTED && job.getQuery().hasChangedRows()
                ? job.getQuery().getChangedRows()
                : "");
    writeReport(job);
    if (job.getState() == JobState.FAILED) {
      try {
        terminal.message(JobText.lastWords(job, jobs.logs(job.getJob())));
      } catch (Unreachable e) {
        terminal.message("its logs can't be had just now: " + e.getMessage());
      }
      terminal.message(JobText.retry(job));
    }
    return job.getState() == JobState.COMMITTED ? ExitStatus.DONE : ExitStatus.FAILED;
  }
}
