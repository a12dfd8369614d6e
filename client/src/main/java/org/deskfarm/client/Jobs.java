package org.deskfarm.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.client.table.OutdatedVerdicts;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.jobs.leader.PendingOutputs;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.engine.stream.ShippedScripts;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.GivenToken;
import org.deskfarm.format.wire.HoldWriters;
import org.deskfarm.format.wire.JobList;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RetryJob;
import org.deskfarm.format.wire.SetPriority;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;

/** Submits jobs and follows them. */
public final class Jobs {
  public static final long LEAST_MEMORY_BYTES = 32_000_000;

  /** The coordinator answers at once when a job ends, so this only paces progress. */
  private static final int WATCH_MILLIS = 250;

  /** A submit is made again if its files change before its turn in the log. */
  public static final int MOST_SUBMITS = 20;

  /** Hears of a job while {@link #await} waits for it. */
  public interface Watcher {
    void running(JobStatus job) throws IOException, InterruptedException;

    /** No leader answered for a while. The wait goes on. */
    void outOfTouch(String cause);
  }

  private final Requests requests;
  private final Store store;
  private final String user;

  Jobs(Requests requests, Store store, String user) {
    this.requests = requests;
    this.store = store;
    this.user = user;
  }

  /** A submit with the default limits on its tasks. */
  public static SubmitJob.Builder newSubmit(String name) {
    var limits = Program.newBuilder().setMemoryBytes(1_000_000_000).setTimeoutMillis(600_000);
    return SubmitJob.newBuilder().setName(name).setProgram(limits);
  }

  /** Throws IllegalArgumentException if no task could run in so little. */
  static long checkedMemory(long bytes) {
    if (bytes < LEAST_MEMORY_BYTES) {
      throw new IllegalArgumentException("a task's memory must be at least 32MB");
    }
    return bytes;
  }

  /**
   * Stores the job's shipped files, whose {@code path} names a local file, and then submits it. If
   * it is refused as CHANGED, the caller may read again what it has {@code read}.
   */
  public JobStatus submit(SubmitJob job) throws IOException, InterruptedException {
    return submit(job, _ -> {});
  }

