package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** The model of jobs' lives: which may be submitted, when each may start, fail and be retried. */
final class JobLedger {
  /** Checks a committed job's output, and returns its chunks. */
  interface Committer {
    List<Long> commit(SubmitJob spec, List<Long> input, JobStatus status);
  }

  private enum Phase {
    WAITING,
    RUNNING,
    SUSPENDED,
    OVER
  }

  private static final class Job {
    SubmitJob spec;
    Phase phase = Phase.WAITING;
    List<Long> input = List.of();
    List<Long> output = List.of();
    boolean erased;

    // As of its last failure.
    Optional<List<Long>> replaced = Optional.empty();
    List<Winner> winners = List.of();

    /**
     * Each status that it has ended with, and an empty one for each time that it was unfinished.
     */
    final List<Optional<JobStatus>> outcomes = new ArrayList<>(List.of(Optional.empty()));

    Job(SubmitJob spec) {
      this.spec = spec;
    }

    boolean unfinished() {
      return phase == Phase.WAITING || phase == Phase.RUNNING;
    }

    boolean committed() {
      return outcomes.getLast().filter(end -> end.getState() == JobState.COMMITTED).isPresent();
    }
  }

  final Grants grants;
  private final Set<String> setAside = new HashSet<>();

  /** Sound jobs that a story gives no PC to run on. */
  final Set<Long> mayFail = new HashSet<>();

  private final Office office;
  private final TrialLog trace;
  private final NamespaceModel names;
  private final Committer committer;
  private final Map<Long, Job> jobs = new HashMap<>();
  private final Map<Long, Job> live = new TreeMap<>();

  JobLedger(Office office, NamespaceModel names, Committer committer) {
    this.office = office;
    this.names = names;
    this.committer = committer;
    trace = office.trace;
    grants = new Grants();
    names.spare(this::needs);
  }

  private boolean needs(List<Long> chunks) {
    return jobs.values().stream()
        .anyMatch(job -> job.phase != Phase.OVER && !Collections.disjoint(job.input, chunks));
  }

  List<Long> unfinished() {
    return live.keySet().stream().filter(id -> job(id).unfinished()).toList();
  }

  List<Long> suspended() {
    return live.keySet().stream().filter(id -> job(id).phase == Phase.SUSPENDED).toList();
  }

  /** Whether its input and its winners must be kept. */
  boolean keeps(long job) {
    return live.containsKey(job);
  }

  Stream<Long> pinned() {
    return live.values().stream().flatMap(job -> job.input.stream());
  }

  boolean reserved(String name) {
    return live.values().stream()
        .anyMatch(job -> job.unfinished() && job.spec.getOutput().equals(name));
  }

  /** Whether a job's wait is over, and it has yet to choose its input. */
  boolean anyDue() {
    return live.values().stream()
        .anyMatch(job -> job.phase == Phase.WAITING && awaited(job.spec).findAny().isEmpty());
  }

  SubmitJob spec(long job) {
    return job(job).spec;
  }

  /** It grows as the job goes on. */
  List<Optional<JobStatus>> outcomes(long job) {
    return job(job).outcomes;
  }

  @Nullable JobStatus outcome(long job) {
    return jobs.containsKey(job) ? outcomes(job).getLast().orElse(null) : null;
  }

  void follow(LogRecord logged, Reply reply) {
    JobRecord record = logged.getJob();
    JobStatus status = reply.getJob().getStatus();
    if (record.hasSubmit()) {
      submit(logged, reply);
    }
    Job job = jobs.get(status.getJob());
    if (job == null) {
      return;
    }
    if (status.getState() == JobState.FAILED && (record.hasCancel() || record.hasPriority())) {
      trace.require(status.getFailure().isEmpty(), "a remembered answer quotes a task:", status);
      status =
          status.toBuilder()
              .setFailure(requireNonNull(outcome(status.getJob())).getFailure())
              .build();
    }
    if (record.hasPriority()) {
      prioritise(job, logged, status);
    }
    if (job.phase == Phase.WAITING && record.hasStart()) {
      start(job);
    } else if (job.phase == Phase.SUSPENDED && record.hasResume()) {
      resume(job, record);
    } else if (job.phase == Phase.SUSPENDED && (record.hasAbandon() || record.hasCancel())) {
      end(job, status);
    }
    if (job.unfinished()) {
      advance(job, record, status);
    } else {
      trace.require(status.equals(outcome(status.getJob())), "an ended job changed:", status);
    }
  }

