package org.deskfarm.lab.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.JavaJob;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.lab.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * Checks the promises on a real cluster. Clients work while faults play; then the faults stop,
 * every job must end and every name must be readable; then the whole record is judged.
 */
public final class Audit {
  /** How long a cluster has for each step of its recovery, once the faults have stopped. */
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * What a run did, and what it found.
   *
   * @param faults how often a peer met each kind
   */
  public record Verdict(
      long operations,
      long unanswered,
      long puts,
      long reads,
      long commits,
      long mapsRerun,
      Map<String, Long> faults,
      List<String> violations) {}

  private final History history = new History();
  private final Clerk.Setting setting;
  private final Consumer<String> progress;

  /** It touches only a new folder of its own in the store, and the local folder {@code scratch}. */
  public Audit(Path profile, Path scratch, Consumer<String> progress)
      throws IOException, InvalidJobException {
    Path jar = Scatter.pack(scratch.resolve("scatter.jar"));
    JavaJob job = JavaJob.inspect(jar, Scatter.class.getName(), Map.of());
    this.setting = new Clerk.Setting(profile, "/audit-" + UUID.randomUUID(), scratch, job, history);
    this.progress = progress;
  }

  /**
   * Leaves the record in {@code history.txt}, and removes its files from the store if all was well.
   *
   * @param victim the cluster to play faults on, or null to leave any faults to others
   */
  public Verdict run(Duration time, long seed, @Nullable LocalCluster victim)
      throws IOException, InterruptedException {
    try (var auditor = new Clerk(Workload.CLIENTS, setting, RECOVERY)) {
      // A cluster that can't be reached at all is an error, and no finding.
      auditor.cluster().status();
      try {
        work(time, new SplittableRandom(seed), victim, auditor.cluster());
        progress.accept("Reading everything back from " + setting.root());
        awaitJobs(auditor);
        readEverything(auditor);
        awaitRepair(auditor.cluster(), setting.root());
      } catch (IOException | Refused e) {
        history.complaints.add("the cluster did not recover: " + e.getMessage());
      }
      history.write(setting.scratch().resolve("history.txt"));
      List<String> violations = history.violations(victim != null);
      if (violations.isEmpty()) {
        auditor.cluster().names().remove(setting.root(), true, false);
        auditor.cluster().names().emptyTrash(setting.root());
      }
      return verdict(violations);
    }
  }

  private void work(
      Duration time, SplittableRandom random, @Nullable LocalCluster victim, Cluster cluster)
      throws IOException, InterruptedException {
    var workload = new Workload(setting);
    try (ExecutorService clients = Executors.newFixedThreadPool(Workload.CLIENTS)) {
      try {
        for (int client = 0; client < Workload.CLIENTS; client++) {
          clients.execute(client(workload, client, random.split()));
        }
        if (victim == null) {
          Thread.sleep(time);
        } else {
          var saboteur = new Saboteur(victim, cluster, setting, random, progress);
          while (history.now() < time.toNanos()) {
            saboteur.playSpell();
          }
        }
        workload.stop();
        clients.shutdown();
        if (!clients.awaitTermination(RECOVERY.toSeconds(), TimeUnit.SECONDS)) {
          throw new IOException("a client still waits; jobs: " + running(cluster.jobs().list()));
        }
      } finally {
        workload.stop();
        clients.shutdownNow();
      }
    }
  }

  private Runnable client(Workload workload, int number, SplittableRandom random) {
    return () -> {
      try {
        workload.run(number, random);
      } catch (InterruptedException _) {
        // The run was cut short, and says why itself.
      } catch (IOException | RuntimeException e) {
        history.complaints.add("client " + number + " was stopped by " + e);
      }
    };
  }

  /** Some jobs have nobody waiting for them, because their submit went unanswered. */
  private void awaitJobs(Clerk auditor) throws IOException, InterruptedException {
    long start = System.nanoTime();
    List<JobStatus> jobs = auditor.jobs();
    while (!running(jobs).isEmpty()) {
      pause(start, "jobs still run: " + running(jobs));
      jobs = auditor.jobs();
    }
    jobs.stream()
        .collect(groupingBy(JobStatus::getName, counting()))
        .forEach(
            (name, count) -> {
              if (count > 1) {
                history.complaints.add("one submit of " + name + " made " + count + " jobs");
              }
            });
  }

  private void readEverything(Clerk auditor) throws InterruptedException {
    long start = System.nanoTime();
    for (int shelf : history.byShelf().keySet()) {
      for (String name : Shelf.NAMES) {
        Answer answer = auditor.get(shelf, name);
        while (answer.kind() == Answer.Kind.FAILED && !isOverdue(start)) {
          answer = auditor.get(shelf, name);
        }
        if (!answer.isDefinite()) {
          history.complaints.add(
              "promise 1: %s on shelf %d can't be read in the end: %s"
                  .formatted(name, shelf, answer));
        }
      }
    }
  }

  /** Waits until every chunk under a path can be read, and has three copies. */
  static void awaitRepair(Cluster cluster, String path) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      FsckReport report = cluster.names().fsck(path);
      if (report.getUnderReplicated() + report.getUnreachable() + report.getCorrupt() == 0) {
        return;
      }
      pause(start, "fsck still reports " + report);
    }
  }

  private static void pause(long start, String otherwise) throws IOException, InterruptedException {
    if (isOverdue(start)) {
      throw new IOException("after " + RECOVERY.toSeconds() + " s, " + otherwise);
    }
    Thread.sleep(POLL);
  }

  private static boolean isOverdue(long start) {
    return System.nanoTime() - start > RECOVERY.toNanos();
  }

  private static List<JobStatus> running(List<JobStatus> jobs) {
    return jobs.stream().filter(job -> job.getState() == JobState.RUNNING).toList();
  }

  private Verdict verdict(List<String> violations) {
    return new Verdict(
        history.operations.size(),
        history.operations.stream().filter(each -> each.answer().equals(Answer.UNKNOWN)).count(),
        succeeded(call -> call instanceof ShelfCall.Put),
        succeeded(call -> call instanceof ShelfCall.Get),
        succeeded(call -> call instanceof ShelfCall.Finish finish && finish.committed()),
        history.reruns.stream().mapToLong(History.Rerun::maps).sum(),
        history.outages.stream()
            .collect(groupingBy(History.Outage::fault, TreeMap::new, counting())),
        violations);
  }

  private long succeeded(Predicate<ShelfCall> kind) {
    return history.operations.stream()
        .filter(each -> kind.test(each.call()) && each.answer().kind() == Answer.Kind.DONE)
        .count();
  }
}
