package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.FileList;
import org.deskfarm.core.store.Footprint;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.core.store.Paths;
import org.deskfarm.core.store.Selection;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.JobState;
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
  private static final Duration LONGEST_DEADLINE = Duration.ofDays(366);

  private final JobTable jobs;
  private final JobStorage storage;
  private boolean memoryWanted;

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
      String output = storage.spelling(Paths.tidy(typed.getOutput()));
      return admit(typed.toBuilder().setOutput(output).build(), user, slots);
    } catch (Refused refused) {
      return refuse(typed, refused);
    }
  }

  static Submission.Builder refuse(SubmitJob typed, Refused refused) {
    var summary =
        SubmitJob.newBuilder()
            .setName(typed.getName())
            .addAllInputs(typed.getInputsList())
            .addAllAfter(typed.getAfterList())
            .setPriority(typed.getPriority())
            .setCurrentInput(typed.getCurrentInput())
            .setOutput(typed.getOutput())
            .setReplace(typed.getReplace());
    return Submission.newBuilder().setJob(summary).setRefusal(refused.toMessage());
  }

  /** The rest of the decision on a job whose wait is over. */
  Admitted.Builder start(SubmitJob job, Identity user, int slots) {
    Selection.Input input = select(job);
    return size(job, user, choose(job, input), input.files(), slots);
  }

  /** Whether, since this was last asked, a job has lacked memory that a failed one is keeping. */
  boolean takeMemoryWanted() {
    boolean wanted = memoryWanted;
    memoryWanted = false;
    return wanted;
  }

  private Submission.Builder admit(SubmitJob job, Identity user, int slots) {
    checkOptions(job);
    checkAfter(job);
    var pending = new PendingOutputs(jobs.unfinished(), job, user.name());
    job.getInputsList().forEach(pending::checkInput);
    Selection.Input input = pending.awaitsAny() ? null : select(job);
    Admitted.Builder admitted = input == null ? defer(job) : choose(job, input);
    var submission = Submission.newBuilder().setJob(job).setCodeDigest(JobDigests.code(job));
    if (!job.getToken().isEmpty()) {
      Optional<JobHistory> repeated =
          Tokens.repeated(job, admitted.getFingerprint(), user, jobs, storage);
      if (repeated.isPresent()) {
        return submission.setJoins(repeated.get().id());
      }
    }
    if (jobs.running().size() + jobs.waiting().size() >= MAX_RUNNING) {
      throw new Refused(Reason.UNAVAILABLE, MAX_RUNNING + " jobs are running already");
    }
    admitted.setOutput(storage.planOutput(job.getOutput(), user, job.getReplace()));
    return input == null
        ? submission.setDeferred(admitted)
        : submission.setAdmitted(size(job, user, admitted, input.files(), slots));
  }

  private static Admitted.Builder defer(SubmitJob job) {
    checkApart(job, job.getInputsList().stream().map(Paths::tidy).toList());
    return Admitted.newBuilder().setFingerprint(Tokens.fingerprintWaiting(job));
  }

  private Selection.Input select(SubmitJob job) {
    checkOutputsOfEarlier(job);
    Selection.Input input = storage.select(job.getInputsList());
    checkApart(job, input.named());
    checkOptionsAreUsed(job, input.files());
    return input;
  }

  private static Admitted.Builder choose(SubmitJob job, Selection.Input input) {
    ChosenFiles ids = input.files().ids();
    return Admitted.newBuilder()
        .setInput(ids)
        .setFingerprint(job.getToken().isEmpty() ? ByteString.EMPTY : Tokens.fingerprint(job, ids))
        .addAllLeftOut(input.leftOut())
        .setLeftOutTotal(input.leftOutTotal())
        .setMapEmptyFiles(
            job.getProgram().hasStreaming() && job.getProgram().getRecords() == RecordKind.LINES);
  }

  private Admitted.Builder size(
      SubmitJob job, Identity user, Admitted.Builder admitted, FileList stored, int slots) {
    FileList files = stored.asReadBy(job.getProgram());
    checkRoom(files);
    var sizing =
        new Sizing(job.getInputsCount() > 0, files.bytes(), job.getMaps(), Math.max(1, slots));
    int reducers = job.hasReducers() ? job.getReducers() : sizing.reducers();
    boolean even = job.getEvenPartitions() && sizing.evenEnough(reducers);
    boolean splittable = job.getIndependentKeys() && reducers > 0 && sizing.ranges() > 1 && !even;
    admitted
        .setBanded(true)
        .setReducers(reducers)
        .setSliceBytes(sizing.sliceBytes())
        .setWantedRanges(splittable ? sizing.ranges() : 0);
    ReusePlanner.plan(job, user, files, admitted, storage);
    return admitted;
  }

  /** Failed jobs give way, so the job is worth deciding on again for as long as there are any. */
  private void checkRoom(FileList files) {
    try {
      storage.checkRoom(Footprint.ofJob(files), Footprint.ofWork(files));
    } catch (Refused full) {
      memoryWanted = !jobs.suspended().isEmpty();
      throw memoryWanted ? new Refused(Reason.CHANGED, full.toMessage().getMessage()) : full;
    }
  }

  private void checkAfter(SubmitJob job) {
    within("jobs in --after", job.getAfterCount(), 0, MAX_RUNNING);
    for (long id : job.getAfterList()) {
      JobHistory earlier = jobs.history(id);
      if (earlier.state() != JobState.RUNNING && earlier.state() != JobState.COMMITTED) {
        throw new Refused(
            Reason.INVALID,
            "--after names job %d, which is %s and won't commit"
                .formatted(id, JobStates.word(earlier.view())));
      }
    }
  }

  /** A job that follows another means the version that the other wrote. */
  private void checkOutputsOfEarlier(SubmitJob job) {
    for (long id : job.getCurrentInput() ? List.<Long>of() : job.getAfterList()) {
      JobHistory earlier = jobs.histories().get(id);
      String output = earlier == null ? "" : earlier.view().getOutput();
      if (earlier != null
          && job.getInputsList().stream().anyMatch(typed -> PendingOutputs.touches(typed, output))
          && !job.getAfterList().contains(storage.writerOf(output))) {
        throw new Refused(
            Reason.INVALID,
            "%s is no longer what job %d wrote; add --current-input to read it as it is"
                .formatted(output, id));
      }
    }
  }

  private static void checkOptions(SubmitJob job) {
    within("reducers", job.getReducers(), 0, MAX_REDUCERS);
    within("maps", job.getMaps(), job.getInputsCount() == 0 ? 1 : 0, MAX_MAPS);
    if (job.getDeadlineMillis() < 0 || job.getDeadlineMillis() > LONGEST_DEADLINE.toMillis()) {
      throw new Refused(Reason.INVALID, "a deadline must lie within a year from now");
    }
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
  private static void checkApart(SubmitJob job, List<String> paths) {
    String output = job.getOutput();
    for (String named : paths) {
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
