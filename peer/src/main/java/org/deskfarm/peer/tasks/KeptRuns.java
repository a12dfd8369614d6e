package org.deskfarm.peer.tasks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.transfer.ObjectSlice;

/** What an attempt of an incremental job does besides: reading the base, folding, and checking. */
final class KeptRuns {
  /** Runs one step in a worker. */
  interface Worker {
    TaskResult run(Workload step) throws InterruptedException;
  }

  private static final Set<Blame> NO_SIGN_OF_NEED = Set.of(Blame.NOBODY, Blame.CORRUPTION);
  private static final int MOST_DESCRIBED = 300;

  /** A hermetic run may take so many times as long as the plain one, and this much more. */
  private static final int SLOWDOWN = 4;

  private static final long SLACK_MILLIS = 30_000;

  private KeptRuns() {}

  /**
   * A range's runs in the base. Like any file's chunks, they are rebuilt from parity if need be.
   */
  static List<Extent> fetchBase(
      ReduceTask reduce, ChunkFetcher fetcher, Path folder, LongConsumer progress)
      throws IOException, InterruptedException, ChunkFetcher.OutOfReach {
    Map<Long, Long> digests = new LinkedHashMap<>();
    reduce.getBaseList().forEach(run -> digests.put(run.getObject().getId(), run.getDigest()));
    List<Extent> extents = new ArrayList<>();
    for (Extent extent :
        fetcher.fetch(
            List.copyOf(digests.keySet()),
            object -> ObjectSlice.ofSection(object, 0),
            Locations.getDefaultInstance(),
            folder,
            progress)) {
      extents.add(
          extent.toBuilder().setDigest(requireNonNull(digests.get(extent.getObject()))).build());
    }
    return extents;
  }

  static TaskResult run(TaskName name, Workload workload, AttemptFolders folders, Worker worker)
      throws IOException, InterruptedException {
    if (workload.getTask().getReduce().hasFold()) {
      return foldAndReduce(workload, folders, worker);
    }
    return name.getCheck() ? check(workload, worker) : worker.run(workload);
  }

  /**
   * A map that needs something from outside its job may have changed for any split, however alike
   * this one's records are. So it runs again without that, and may then fail, differ or never end.
   */
  private static TaskResult check(Workload workload, Worker worker)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    TaskResult plain = worker.run(workload);
    if (!plain.hasOutput()) {
      return plain;
    }
    TaskResult.Builder result = plain.toBuilder();
    result.getOutputBuilder().clearRuns();
    if (workload.getTask().getProgram().getJava().getSelfContained()
        || !Platform.CURRENT.canBeHermetic()) {
      return result.build();
    }
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);

    TaskResult hermetic =
        worker.run(
            withUpperIds(workload.toBuilder())
                .setHermetic(true)
                .setMostMillis(SLOWDOWN * millis + SLACK_MILLIS)
                .build());
    if (!hermetic.hasOutput()) {
      return !hermetic.hasFailure() || NO_SIGN_OF_NEED.contains(hermetic.getFailure().getBlame())
          ? hermetic
          : result.setHermeticFailure(describe(hermetic)).build();
    }
    boolean alike =
        hermetic.getOutput().getSplitHashesList().equals(plain.getOutput().getSplitHashesList());
    return result.setHermeticFailure(alike ? "" : "it gave other records").build();
  }

  /** A script names the file that it was denied on its standard error. */
  private static String describe(TaskResult failed) {
    String words =
        failed
            .getLog()
            .lines()
            .filter(line -> line.contains("ermission denied"))
            .reduce((_, later) -> later)
            .orElse(failed.getFailure().getMessage());
    return words.substring(0, Math.min(words.length(), MOST_DESCRIBED)).strip();
  }

  /** Its objects take the upper half of the attempt's ids. */
  private static Workload.Builder withUpperIds(Workload.Builder step) {
    step.getTaskBuilder().setAttempt(step.getTask().getAttempt() + ObjectIds.PER_ATTEMPT / 2);
    return step;
  }

  /**
   * The fold is a task of its own to the worker. So it has its own instance of the job, which is
   * denied the reduce's parameters and shares no static field with the one that has them.
   */
  private static TaskResult foldAndReduce(Workload workload, AttemptFolders folders, Worker worker)
      throws IOException, InterruptedException {
    Set<Long> apart = Set.copyOf(workload.getTask().getReduce().getFold().getApartList());
    Path foldScratch = folders.prepare(AttemptFolders.FOLD);
    Workload.Builder fold = workload.toBuilder().clearExtents().setScratch(foldScratch.toString());
    Workload.Builder reduce = workload.toBuilder().clearExtents();
    for (Extent extent : workload.getExtentsList()) {
      (apart.contains(extent.getDigest()) ? reduce : fold).addExtents(extent);
    }
    Task.Builder task = withUpperIds(fold).getTaskBuilder();
    task.getReduceBuilder().setFolding(true);
    workload
        .getTask()
        .getProgram()
        .getReduceParametersList()
        .forEach(task.getProgramBuilder()::removeParameters);
    TaskResult folded = worker.run(fold.build());
    if (!folded.hasOutput()) {
      return folded;
    }
    TaskOutput.Builder base = folded.getOutput().toBuilder().clearCounters();
    for (MapOutput run : base.getRunsList()) {
      long id = run.getObject().getId();
      Path file = folders.takeOut(AttemptFolders.FOLD, id);
      reduce.addExtents(ObjectIndex.extent(id, file, 0, 1).toBuilder().setDigest(run.getDigest()));
    }
    TaskResult result = worker.run(reduce.build());
    return result.hasOutput()
        ? result.toBuilder().setOutput(result.getOutput().toBuilder().setFold(base)).build()
        : result;
  }
}
