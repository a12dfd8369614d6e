package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code run} and {@code stream} have in common: their options, and submitting. */
abstract class SubmitCommand extends Subcommand {
  static final long LEAST_MEMORY = 32_000_000;

  /** From this much input on, a single reducer is likely to be most of a job's time. */
  private static final long MUCH_FOR_ONE_REDUCER = 100_000_000;

  @Option(
      names = "--input",
      paramLabel = "REMOTE",
      description = "A file, a folder, or a pattern such as '/logs/2026-*'. May be repeated.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "REMOTE",
      description = "The folder of results, which appears when the job commits.")
  String output = "";

  @Option(
      names = "--output-columns",
      paramLabel = "A,B",
      description = "The names of the output's columns, which are kept with it.")
  private @Nullable String outputColumns;

  @Option(names = "--replace", description = "Swap an existing output for the new one, at commit.")
  private boolean replace;

  @Option(
      names = "--reducers",
      paramLabel = "R",
      description =
          "Exactly this many part files; 0 means maps only, and auto as many as the input and the"
              + " slots call for. Default: 1 for scripts and for jobs with finishReduce, else"
              + " auto.")
  private @Nullable String reducers;

  @Option(names = "--maps", paramLabel = "M", description = "Aim for this many maps.")
  private @Nullable Integer maps;

  @Option(
      names = {"--param", "-D"},
      paramLabel = "NAME=VALUE",
      description = "A parameter for the job, or a Hadoop setting. May be repeated.")
  private List<String> parameters = new ArrayList<>();

