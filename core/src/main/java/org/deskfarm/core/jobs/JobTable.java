package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.FileList;
import org.deskfarm.core.store.JobStorage;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** The replicated state of all jobs. Only {@link #apply} changes it. */
public final class JobTable {
  private static final int ENDED_KEPT = 500;

  /** Job numbers that a history lost in a recovery may have used. */
  private static final long RECOVERY_GAP = 1_000_000;

  private final JobStorage storage;
  private final NavigableMap<Long, JobHistory> histories = new TreeMap<>();
  private final NavigableMap<Long, Job> running = new TreeMap<>();
  private long lastJob;

  public JobTable(JobStorage storage, CoordinatorImage image) {
    this.storage = storage;
    lastJob = image.getLastJob();
    Map<Long, List<NamedFile>> copies = new TreeMap<>();
    for (JobImage job : image.getJobsList()) {
      if (job.getStatus().getState() == JobState.RUNNING && !job.getInputInCatalogue()) {
        copies.put(job.getStatus().getJob(), job.getInputsList());
      }
    }
    if (!copies.isEmpty()) {
      storage.adoptInputs(copies);
    }
    image.getJobsList().forEach(this::enter);
  }

  public void save(CoordinatorImage.Builder image) {
    image.setLastJob(lastJob);
    for (JobHistory history : histories.values()) {
      Job job = running.get(history.id());
      image.addJobs(job == null ? history.image() : job.image().setInputInCatalogue(true));
    }
  }

  /** Fails the running jobs: the lost history may have ended them, and deleted what they wrote. */
  public void recovered(long time) {
    lastJob += RECOVERY_GAP;
    running.values().forEach(job -> job.end(JobState.FAILED, "the cluster was recovered", time));
    running.clear();
  }

  public Reply.Builder apply(JobRecord record, Identity user, long time) {
    long id = record.hasSubmit() ? submit(record.getSubmit(), user, time) : record.getJob();
    JobHistory history = record.hasCancel() ? ownHistory(id, user) : history(id);
    Job job = running.get(id);
    if (job != null) {
      advance(job, record, user, time);
    } else if (record.hasCancel() && history.state() == JobState.COMMITTED) {
      throw new Refused(Reason.INVALID, "job " + id + " has already committed");
    }
    return Reply.newBuilder().setJob(JobReply.newBuilder().setStatus(history.status()));
  }

  /** Has all that a PC won for unfinished jobs done again. */
  public void discardWorkOf(String peer) {
    running.values().forEach(job -> job.discardWorkOf(peer));
  }

  JobStorage storage() {
    return storage;
  }

  Collection<Job> running() {
    return running.values();
  }

  @Nullable Job running(long id) {
    return running.get(id);
  }

  Collection<JobHistory> histories() {
    return histories.values();
  }

  JobHistory history(long id) {
    JobHistory history = histories.get(id);
    if (history == null) {
      throw new Refused(Reason.NOT_FOUND, "there is no job " + id);
    }
    return history;
  }

  JobHistory ownHistory(long id, Identity user) {
    JobHistory history = history(id);
    if (user.role() != Identity.Role.ADMIN && !user.name().equals(history.user())) {
      throw new Refused(Reason.FORBIDDEN, "job " + id + " belongs to " + history.user());
    }
    return history;
  }

  private void advance(Job job, JobRecord record, Identity user, long time) {
    job.history.add(record.getTally());
    switch (record.getKindCase()) {
      case OPEN_LEASE -> {
        if (job.leaseOf(record.getOpenLease()) == 0) {
          job.history.leaderChanged();
        }
        job.openLease(record.getOpenLease());
      }
      case WON -> job.win(record.getWon(), time);
      case FAILED -> job.fail(record.getFailed(), time);
      case LAYOUT -> job.layOut(record.getLayout());
      case MOVE -> job.shuffle.move(record.getMove());
      case REVOKE -> job.revoke(record.getRevoke());
      case RESTART -> job.restart();
      case CANCEL -> job.end(JobState.CANCELLED, "cancelled by " + user.name(), time);
      case SUBMIT, START, RESUME, PRIORITY, ABANDON, REFUSAL, KIND_NOT_SET -> {}
    }
    if (job.history.state() == JobState.RUNNING && job.ready()) {
      job.commit(time);
    }
    if (job.history.state() != JobState.RUNNING) {
      running.remove(job.id());
    }
  }

  private long submit(Submission submission, Identity user, long time) {
    return switch (submission.getOutcomeCase()) {
      case ADMITTED, DEFERRED -> admitted(submission, user, time);
      case JOINS -> submission.getJoins();
      case REFUSAL ->
          throw new Refused(
              submission.getRefusal().getReason(), submission.getRefusal().getMessage());
      case OUTCOME_NOT_SET ->
          LegacyAdmission.joined(submission.getJob(), user, histories.values())
              .map(JobHistory::id)
              .orElseGet(() -> legacy(submission, user, time));
    };
  }

  private long admitted(Submission submission, Identity user, long time) {
    Admitted admitted = submission.getAdmitted();
    FileList input = storage.find(admitted.getInput());
    if (input == null) {
      throw new Refused(Reason.CHANGED, "the input changed while the job was being submitted");
    }
    SubmitJob.Builder spec = withCode(submission.getJob());
    try {
      storage.reserve(admitted.getOutput().toBuilder().setJob(lastJob + 1).build(), user);
    } catch (Refused overtaken) {
      throw new Refused(Reason.CHANGED, overtaken.toMessage().getMessage());
    }
    return start(spec, admitted, input, submission.getLeader(), user, time);
  }

  private long legacy(Submission submission, Identity user, long time) {
    LegacyAdmission.check(submission.getJob(), running.size());
    FileList input = storage.legacyInput(submission.getJob().getInputsList());
    SubmitJob.Builder spec = withCode(submission.getJob());
    spec.setOutput(storage.reserve(spec.getOutput(), user, spec.getReplace()));
    Admitted admitted = LegacyAdmission.size(submission, input);
    return start(spec, admitted, input, submission.getLeader(), user, time);
  }

  private SubmitJob.Builder withCode(SubmitJob job) {
    SubmitJob.Builder spec = job.toBuilder();
    spec.getShippedBuilderList().forEach(file -> file.setManifest(storage.code(file.getPath())));
    return spec;
  }

  private long start(
      SubmitJob.Builder spec,
      Admitted admitted,
      FileList input,
      long leader,
      Identity user,
      long time) {
    lastJob++;
    storage.freezeInput(lastJob, admitted.getMapEmptyFiles() ? input : input.withoutEmptyFiles());
    var status =
        JobStatus.newBuilder()
            .setJob(lastJob)
            .setName(spec.getName())
            .setUser(user.name())
            .setOutput(spec.getOutput())
            .setPriority(spec.getPriority())
            .setSubmittedMillis(time)
            .setInputBytes(input.bytes())
            .setInputFiles(input.count())
            .addAllLeftOut(admitted.getLeftOutList())
            .setLeftOutTotal(admitted.getLeftOutTotal())
            .setReducers(admitted.getReducers())
            .setRanges(admitted.getReducers());
    enter(
        JobImage.newBuilder()
            .setStatus(status)
            .setToken(spec.getToken())
            .setFingerprint(admitted.getFingerprint())
            .setSpec(spec.setReducers(admitted.getReducers()))
            .setSliceBytes(admitted.getSliceBytes())
            .setShuffle(
                ShuffleImage.newBuilder()
                    .setWantedRanges(admitted.getWantedRanges())
                    .setBanded(admitted.getBanded()))
            .build());
    Job job = running.lastEntry().getValue();
    job.code().forEach(chunk -> storage.pin(chunk.getObject().getId()));
    job.openLease(leader);
    if (histories.size() - running.size() > ENDED_KEPT) {
      histories.keySet().stream()
          .filter(id -> !running.containsKey(id))
          .findFirst()
          .ifPresent(histories::remove);
    }
    return lastJob;
  }

  private void enter(JobImage image) {
    var history = new JobHistory(image);
    histories.put(history.id(), history);
    if (history.state() == JobState.RUNNING) {
      running.put(history.id(), new Job(image, history, storage));
    }
  }
}