  /** A job that has ended keeps nothing of purged input, and changes in no other way. */
  void followPurges() {
    Set<Long> kept = names.kept().collect(Collectors.toSet());
    jobs.forEach(
        (id, job) -> {
          if (!job.unfinished() && !job.erased && !kept.containsAll(job.input)) {
            job.erased = true;
            JobImage seen = requireNonNull(office.history.books().jobs.get(id));
            JobStatus status = seen.getStatus();
            JobStatus.Builder expected =
                requireNonNull(outcome(id)).toBuilder().clearRetryUntilMillis().clearReuseNote();
            if (status.getState() == JobState.FAILED) {
              trace.require(
                  status.getFailure().contains("erased"), "a purge left a failure:", status);
              expected.setFailure(status.getFailure()).setNotRetryable(status.getNotRetryable());
            }
            trace.require(
                seen.getLogsCount() == 0 && status.equals(expected.build()), "a purge left", seen);
            job.outcomes.add(Optional.of(status));
            enter(job, Phase.OVER);
            if (live.remove(id) != null) {
              office.ledger.states.ended(status);
            }
          }
        });
  }

  /** A job that awaits its retry loses what a PC in quarantine won, and only its counts change. */
  void followQuarantine(String peer) {
    setAside.add(peer);
    for (long id : suspended()) {
      Job job = job(id);
      List<Winner> left = office.history.books().winners(id);
      if (!left.containsAll(job.winners)) {
        JobStatus before = requireNonNull(outcome(id));
        JobStatus status = requireNonNull(office.history.books().jobs.get(id)).getStatus();
        trace.require(
            left.stream().noneMatch(winner -> winner.getPeer().equals(peer))
                && withoutCounts(status).equals(withoutCounts(before)),
            "a quarantine left",
            status);
        job.outcomes.add(Optional.of(status));
      }
    }
  }

  private static JobStatus withoutCounts(JobStatus status) {
    return status.toBuilder()
        .clearFigures()
        .clearMappedBytes()
        .clearMapsDone()
        .clearReducersDone()
        .clearRangesDone()
        .clearReuseNote()
        .build();
  }

  private void advance(Job job, JobRecord record, JobStatus status) {
    trace.require(
        job.spec.getPureMap() || record.getWon().getAttempt().getTask().getBands() == 0,
        "a map that is not declared pure ran for some bands only:",
        record);
    if (status.getState() == JobState.RUNNING) {
      trace.require(status.getWaiting() == (job.phase == Phase.WAITING), "out of turn:", status);
      return;
    }
    if (status.getState() == JobState.COMMITTED) {
      trace.require(job.phase == Phase.RUNNING, "a job committed before its turn:", status);
      job.output = committer.commit(job.spec, job.input, status);
    } else {
      boolean excused =
          job.phase == Phase.WAITING ? cannotStart(job) : Code.fails(job.spec.getProgram());
      trace.require(
          excused || record.hasCancel() || mayFail.contains(status.getJob()),
          "a sound job failed:",
          status.getFailure());
    }
    end(job, status);
  }

  private void end(Job job, JobStatus status) {
    long id = status.getJob();
    trace.note("job", id, "is", status.getState(), status.getFailure());
    office.ledger.states.ended(status);
    job.outcomes.add(Optional.of(status));
    enter(job, status.getRetryUntilMillis() == 0 ? Phase.OVER : Phase.SUSPENDED);
    if (job.phase == Phase.SUSPENDED) {
      job.replaced = names.held(job.spec.getOutput());
      job.winners = office.history.books().winners(id);
    } else {
      live.remove(id);
    }
    for (long next : job.committed() ? List.<Long>of() : unfinished()) {
      if (job(next).phase == Phase.WAITING && job(next).spec.getAfterList().contains(id)) {
        JobStatus seen = requireNonNull(office.history.books().jobs.get(next)).getStatus();
        trace.require(seen.getState() == JobState.FAILED, "it outlived job", id, seen);
        end(job(next), seen);
      }
    }
  }

  /** The leader's decision must be the one for this very place in the log. */
  private void submit(LogRecord logged, Reply reply) {
    Submission submission = logged.getJob().getSubmit();
    SubmitJob spec = submission.getJob();
    String output = spec.getOutput();
    List<Job> earlier = spec.getAfterList().stream().map(this::job).toList();
    trace.require(!anyDue(), "a submit went ahead of a job whose wait was over:", spec);
    if (reply.hasRefusal() && office.ledger.states.mayRefuse(spec)) {
      return;
    }
    boolean deferred = earlier.stream().anyMatch(Job::unfinished);
    List<String> read = read(spec);
    boolean replaceable =
        spec.getReplace()
            && (jobs.values().stream().anyMatch(job -> wrote(job, output))
                || office.ledger.queries.wrote(output));
    boolean allowed =
        !reserved(output)
            && !tokenTaken(spec)
            && (replaceable || !names.exists(output))
            && !spec.getInputsList().contains(output)
            && grants.allow(logged, spec.getPriority())
            && earlier.stream().allMatch(job -> job.unfinished() || job.committed())
            && spec.getInputsList().stream().noneMatch(name -> ambiguous(spec, name))
            && (deferred || (read.stream().allMatch(names::exists) && !stale(spec)));
    trace.require(allowed != reply.hasRefusal(), "the model disagrees with the answer", reply);
    if (!reply.hasRefusal()) {
      var job = new Job(spec);
      job.input = deferred ? List.of() : chunks(read);
      enter(job, deferred ? Phase.WAITING : Phase.RUNNING);
      jobs.put(reply.getJob().getStatus().getJob(), job);
      live.put(reply.getJob().getStatus().getJob(), job);
      office.ledger.states.began(reply.getJob().getStatus(), spec, read);
    }
  }

