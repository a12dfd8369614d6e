package org.deskfarm.client.table;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Before a job reads rows, renews the verdicts that an earlier release gave its files, since those
 * may lack a total. The job can run on the old ones, so no failure here may stop it.
 */
public final class OutdatedVerdicts {
  /**
   * For a survey's first task. By day none starts, and a job must be left to wait for the night.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** They run one after another. */
  private static final int MOST_SURVEYS = 20;

  private final Names names;
  private final Surveys surveys;

  public OutdatedVerdicts(Names names, Store store, Jobs jobs) {
    this.names = names;
    surveys = new Surveys(names, store, jobs);
  }

  /** Gives a notice if that takes a job. */
  public void renewFor(SubmitJob job, Consumer<String> notices)
      throws Unreachable, InterruptedException {
    if (job.getProgram().getRecords() != RecordKind.CSV_ROWS
        || job.getProgram().hasSurvey()
        || job.getProgram().hasQuery()
        || job.getInputsCount() == 0) {
      return;
    }
    try {
      Set<String> outdated =
          names.outdated(job.getInputsList()).getFilesList().stream()
              // No survey sees all of a larger one.
              .filter(file -> sizeOf(List.of(file)) <= SurveyJob.WHOLE_FILE_BYTES)
              .map(NamedFile::getPath)
              .collect(Collectors.toCollection(HashSet::new));
      for (String input : job.getInputsList()) {
        if (!outdated.isEmpty()) {
          renew(input, outdated, notices);
        }
      }
    } catch (Unreachable e) {
      throw e;
    } catch (IOException | Refused notNow) {
      // The submit says what is wrong with the input, if anything is.
    }
  }

  private void renew(String input, Set<String> outdated, Consumer<String> notices)
      throws IOException, InterruptedException {
    OpenedFiles opened = names.outline(input);
    List<NamedFile> all = InputFiles.of(opened).files();
    List<NamedFile> files = all.stream().filter(file -> outdated.contains(file.getPath())).toList();
    files.forEach(file -> outdated.remove(file.getPath()));
    for (List<NamedFile> some : inSurveys(files, all)) {
      var _ = surveys.judge(input, OpenedVersion.of(opened), some, new Impatience(input, notices));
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
  private static final class Impatience implements Jobs.Watcher {
    private final String input;
    private final Consumer<String> notices;
    private long deadline;
    private boolean begun;

    Impatience(String input, Consumer<String> notices) {
      this.input = input;
      this.notices = notices;
    }

    @Override
    public void running(JobStatus survey) throws IOException {
      if (begun) {
        return;
      }
      begun = survey.getRunningAttempts() > 0 || survey.getMapsDone() > 0;
      if (begun) {
        notices.accept(
            "job %d first looks for totals in the files of %s that an earlier release stored; this happens once"
                .formatted(survey.getJob(), input));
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