  @Option(
      names = "--files",
      split = ",",
      paramLabel = "FILE[#NAME]",
      description =
          "Files or folders to put in each task's working folder. store:PATH names a stored one,"
              + " and table:PATH gives it as plain CSV.")
  List<String> files = new ArrayList<>();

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
      names = "--holder-wait",
      paramLabel = "TIME",
      description =
          "For costly maps: wait this long for sleeping PCs that have the only copies of a map's"
              + " output. Default: as long as the map took.")
  private Duration holderWait = Duration.ZERO;

  @Option(
      names = "--live-copies",
      paramLabel = "N",
      description =
          "Keep this many copies of finished tasks' output on PCs that answer: 2 to 4. Default: 3.")
  private @Nullable Integer liveCopies;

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
          "Makes the command safe to repeat: it joins your job with this token, unless that one"
              + " failed.")
  private String token = "";

  @Option(names = "--detach", description = "Print the job's id, and don't wait.")
  private boolean detach;

  @Mixin private Waiting waiting = new Waiting();

  @Mixin private ReadingOptions reading = new ReadingOptions();
  @Mixin private StateOptions kept = new StateOptions();

  final Map<String, String> parameters() {
    Map<String, String> all = assignments("--param", parameters);
    all.putAll(reduceParameters());
    return all;
  }

  private Map<String, String> reduceParameters() {
    return assignments("--reduce-param", kept.reduceParameters);
  }

  /** Splits each at its first equals sign. Picocli's own splitting gives quotes a meaning. */
  final Map<String, String> assignments(String option, List<String> given) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String assignment : given) {
      int sign = assignment.indexOf('=');
      require(sign > 0, option + " takes NAME=VALUE, not '" + assignment + "'");
      values.put(assignment.substring(0, sign), assignment.substring(sign + 1));
    }
    return values;
  }

  /** Lays the options that were given over the job's defaults. */
  final SubmitJob complete(SubmitJob.Builder job) {
    job.addAllInputs(inputs).setOutput(output).setReplace(replace);
    job.setPriority(priority).setToken(token);
    job.setDeadlineMillis(deadline.left().toMillis()).setDeadlineAtMillis(deadline.atMillis());
    job.addAllAfter(after).setCurrentInput(currentInput);
    job.setHolderWaitMillis(holderWait.toMillis());
    if (liveCopies != null) {
      job.setLiveCopies(liveCopies);
    }
    if (name != null) {
      job.setName(name);
    }
    if (reducers != null) {
      applyReducers(reducers, job);
    }
    if (maps != null) {
      require(maps > 0, "--maps must be at least 1");
      job.setMaps(maps);
    }
    applyOutputColumns(job);
    applyReading(job);
    Program.Builder program = job.getProgramBuilder();
    if (memory != null) {
      require(memory.bytes() >= LEAST_MEMORY, "--memory must be at least 32MB");
      program.setMemoryBytes(memory.bytes());
    }
    if (taskTimeout != null) {
      program.setTimeoutMillis(taskTimeout.toMillis());
    }
    return checked(() -> kept.apply(job, reduceParameters().keySet())).build();
  }

  /** A job that has no reduce stage keeps its 0 under auto. */
  private void applyReducers(String given, SubmitJob.Builder job) {
    if (!given.equals("auto")) {
      require(!given.matches("-\\d+"), "--reducers can't be negative");
      require(given.matches("\\d{1,9}"), "--reducers takes a number or auto, not '" + given + "'");
      job.setReducers(Integer.parseInt(given));
    } else if (job.getReducers() > 0) {
      job.clearReducers();
    }
  }

  boolean reducersWereChosen() {
    return reducers != null;
  }

  /** Makes and submits the job, and returns the command's exit status. */
  abstract int submitWith(Shipping shipping)
      throws IOException, InterruptedException, InvalidJobException;

  /** Starts again if a stored file has changed between its fetch and the submit. */
  final int shipAndSubmit() throws IOException, InterruptedException, InvalidJobException {
    for (int tries = 1; ; tries++) {
      Shipping shipping = newShipping();
      try (shipping) {
        return submitWith(shipping);
      } catch (Refused refused) {
        if (refused.reason() != Reason.CHANGED
            || shipping.versions().isEmpty()
            || tries == Jobs.MOST_SUBMITS) {
          throw refused;
        }
      }
    }
  }

  /** Connects only if a stored file is named. */
  private Shipping newShipping() {
    return new Shipping(
        (form, remote, local) -> {
          try (Cluster cluster = connect()) {
            var order = SubmitJob.newBuilder().addAllAfter(after).setCurrentInput(currentInput);
            cluster.jobs().checkReadAtSubmit(order.build(), List.of(remote), "--files");
            OpenedFiles opened = cluster.names().open(remote);
            form.fetch(cluster.store(), opened, local);
            return opened;
          }
        });
  }

  final boolean namesOutputColumns() {
    return outputColumns != null;
  }

  private void applyOutputColumns(SubmitJob.Builder job) {
    String given = outputColumns;
    if (given != null) {
      List<String> names = checked(() -> ColumnNames.listed("--output-columns", given));
      int declared = job.getOutputColumnsCount();
      require(
          declared == 0 || declared == names.size(),
          "the job writes " + declared + " columns, and --output-columns names " + names.size());
      job.clearOutputColumns().addAllOutputColumns(names);
    }
  }

  /** An option that the job's way of reading has no use for is refused, not ignored. */
  private void applyReading(SubmitJob.Builder job) {
    boolean csv = job.getProgram().getRecords() == RecordKind.CSV_ROWS;
    if (inputs.isEmpty() && !reading.given().isEmpty()) {
      throw usage(reading.given().getFirst() + " is about input files, and --input is missing");
    } else if (!csv && !reading.givenForCsv().isEmpty()) {
      throw usage(
          reading.givenForCsv().getFirst()
              + " is for CSV, and this job reads lines as they are"
              + (job.getProgram().hasStreaming() ? "; add --csv or --csv-columns" : ""));
    }
    job.getProgramBuilder().setText(checked(reading::checked));
  }

  /** A put that wasn't told how such files are written may have cut them inside a record. */
  private static SubmitJob splitSafely(SubmitJob job) {
    return TextOptionsCheck.needsWholeFile(job.getProgram().getText())
        ? job.toBuilder().setWholeFileBytes(Long.MAX_VALUE).build()
        : job;
  }

  /** Returns the command's exit status. */
  final int submit(SubmitJob job, Shipping shipping) throws IOException, InterruptedException {
    require(!output.isEmpty(), "--output is missing");
    require(
        !(detach && waiting.wantsReport()),
        "--detach doesn't wait for a report; ask `deskfarm job wait ID --report FILE` for it");
    waiting.prepare();
    try (Cluster cluster = connect()) {
      JobStatus submitted =
          cluster
              .jobs()
              .submit(splitSafely(job).toBuilder().putAllRead(shipping.versions()).build());
      // The wait may be long, and a command that is killed in it could not clean up.
      shipping.close();
      if (job.getReducers() == 1
          && !reducersWereChosen()
          && !job.getIndependentKeys()
          && submitted.getInputBytes() >= MUCH_FOR_ONE_REDUCER) {
        terminal()
            .message(
                "This job has one reducer, as in Hadoop, which may be slow. If the reducer needn't"
                    + " see every key, --reducers auto shares the work.");
      }
      terminal().message(JobText.leftOut(submitted));
      if (detach) {
        waiting.printId(terminal(), cluster.jobs(), submitted);
        return ExitStatus.DONE;
      }
      if (submitted.getState() == JobState.RUNNING) {
        terminal().message("job " + submitted.getJob() + " submitted; it goes on if you leave");
        terminal().message(advice(submitted));
      }
      return waiting.await(terminal(), cluster.jobs(), submitted);
    }
  }

  /** What the user should know of a job that has just been submitted; empty if nothing. */
  String advice(JobStatus job) {
    return "";
  }
}
