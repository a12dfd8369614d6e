package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenedFiles;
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
          "Keep this many copies of finished tasks' output on PCs that answer: 2 to 4. Default: 3,"
              + " and 4 for small outputs in a storm.")
  private @Nullable Integer liveCopies;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description =
          "Run at most this many tasks at a time, speculative ones included, as for licences.")
  private @Nullable Integer atOnce;

  @Mixin private JobOptions common = new JobOptions();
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

  /** Lays the options that were given over the job's defaults. */
  final SubmitJob complete(SubmitJob.Builder job) {
    job.addAllInputs(inputs).setOutput(output);
    common.apply(this, job);
    job.setHolderWaitMillis(holderWait.toMillis());
    if (liveCopies != null) {
      job.setLiveCopies(liveCopies);
    }

    if (atOnce != null) {
      require(atOnce > 0, "--at-once must be at least 1");
      job.setAtOnce(atOnce);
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
            cluster.jobs().checkReadAtSubmit(common.order(), List.of(remote), "--files");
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
    List<String> given = reading.given();
    if (inputs.isEmpty() && !given.isEmpty() && !given.equals(List.of("--allow"))) {
      throw usage(given.getFirst() + " is about input files, and --input is missing");
    } else if (!csv && !reading.givenForCsv().isEmpty()) {
      throw usage(
          reading.givenForCsv().getFirst()
              + " is for CSV, and this job reads lines as they are"
              + (job.getProgram().hasStreaming() ? "; add --csv or --csv-columns" : ""));
    }
    checked(() -> reading.applyTo(job.getProgramBuilder()));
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
    common.checkReport(this, waiting);
    waiting.prepare();
    try (Cluster cluster = connect()) {
      JobStatus submitted =
          cluster
              .jobs()
              .submit(
                  splitSafely(job).toBuilder().putAllRead(shipping.versions()).build(),
                  terminal()::message);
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
      return waiting.follow(
          terminal(), cluster.jobs(), submitted, common.detaches(), advice(submitted));
    }
  }

  /** What the user should know of a job that has just been submitted; empty if nothing. */
  String advice(JobStatus job) {
    return "";
  }
}
