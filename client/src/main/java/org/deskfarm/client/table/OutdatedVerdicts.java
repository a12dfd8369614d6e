package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Before a job reads rows, judges again the files that an earlier release judged, since their
 * verdicts may lack a total. What can't be kept with a file is checked for this job alone.
 */
public final class OutdatedVerdicts {
  /** For the first task of a survey that the job can do without. By day none starts. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** They run one after another. */
  private static final int MOST_SURVEYS = 20;

  private final Names names;
  private final Surveys surveys;

  public OutdatedVerdicts(Names names, Store store, Jobs jobs, int priority) {
    this.names = names;
    surveys = new Surveys(names, store, jobs, priority);
  }

  /** Gives a notice if that takes a job. Throws if the job might add a total to its records. */
  public void renewFor(SubmitJob job, Consumer<String> notices)
      throws IOException, InterruptedException {
    if (job.getProgram().getRecords() != RecordKind.CSV_ROWS
        || job.getProgram().hasSurvey()
        || job.getProgram().hasQuery()
        || job.getInputsCount() == 0) {
      return;
    }
    if (outdated(job.getInputsList(), false).isEmpty()) {
      return;
    }
    try {
      renew(job, notices);
    } catch (Unreachable e) {
      throw e;
    } catch (IOException | Refused notNow) {
      // The check takes whatever is left.
    }
    for (int tries = 1; ; tries++) {
      try {
        check(job, notices);
        return;
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED || tries == Jobs.MOST_SUBMITS) {
          throw refused;
        }
      }
    }
  }

  private void renew(SubmitJob job, Consumer<String> notices)
      throws IOException, InterruptedException {
    Map<String, NamedFile> outdated = outdated(job.getInputsList(), true);
    boolean needed = !outdated.values().stream().allMatch(OutdatedVerdicts::isJudgedByItsMap);
    for (String input : job.getInputsList()) {
      inTurn(
          input,
          outdated,
          (version, files) -> {
            var waiting = new Waiting(input, needed, "this happens once", notices);
            var _ = surveys.judge(input, version, files, waiting);
          });
    }
  }

  private void check(SubmitJob job, Consumer<String> notices)
      throws IOException, InterruptedException {
    Map<String, NamedFile> outdated = outdated(job.getInputsList(), false);
    outdated.values().removeIf(OutdatedVerdicts::isJudgedByItsMap);
    for (String input : job.getInputsList()) {
      String until =
          "each of your jobs does so until their owner runs `deskfarm describe %s`"
              .formatted(input);
      inTurn(
          input,
          outdated,
          (version, files) -> {
            var waiting = new Waiting(input, true, until, notices);
            requireNoneUnlisted(
                files, surveys.judgeAs(job.getProgram().getText(), input, version, files, waiting));
          });
    }
  }

  /** The job's maps refuse those that are listed. */
  private static void requireNoneUnlisted(List<NamedFile> files, Map<String, FoundSchema> found) {
    for (NamedFile file : files) {
      FileVerdict now = requireNonNull(found.get(file.getPath())).getSummary().getVerdict();
      String doubt =
          FileSchema.doubtOfRows(
              Judgements.unlisted(now, file.getManifest().getSummary().getVerdict()));
      if (doubt != null) {
        throw new Refused(Refusal.Reason.INVALID, file.getPath() + ", " + doubt);
      }
    }
  }

  /** By their paths. */
  private Map<String, NamedFile> outdated(List<String> inputs, boolean renewable)
      throws Unreachable, InterruptedException {
    Map<String, NamedFile> files = new HashMap<>();
    try {
      names.outdated(inputs, renewable).getFilesList().forEach(f -> files.put(f.getPath(), f));
    } catch (Refused notThere) {
      // Another job may be about to write it. If not, the submit says what is wrong.
      for (String input : inputs.size() > 1 ? inputs : List.<String>of()) {
        files.putAll(outdated(List.of(input), renewable));
      }
    }
    return files;
  }

  private static boolean isJudgedByItsMap(NamedFile file) {
    Manifest read = TableSchema.asRead(file);
    return read.getSize() <= Judgements.MOST_RENEWED_BYTES
        && Math.max(file.getOutlinedChunks(), read.getChunksCount()) <= 1;
  }

  private interface Survey {
    void run(long version, List<NamedFile> files) throws IOException, InterruptedException;
  }

  /** Surveys those of the outdated files that this input has, and strikes them off. */
  private void inTurn(String input, Map<String, NamedFile> outdated, Survey survey)
      throws IOException, InterruptedException {
    if (outdated.isEmpty()) {
      return;
    }
    OpenedFiles opened;
    List<NamedFile> all;
    try {
      opened = names.outline(input);
      all = InputFiles.of(opened).files();
    } catch (Refused | NotATable nothingToRead) {
      return;
    }
    List<NamedFile> files =
        all.stream().filter(file -> outdated.containsKey(file.getPath())).toList();
    files.forEach(file -> outdated.remove(file.getPath()));
    for (List<NamedFile> some : inSurveys(files, all)) {
      survey.run(OpenedVersion.of(opened), some);
    }
  }

  /** A survey of many files reads all the input, which is a waste if most of that is current. */
  static List<List<NamedFile>> inSurveys(List<NamedFile> outdated, List<NamedFile> all) {
    boolean areMost =
        2 * sizeOf(outdated) >= sizeOf(all)
            || outdated.size() > MOST_SURVEYS * SurveyJob.MOST_NAMED;
    return outdated.stream()
        .gather(
            Gatherers.windowFixed(areMost ? Math.max(1, outdated.size()) : SurveyJob.MOST_NAMED))
        .toList();
  }

  private static long sizeOf(List<NamedFile> files) {
    return files.stream().mapToLong(file -> TableSchema.asRead(file).getSize()).sum();
  }

  /** A survey that has begun is awaited, or else each night would begin it again. */
  private static final class Waiting implements Jobs.Watcher {
    private final String input;
    private final boolean needed;
    private final String howOften;
    private final Consumer<String> notices;
    private long deadline;
    private boolean awaited;

    Waiting(String input, boolean needed, String howOften, Consumer<String> notices) {
      this.input = input;
      this.needed = needed;
      this.howOften = howOften;
      this.notices = notices;
    }

    @Override
    public void running(JobStatus survey) throws IOException {
      if (awaited) {
        return;
      }
      awaited = needed || survey.getRunningAttempts() > 0 || survey.getMapsDone() > 0;
      if (awaited) {
        notices.accept(
            "before your job is submitted, job %d looks for totals in the files of %s that an earlier release stored; %s"
                .formatted(survey.getJob(), input, howOften));
      } else if (deadline == 0) {
        deadline = System.nanoTime() + PATIENCE.toNanos();
      } else if (System.nanoTime() - deadline > 0) {
        throw new IOException("no PC is free for the survey");
      }
    }

    @Override
    public void outOfTouch(String cause) {}
  }
}