  /** The same, with a notice if the submit must first wait for another job. */
  public JobStatus submit(SubmitJob job, Consumer<String> notices)
      throws IOException, InterruptedException {
    ShippedScripts.check(job);
    SubmitJob.Builder submit = job.toBuilder().setKey(Secrets.newKey());
    if (MapsByLines.linesPerMap(job.getProgram()) > 0) {
      checkReadAtSubmit(job, job.getInputsList(), "--lines-per-map");
    }
    if (job.hasIncremental()) {
      submit.setPureMap(true).getIncrementalBuilder().setKey(Secrets.newKey());
    }
    new OutdatedVerdicts(new Names(requests), store, this, job.getPriority())
        .renewFor(job, notices);
    submit.putAllMapsByFile(MapsByLines.count(job, new Names(requests), store));
    for (ShippedFile.Builder file : submit.getShippedBuilderList()) {
      ship(file, file.getCopiedFromCount() > 0 ? job.getReadMap() : Map.of());
    }
    for (int tries = 1; ; tries++) {
      try {
        var request = Request.newBuilder().setJob(JobRequest.newBuilder().setSubmit(submit));
        return requests.ask(request).getJob().getStatus();
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED
            || job.getReadCount() > 0
            || tries == MOST_SUBMITS) {
          throw refused;
        }
      } catch (Unreachable e) {
        throw new Unreachable(
            e.getMessage() + "\nThe job may have been submitted: see `deskfarm job list`.");
      }
    }
  }

  /**
   * Refuses if an unfinished job will change these paths, which the client is about to read for
   * this job.
   */
  public void checkReadAtSubmit(SubmitJob job, List<String> paths, String reader)
      throws Unreachable, InterruptedException {
    var unfinished = ListJobs.newBuilder().addAllStates(JobStates.UNFINISHED).build();
    var pending = new PendingOutputs(list(unfinished), job, user);
    paths.forEach(path -> pending.checkReadAtSubmit(path, reader));
  }

  /** Code is named by its digest, so it is sent once however many jobs use it. */
  private void ship(ShippedFile.Builder file, Map<String, Long> read)
      throws IOException, InterruptedException {
    Path local = Path.of(file.getPath());
    // The source notes the file's state first, so a change during the digest is caught too.
    PutSource source = PutSource.of(local);
    MessageDigest digest = Digests.sha256();
    try (InputStream in = new DigestInputStream(Files.newInputStream(local), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    String hex = HexFormat.of().formatHex(digest.digest());
    String remote = "/.code/" + user + "/" + hex;
    file.setDigest(hex).setPath(remote);
    try {
      store.put(
          source,
          remote,
          PutOptions.forCode(new PutOptions.CodeOrigin(file.getCopiedFromList(), read)),
          Progress.IGNORED);
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.EXISTS) {
        throw refused;
      }
    }
  }

  /** Asks that new jobs and puts leave these names alone for a while. It may not be granted. */
  public void holdWriters(List<String> paths, Duration time)
      throws Unreachable, InterruptedException {
    var hold = HoldWriters.newBuilder().addAllPaths(paths).setMillis(time.toMillis());
    try {
      var _ = ask(JobRequest.newBuilder().setHoldWriters(hold));
    } catch (Refused _) {
      // The reader's next try meets whatever is wrong with them.
    }
  }

  /** What a repeat of a statement is told, if its token has acted on the table. */
  public Optional<JobStatus> findToken(GivenToken token) throws Unreachable, InterruptedException {
    JobReply found = ask(JobRequest.newBuilder().setFindToken(token));
    return found.hasStatus() ? Optional.of(found.getStatus()) : Optional.empty();
  }

  /**
   * Waits for a job's end, however long the coordinator may be away.
   *
   * @throws Unreachable if the job has been forgotten meanwhile, and so its outcome is unknown
   */
  public JobStatus await(JobStatus known, Watcher watcher)
      throws IOException, InterruptedException {
    if (known.getRepeated()) {
      return known;
    }
    JobStatus job = known;
    // The answer to a change has no recipe, so even a job that has ended is asked for once.
    do {
      if (job.getState() == JobState.RUNNING) {
        watcher.running(job);
      }
      job = nextStatus(job, watcher);
    } while (job.getState() == JobState.RUNNING);
    return job;
  }

  private JobStatus nextStatus(JobStatus last, Watcher watcher)
      throws Unreachable, InterruptedException {
    while (true) {
      try {
        return watch(last.getJob(), WATCH_MILLIS);
      } catch (Unreachable e) {
        watcher.outOfTouch(String.valueOf(e.getMessage()));
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.NOT_FOUND || last.getSubmittedMillis() == 0) {
          throw refused;
        }
        throw new Unreachable(
            "job %d is no longer remembered, so it may or may not have committed; look at %s before you repeat it"
                .formatted(
                    last.getJob(), last.getOutput().isEmpty() ? "its output" : last.getOutput()));
      }
    }
  }

  public JobStatus status(long job) throws Unreachable, InterruptedException {
    return watch(job, 0);
  }

  /** The same, with a running job's phases as they are just now. */
  public JobStatus explain(long job) throws Unreachable, InterruptedException {
    var watch = WatchJob.newBuilder().setJob(job).setExplain(true);
    return ask(JobRequest.newBuilder().setWatch(watch)).getStatus();
  }

  /** Of the job that wrote this folder. */
  public JobStatus statusOf(String output) throws Unreachable, InterruptedException {
    var watch = WatchJob.newBuilder().setOutput(output);
    return ask(JobRequest.newBuilder().setWatch(watch)).getStatus();
  }

  /** The unfinished and the recent jobs, oldest first. */
  public List<JobStatus> list() throws Unreachable, InterruptedException {
    return list(ListJobs.getDefaultInstance());
  }

  /** Oldest first. */
  public List<JobStatus> list(ListJobs filter) throws Unreachable, InterruptedException {
    List<JobStatus> jobs = new ArrayList<>();
    long before = 0;
    do {
      JobList page =
          ask(JobRequest.newBuilder().setList(filter.toBuilder().setBefore(before))).getList();
      jobs.addAll(page.getJobsList());
      before = page.getNext();
    } while (before != 0);
    return jobs.reversed();
  }

  /** Carries a failed job on from its finished tasks. A memory cap of 0 keeps the old one. */
  public JobStatus retry(long job, long memoryBytes) throws Unreachable, InterruptedException {
    var retry = RetryJob.newBuilder().setJob(job).setMemoryBytes(memoryBytes);
    return ask(JobRequest.newBuilder().setRetry(retry)).getStatus();
  }

  public JobStatus setPriority(long job, int priority) throws Unreachable, InterruptedException {
    var change = SetPriority.newBuilder().setJob(job).setPriority(priority);
    return ask(JobRequest.newBuilder().setSetPriority(change)).getStatus();
  }

  public JobStatus cancel(long job) throws Unreachable, InterruptedException {
    return ask(JobRequest.newBuilder().setCancel(job)).getStatus();
  }

  public List<AttemptLog> logs(long job) throws Unreachable, InterruptedException {
    return ask(JobRequest.newBuilder().setLogs(job)).getLogs().getAttemptsList();
  }

  private JobStatus watch(long job, int waitMillis) throws Unreachable, InterruptedException {
    var watch = WatchJob.newBuilder().setJob(job).setWaitMillis(waitMillis);
    return ask(JobRequest.newBuilder().setWatch(watch)).getStatus();
  }

  private JobReply ask(JobRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setJob(request)).getJob();
  }
}