  private void start(Job job) {
    trace.require(
        job.spec.getAfterList().stream().map(this::job).allMatch(Job::committed)
            && !stale(job.spec),
        "a job started without the output that it waited for:",
        job.spec);
    job.input = chunks(read(job.spec));
    enter(job, Phase.RUNNING);
  }

  private void resume(Job job, JobRecord record) {
    String output = job.spec.getOutput();
    trace.require(
        !reserved(output) && names.held(output).equals(job.replaced),
        "a job was retried, though its output has changed:",
        record);
    trace.require(
        office.history.books().winners(record.getJob()).containsAll(trusted(job.winners)),
        "a retry lost finished tasks:",
        record);
    if (record.getResume().getMemoryBytes() > 0) {
      SubmitJob.Builder spec = job.spec.toBuilder();
      spec.getProgramBuilder().setMemoryBytes(record.getResume().getMemoryBytes());
      job.spec = spec.build();
    }
    job.outcomes.add(Optional.empty());
    office.ledger.states.retried(record.getJob());
    enter(job, Phase.RUNNING);
  }

  /** All of them, unless a PC that did one has been set aside, which may void others too. */
  private List<Winner> trusted(List<Winner> winners) {
    boolean sound = winners.stream().noneMatch(winner -> setAside.contains(winner.getPeer()));
    return sound ? winners : List.of();
  }

  private void prioritise(Job job, LogRecord logged, JobStatus status) {
    int priority = logged.getJob().getPriority();
    trace.require(
        status.getPriority() == priority && (priority <= 0 || grants.everAllowed(logged, priority)),
        "a priority was not granted, or not given:",
        status);
    if (job.phase == Phase.SUSPENDED) {
      job.outcomes.add(Optional.of(status));
    }
  }

  /** The model's users repeat no submit, so a token that is in use is another job's. */
  private boolean tokenTaken(SubmitJob spec) {
    return !spec.getToken().isEmpty()
        && live.values().stream()
            .anyMatch(job -> job.unfinished() && job.spec.getToken().equals(spec.getToken()));
  }

  private boolean cannotStart(Job job) {
    return !read(job.spec).stream().allMatch(names::exists) || stale(job.spec);
  }

  /** Whether another job is about to replace an input, and this one doesn't say which it means. */
  private boolean ambiguous(SubmitJob spec, String name) {
    return !spec.getCurrentInput()
        && reserved(name)
        && awaited(spec).noneMatch(job -> job.spec.getOutput().equals(name));
  }

  private Stream<Job> awaited(SubmitJob spec) {
    return spec.getAfterList().stream()
        .map(this::job)
        .filter(Job::unfinished)
        .flatMap(job -> Stream.concat(Stream.of(job), awaited(job.spec)));
  }

  private Stream<Job> chain(SubmitJob spec) {
    return spec.getAfterList().stream()
        .map(this::job)
        .flatMap(job -> Stream.concat(Stream.of(job), chain(job.spec)));
  }

  /** Whether an input is other than what the jobs that this one follows wrote there. */
  private boolean stale(SubmitJob spec) {
    return !spec.getCurrentInput()
        && chain(spec)
            .map(job -> job.spec.getOutput())
            .filter(spec.getInputsList()::contains)
            .anyMatch(name -> chain(spec).noneMatch(job -> wrote(job, name)));
  }

  /** By identity: a moved or restored name keeps its list. */
  @SuppressWarnings("ReferenceEquality")
  private boolean wrote(Job job, String name) {
    return job.committed() && names.exists(name) && names.chunks(name) == job.output;
  }

  private static List<String> read(SubmitJob spec) {
    return spec.getInputsList().stream().distinct().toList();
  }

  private List<Long> chunks(List<String> read) {
    return read.stream().flatMap(name -> names.chunks(name).stream()).toList();
  }

  private void enter(Job job, Phase phase) {
    job.phase = phase;
  }

  private Job job(long id) {
    return requireNonNull(jobs.get(id));
  }
}
