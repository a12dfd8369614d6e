package org.deskfarm.client.table;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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
 * Before a job reads rows, renews the verdicts that an earlier release gave its files, if that is
 * quick. The job can run on the old ones, so nothing here may stop it.
 */
public final class OutdatedVerdicts {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** With no task running, as by day or while holders are away. */
  private static final Duration IDLE_PATIENCE = Duration.ofSeconds(5);

  private static final int MOST_FILES = 10_000;

  private final Names names;
  private final Surveys surveys;
  private final long began = System.nanoTime();
  private long lastBusy = began;

  public OutdatedVerdicts(Names names, Store store, Jobs jobs) {
    this.names = names;
    surveys = new Surveys(names, store, jobs);
  }

  public void renewFor(SubmitJob job) throws Unreachable, InterruptedException {
    if (job.getProgram().getRecords() != RecordKind.CSV_ROWS
        || job.getProgram().hasSurvey()
        || job.getProgram().hasQuery()
        || job.getInputsCount() == 0) {
      return;
    }
    try {
      List<NamedFile> outdated = names.outdated(job.getInputsList()).getFilesList();
      if (outdated.isEmpty() || !areFew(outdated)) {
        return;
      }
      Set<String> paths = outdated.stream().map(NamedFile::getPath).collect(Collectors.toSet());
      for (String input : job.getInputsList()) {
        OpenedFiles opened = names.outline(input);
        List<NamedFile> files =
            InputFiles.of(opened).files().stream()
                .filter(file -> paths.contains(file.getPath()))
                // A survey of more would read all the input. Later jobs renew the rest.
                .limit(areFew(opened.getFilesList()) ? MOST_FILES : SurveyJob.MOST_NAMED)
                .toList();
        var _ = surveys.judge(input, OpenedVersion.of(opened), files, new Impatience());
      }
    } catch (Unreachable e) {
      throw e;
    } catch (IOException | Refused notNow) {
      // The submit says what is wrong with the input, if anything is.
    }
  }

  private static boolean areFew(List<NamedFile> files) {
    return files.size() <= MOST_FILES
        && files.stream().mapToLong(file -> TableSchema.asRead(file).getSize()).sum()
            <= SurveyJob.WHOLE_FILE_BYTES;
  }

  private final class Impatience implements Jobs.Watcher {
    @Override
    public void running(JobStatus survey) throws IOException {
      long now = System.nanoTime();
      lastBusy = survey.getRunningAttempts() > 0 ? now : lastBusy;
      if (now - began > PATIENCE.toNanos() || now - lastBusy > IDLE_PATIENCE.toNanos()) {
        throw new IOException("the survey is too slow to wait for");
      }
    }

    @Override
    public void outOfTouch(String cause) {}
  }
}
