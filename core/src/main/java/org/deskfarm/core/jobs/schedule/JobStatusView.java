package org.deskfarm.core.jobs.schedule;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobInput;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.Replication;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Stall;

/** A running job's status: what the log says, with what the leader sees of its attempts. */
public final class JobStatusView {
  private static final int NAMED = 10;

  /** Long enough for extra copies and parity to have made way. */
  private static final long STORING_MILLIS = 3_000;

  private record Part(String file, List<Chunk> chunks) {}

  private JobStatusView() {}

  public static JobStatus.Builder of(JobExecution run, SchedulerContext context) {
    JobStatus.Builder status = run.job.history.status().toBuilder();
    status.setRunningAttempts(run.attempts().size()).setTaskStatus(run.taskStatus());
    status.setSplits(run.job.splits.count()).setWarning(roomWarning(run, context));
    Stall stall = stall(run, context.store).toBuilder().setObstacle(obstacle(run, context)).build();
    if ((stall.getChunks() > 0 || !stall.getObstacle().isEmpty())
        && context.sessionManager.settled()) {
      status.setStall(stall);
    }
    return status;
  }

  /** What stops the job, other than absent input; empty if nothing does. */
  static String obstacle(JobExecution run, SchedulerContext context) {
    String noCrew = whyNoCrew(run, context);
    return noCrew.isEmpty() ? obstacleToWork(run, context) : noCrew;
  }

  /** Whether some PC could work for the job, all its input is in reach, and no job keeps it out. */
  static boolean couldStart(JobExecution run, SchedulerContext context) {
    return context.workers().stream().allMatch(worker -> worker.attempts.isEmpty())
        && whyNoCrew(run, context).isEmpty()
        && run.planner.stranded().splits().isEmpty();
  }

  private static String whyNoCrew(JobExecution run, SchedulerContext context) {
    if (context.workers().isEmpty()) {
      return "no PC that is present has a slot for tasks";
    } else if (context.eligible.of(run.job).isEmpty()) {
      return "its tasks may need %d MB, and only PCs that are away or have no slots allow that much"
          .formatted(TaskMemory.megabytes(run.job.taskMemory()));
    }
    return "";
  }

  private static String obstacleToWork(JobExecution run, SchedulerContext context) {
    List<String> hosts = run.planner.failures.awaitedHosts(run.attempts());
    if (!hosts.isEmpty()) {
      return "its tasks have run only on PCs that are away or busy: "
          + named(hosts)
          + JobStates.LAST_FAILURE
          + run.planner.failures.lastLack;
    }
    if (run.attempts().stream().allMatch(each -> each.stage == Stage.FETCHING)) {
      List<String> holders = run.exchange.awaitedHolders();
      if (!holders.isEmpty()) {
        return "finished work is on PCs that are away, and is done again if none is back soon: "
            + named(holders);
      }
      List<String> untried = run.planner.urgent.awaitedForLastTries();
      if (!untried.isEmpty()) {
        return "a task keeps failing, and its last try waits up to 2 minutes for a PC that is busy:"
            + " "
            + named(untried);
      }
      if (!run.planner.doubts.obstacle().isEmpty()) {
        return run.planner.doubts.obstacle();
      }
    }
    if (!run.commit.obstacle().isEmpty()) {
      return run.commit.obstacle();
    }
    String refusal = context.store.writeRefusal();
    long since = context.now() - STORING_MILLIS;
    boolean refused =
        !refusal.isEmpty()
            && run.attempts().stream()
                .anyMatch(
                    each ->
                        each.stage == Stage.STORING && !each.reported && each.stageSince < since);
    return refused
        ? "its output can't be stored: " + refusal
        : run.stallDetector.obstacle(context.now());
  }

  private static String named(List<String> peers) {
    return String.join(", ", peers.stream().limit(NAMED).toList());
  }

  /** Known as soon as a sample, or else the first map, has shown how large the shuffle is. */
  private static String roomWarning(JobExecution run, SchedulerContext context) {
    // Three copies of each run, and what the reducers gather.
    double needed = (Replication.COPIES + 1) * run.planner.shuffleBytesToCome();
    long free =
        context.sessionManager.present().stream()
            .mapToLong(peer -> peer.disk().getFreeBytes())
            .sum();
    if (needed <= free || !context.sessionManager.settled()) {
      return "";
    }
    return String.format(
        Locale.ROOT,
        "it may not fit: its shuffle needs about %,.0f MB more of temporary room, and the PCs"
            + " present have %,d MB free. Spare copies and parity make way first, and then it waits"
            + " for room",
        needed / 1e6,
        free / 1_000_000);
  }

  /** Some chunks of input and of shipped files that the job needs, and can't reach. */
  public static List<Long> missingObjects(JobExecution run, ObjectLocations store) {
    return missingObjects(missingParts(run, run.planner.stranded().splits(), store), store);
  }

  private static List<Long> missingObjects(List<Part> parts, ObjectLocations store) {
    return parts.stream()
        .flatMap(part -> Tasks.objects(part.chunks).stream())
        .distinct()
        .filter(object -> !store.readable(object))
        .toList();
  }

  private static List<Part> missingParts(
      JobExecution run, List<Integer> stranded, ObjectLocations store) {
    JobInput splits = run.job.splits;
    List<ShippedFile> code = run.job.spec.getShippedList();
    return Stream.concat(
            stranded.stream().map(s -> new Part(splits.path(s), splits.chunks(s))),
            code.stream()
                .map(
                    f ->
                        new Part(
                            StageIds.isStage(run.job.id()) ? f.getPath() : f.getName(),
                            Splits.read(f.getManifest()).toList())))
        .filter(part -> !Tasks.objects(part.chunks).stream().allMatch(store::readable))
        .toList();
  }

  private static Stall stall(JobExecution run, ObjectLocations store) {
    Planner.Stranded stranded = run.planner.stranded();
    List<Part> parts = missingParts(run, stranded.splits(), store);
    List<Long> missing = missingObjects(parts, store);
    Stream<String> absent = missing.stream().flatMap(object -> store.awayHolders(object).stream());
    return Stall.newBuilder()
        .setChunks(missing.size() + stranded.more())
        .addAllFiles(parts.stream().map(Part::file).distinct().limit(NAMED).toList())
        .addAllAbsentPeers(absent.distinct().limit(NAMED).toList())
        .build();
  }
}
