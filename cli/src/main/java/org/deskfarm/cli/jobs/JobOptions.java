package org.deskfarm.cli.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Jobs;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that submits a job or a query. */
public final class JobOptions {
  @Option(names = "--replace", description = "Swap an existing output for the new one, at commit.")
  private boolean replace;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "The most that one task may use. Default: 1GB.")
  private @Nullable Size memory;

  @Option(
      names = "--task-timeout",
      paramLabel = "TIME",
      description = "Fail a task that is silent this long; 0 never does. Default: 600s.")
  private @Nullable Duration taskTimeout;

  @Option(
      names = "--priority",
      paramLabel = "P",
      converter = Priority.class,
      description =
          "A number, or low (-1), normal (0) or high (1). Higher goes first, and above normal"
              + " needs an administrator's grant.")
  private int priority;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      converter = Deadlines.class,
      description =
          "A time of day (06:30) or a duration (90m). A job that is forecast to miss it shows as"
              + " late, and goes on.")
  private Deadlines.Deadline deadline = Deadlines.Deadline.NONE;

  @Option(
      names = "--after",
      paramLabel = "JOB",
      description =
          "Start, and choose the input, when that job commits; fail if it doesn't. May be"
              + " repeated.")
  private List<Long> after = new ArrayList<>();

  @Option(
      names = "--current-input",
      description = "Read the input as it is, though a job of yours is about to change it.")
  private boolean currentInput;

  @Option(names = "--name", paramLabel = "NAME", description = "What `job list` calls the job.")
  private @Nullable String name;

  @Option(
      names = "--token",
      paramLabel = "TEXT",
      description =
          "Makes the command safe to repeat: it joins your job with this token if the code, options"
              + " and input are the same, and it is running or its output is intact. A statement"
              + " acts on its table once.")
  private String token = "";

  @Option(names = "--detach", description = "Print the job's id, and don't wait.")
  private boolean detach;

  public boolean detaches() {
    return detach;
  }

  public boolean namesJob() {
    return name != null;
  }

  public boolean replaces() {
    return replace;
  }

  public void checkReport(Subcommand command, Waiting waiting) {
    command.require(
        !(detach && waiting.wantsReport()),
        "--detach doesn't wait for a report; ask `deskfarm job wait ID --report FILE` for it");
  }

  /** Lays those that were given over the job's defaults. */
  public void apply(Subcommand command, SubmitJob.Builder job) {
    job.mergeFrom(order()).setReplace(replace).setPriority(priority).setToken(token);
    job.setDeadlineMillis(deadline.left().toMillis()).setDeadlineAtMillis(deadline.atMillis());
    if (name != null) {
      job.setName(name);
    }
    Program.Builder program = job.getProgramBuilder();
    if (memory != null) {
      command.require(memory.bytes() >= Jobs.LEAST_MEMORY_BYTES, "--memory must be at least 32MB");
      program.setMemoryBytes(memory.bytes());
    }
    if (taskTimeout != null) {
      program.setTimeoutMillis(taskTimeout.toMillis());
    }
  }

  /** A job with only those that say which version of its input it means. */
  SubmitJob order() {
    return SubmitJob.newBuilder().addAllAfter(after).setCurrentInput(currentInput).build();
  }
}
