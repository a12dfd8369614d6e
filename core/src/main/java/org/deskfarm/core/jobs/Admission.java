package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.FileList;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.core.store.Paths;
import org.deskfarm.core.store.Selection;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;

/**
 * The leader's decision on a submitted job: checks it, resolves its input and fills in its
 * defaults. It changes nothing. The outcome is logged, and {@link JobTable} applies it.
 */
final class Admission {
  private static final int MAX_RUNNING = 1_000;
  private static final int MAX_REDUCERS = 10_000;
  private static final int MAX_MAPS = 1_000_000;

  private final JobTable jobs;
  private final JobStorage storage;

  Admission(JobTable jobs) {
    this.jobs = jobs;
    storage = jobs.storage();
  }

  /**
   * A refusal is logged like any other outcome. So if the request is a repeat of one that was
   * admitted, its caller still gets the first answer.
   *
   * @param slots those of the whole office
   */
  Submission.Builder decide(SubmitJob typed, Identity user, int slots) {
    try {
      return admit(typed.toBuilder().setOutput(Paths.tidy(typed.getOutput())).build(), user, slots);
    } catch (Refused refused) {
      var summary =
          SubmitJob.newBuilder()
              .setName(typed.getName())
              .addAllInputs(typed.getInputsList())
              .setOutput(typed.getOutput())
              .setReplace(typed.getReplace());
      return Submission.newBuilder().setJob(summary).setRefusal(refused.toMessage());
    }
  }

  private Submission.Builder admit(SubmitJob job, Identity user, int slots) {
    checkOptions(job);
    Selection.Input input = storage.select(job.getInputsList());
    checkApart(job, input);
    checkOptionsAreUsed(job, input.files());
    ChosenFiles ids = input.files().ids();
    var admitted =
        Admitted.newBuilder()
            .setInput(ids)
            .addAllLeftOut(input.leftOut())
            .setLeftOutTotal(input.leftOutTotal())
            .setMapEmptyFiles(
                job.getProgram().hasStreaming()
                    && job.getProgram().getRecords() == RecordKind.LINES);
    var submission = Submission.newBuilder().setJob(job);
    if (!job.getToken().isEmpty()) {
      ByteString fingerprint = Tokens.fingerprint(job, ids);
      Optional<JobHistory> repeated = Tokens.repeated(job, fingerprint, user, jobs, storage);
      if (repeated.isPresent()) {
        return submission.setJoins(repeated.get().id());
      }
      admitted.setFingerprint(fingerprint);
    }
    if (jobs.running().size() >= MAX_RUNNING) {
      throw new Refused(Reason.UNAVAILABLE, MAX_RUNNING + " jobs are running already");
    }
    storage.checkRoom(input.files());
    admitted.setOutput(storage.planOutput(job.getOutput(), user, job.getReplace()));
    var sizing =
        new Sizing(
            job.getInputsCount() > 0, input.files().bytes(), job.getMaps(), Math.max(1, slots));
    int reducers = job.hasReducers() ? job.getReducers() : sizing.reducers();
    boolean even = job.getEvenPartitions() && sizing.evenEnough(reducers);
    boolean splittable = job.getIndependentKeys() && reducers > 0 && sizing.ranges() > 1 && !even;
    return submission.setAdmitted(
        admitted
            .setBanded(true)
            .setReducers(reducers)
            .setSliceBytes(sizing.sliceBytes())
            .setWantedRanges(splittable ? sizing.ranges() : 0));
  }

  private static void checkOptions(SubmitJob job) {
    within("reducers", job.getReducers(), 0, MAX_REDUCERS);
    within("maps", job.getMaps(), job.getInputsCount() == 0 ? 1 : 0, MAX_MAPS);
    if (!job.getPartSuffix().matches("[\\w.-]{0,20}")) {
      throw new Refused(Reason.INVALID, "a part file's name can't end in " + job.getPartSuffix());
    }
  }

  private static void checkOptionsAreUsed(SubmitJob job, FileList files) {
    var heads = IntStream.range(0, files.count()).mapToObj(i -> files.manifest(i).head().build());
    String unused = UnusedOptions.find(job.getProgram().getText(), heads.iterator());
    if (unused != null) {
      throw new Refused(
          Reason.INVALID,
          "%s would apply to no file: each, such as %s, was stored with its own way of reading it. Leave the option off, or give it to put"
              .formatted(unused, files.path(0)));
    }
  }

  /** An output above the input would replace it. One below it would be read by the next run. */
  private static void checkApart(SubmitJob job, Selection.Input input) {
    String output = job.getOutput();
    for (String named : input.named()) {
      if (Paths.within(named, output)) {
        throw new Refused(
            Reason.INVALID, "the output " + output + " would replace the job's own input " + named);
      }
    }
    for (String typed : job.getInputsList()) {
      if (Selection.covers(typed, output)) {
        throw new Refused(
            Reason.INVALID,
            "the output %s is inside the input %s, so the next run would read it"
                .formatted(output, typed));
      }
    }
  }

  private static void within(String what, int count, int least, int most) {
    if (count < least || count > most) {
      throw new Refused(
          Reason.INVALID, "the number of " + what + " must be from " + least + " to " + most);
    }
  }
}
