package org.deskfarm.peer.tasks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ReduceTask;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.transfer.Piece;

/** What an attempt of an incremental job does besides: reading the base, folding, and checking. */
final class KeptRuns {
  /** Runs one step in a worker. */
  interface Worker {
    TaskResult run(Workload step) throws InterruptedException;
  }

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
            object -> Piece.ofSection(object, 0),
            Locations.getDefaultInstance(),
            folder,
            progress)) {
      extents.add(
          extent.toBuilder().setDigest(requireNonNull(digests.get(extent.getObject()))).build());
    }
    return extents;
  }

  static TaskResult run(TaskName name, Workload workload, Worker worker)
      throws IOException, InterruptedException {
    if (workload.getTask().getReduce().hasFold()) {
      return foldAndReduce(workload, worker);
    }
    TaskResult result = worker.run(workload);
    return name.getCheck() && result.hasOutput()
        ? result.toBuilder().setOutput(result.getOutput().toBuilder().clearRuns()).build()
        : result;
  }

  /**
   * The fold is a task of its own to the worker. So it has its own instance of the job, which is
   * denied the reduce's parameters and shares no static field with the one that has them.
   */
  private static TaskResult foldAndReduce(Workload workload, Worker worker)
      throws IOException, InterruptedException {
    Set<Long> apart = Set.copyOf(workload.getTask().getReduce().getFold().getApartList());
    Path scratch = Path.of(workload.getScratch());
    Path foldScratch = Files.createDirectory(scratch.resolveSibling("fold"));
    Workload.Builder fold = workload.toBuilder().clearExtents().setScratch(foldScratch.toString());
    Workload.Builder reduce = workload.toBuilder().clearExtents();
    for (Extent extent : workload.getExtentsList()) {
      (apart.contains(extent.getDigest()) ? reduce : fold).addExtents(extent);
    }
    // Its objects take the upper half of the attempt's ids.
    Task.Builder task = fold.getTaskBuilder();
    task.setAttempt(task.getAttempt() + ObjectIds.PER_ATTEMPT / 2)
        .getReduceBuilder()
        .setFolding(true);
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
      Path file =
          Files.move(foldScratch.resolve(ObjectIds.name(id)), scratch.resolve(ObjectIds.name(id)));
      reduce.addExtents(ObjectIndex.extent(id, file, 0, 1).toBuilder().setDigest(run.getDigest()));
    }
    TaskResult result = worker.run(reduce.build());
    return result.hasOutput()
        ? result.toBuilder().setOutput(result.getOutput().toBuilder().setFold(base)).build()
        : result;
  }
}
