package org.deskfarm.peer.tasks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.node.Node;
import org.deskfarm.format.Digests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.DirectResult;
import org.deskfarm.format.wire.DirectResult.Outcome;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.net.BulkStream;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.LocalStore;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.TransferServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of direct queries, beside those that have the slots. Nothing is stored or synced.
 * A client brings the keys of what it reads, so it gains no right here.
 */
public final class DirectHost implements TransferServer.QueryHost {
  private static final Logger log = LoggerFactory.getLogger(DirectHost.class);

  /** Such a task bypasses the scheduler, so it must be small in every way. */
  private static final long MEMORY_BYTES = 256_000_000;

  private static final long MOST_MILLIS = 5_000;
  private static final long MOST_OUTPUT_BYTES = 12_000_000;
  private static final long MOST_INPUT_BYTES = 1_000_000_000;

  /** How many may run or wait, for each that may run. */
  private static final int SHORT_QUEUE = 2;

  private static final int LONG_QUEUE = 16;

  private final Tools tools;
  private final Node node;
  private final int atOnce;
  private final Semaphore turns;
  private final AtomicInteger admitted = new AtomicInteger();
  private final SecureRandom random = new SecureRandom();

  /** Runs as many at once as the peer has slots, so jobs keep half of its cores at least. */
  public DirectHost(Tools tools, Node node, int slots) {
    this.tools = tools;
    this.node = node;
    atOnce = slots;
    turns = new Semaphore(slots, true);
  }

  @Override
  public DirectResult run(DirectTask request, BulkStream client) throws InterruptedException {
    Identity.Role role = client.remote().role();
    if (atOnce == 0 || (role != Identity.Role.USER && role != Identity.Role.ADMIN)) {
      return only(Outcome.NOT_HERE);
    }
    try {
      if (admitted.incrementAndGet() > atOnce * (request.getPatient() ? LONG_QUEUE : SHORT_QUEUE)) {
        return only(Outcome.BUSY);
      }
      turns.acquire();
      try {
        return client.progress().ended()
            ? only(Outcome.NOT_HERE)
            : withMemory(request, task(request, client.remote()));
      } finally {
        turns.release();
      }
    } finally {
      admitted.decrementAndGet();
    }
  }

  /** Only what a stage needs is taken from the client, so that it can run nothing but SQL. */
  private Task task(DirectTask request, Identity user) {
    Task asked = request.getTask();
    // A real job's number is positive, and a real user's name has no space.
    long attempt = random.nextLong() & Long.MAX_VALUE & -ObjectIds.PER_ATTEMPT;
    byte[] circle = Digests.sha256().digest(request.getCircle().toByteArray());
    Task.Builder task =
        Task.newBuilder()
            .setAttempt(attempt)
            .setJob(-attempt)
            .setUser(
                request.getCircle().isEmpty()
                    ? "only " + user.name()
                    : "circle " + HexFormat.of().formatHex(circle))
            .setKey(asked.getKey())
            .setReducers(asked.getReducers());
    task.getProgramBuilder()
        .setRecords(RecordKind.CSV_ROWS)
        .setMemoryBytes(MEMORY_BYTES)
        .getStageBuilder()
        .setSql(asked.getProgram().getStage().getSql().toBuilder().clearStep())
        .addAllTables(asked.getProgram().getStage().getTablesList());
    asked
        .getShippedList()
        .forEach(
            file ->
                task.addShippedBuilder()
                    .setName(file.getName())
                    .setPath(file.getPath())
                    .setSnapshotDepth(file.getSnapshotDepth())
                    .setManifest(file.getManifest()));
    return (asked.hasReduce() ? task.setReduce(asked.getReduce()) : task.setMap(asked.getMap()))
        .build();
  }

  private DirectResult withMemory(DirectTask request, Task task) throws InterruptedException {
    var lent = new ArrayBlockingQueue<Boolean>(1);
    tools.loop().execute(() -> lent.add(node.borrowMemory(MEMORY_BYTES)));
    if (!lent.take()) {
      return only(Outcome.NOT_HERE);
    }
    AttemptFolders folders = tools.newAttemptFolders(task);
    try {
      return run(request, task, folders);
    } catch (IOException e) {
      log.info("A direct query's task failed on this PC: {}", e.toString());
      return only(Outcome.NOT_HERE);
    } finally {
      tools.loop().execute(() -> node.returnMemory(MEMORY_BYTES));
      folders.delete();
    }
  }

  private DirectResult run(DirectTask request, Task task, AttemptFolders folders)
      throws IOException, InterruptedException {
    List<Chunk> stored = storedInput(request, task);
    if (stored.stream().map(Chunk::getObject).distinct().mapToLong(ObjectRef::getSize).sum()
            > MOST_INPUT_BYTES
        || stored.stream().anyMatch(chunk -> chunk.getOnlySection() < 0)) {
      return only(Outcome.NEEDS_JOB);
    }
    tools.workers().warm(task);
    Path work = folders.prepare(AttemptFolders.WORK);
    Fetched<Extent> fetched =
        tools
            .transfers()
            .fetchToFiles(
                stored.stream().map(ObjectSlice::of).distinct().toList(),
                Locations.getDefaultInstance(),
                _ -> folders.own().resolve("chunks"),
                _ -> {});
    if (!fetched.missing().isEmpty()) {
      return only(Outcome.NEEDS_JOB);
    }
    Path carried = folders.own().resolve("carried");
    if (!request.getCarried().isEmpty()) {
      Files.write(carried, request.getCarried().toByteArray());
    }
    Workload workload =
        Workload.newBuilder()
            .setTask(task)
            .setScratch(work.toString())
            .setMostMillis(MOST_MILLIS)
            .addAllShipped(ChunkFetcher.withSections(fetched.found()))
            .addAllShipped(lyingIn(carried, request.getChunksList()))
            .addAllExtents(lyingIn(carried, request.getPiecesList()))
            .build();
    try (LocalStore.Use files = tools.storage().keepFilesOf(fetched.found().values().stream())) {
      if (files == null) {
        return only(Outcome.NOT_HERE);
      }
      TaskResult result = tools.workers().run(workload, (_, _) -> {});
      if (result.hasOutput()) {
        return withObjects(result.getOutput(), folders);
      }
      log.debug("A direct query's task failed: {}", result.getFailure().getBlame());
      heed(result.getFailure());
      return only(
          result.getFailure().getBlame() == Blame.HOST ? Outcome.NOT_HERE : Outcome.NEEDS_JOB);
    }
  }

  /** What a task has found out about this PC counts, though no attempt reports it. */
  private void heed(TaskFailure failure) throws InterruptedException {
    if (failure.getStuckBit()) {
      tools.loop().execute(node::reportStuckBit);
    } else if (failure.getBlame() == Blame.NOBODY && failure.getDamagedObject() != 0) {
      tools.storage().check(failure.getDamagedObject());
    }
  }

  private static List<Chunk> storedInput(DirectTask request, Task task) {
    Set<Long> carried = new HashSet<>();
    request.getChunksList().forEach(extent -> carried.add(extent.getObject()));
    return Stream.concat(
            task.getMap().getSplitsList().stream().flatMap(Splits::read),
            task.getShippedList().stream().flatMap(file -> Splits.read(file.getManifest())))
        .filter(chunk -> !carried.contains(chunk.getObject().getId()))
        .toList();
  }

  private static List<Extent> lyingIn(Path file, List<Extent> extents) {
    return extents.stream().map(each -> each.toBuilder().setFile(file.toString()).build()).toList();
  }

  private static DirectResult withObjects(TaskOutput output, AttemptFolders folders)
      throws IOException, InterruptedException {
    var result = DirectResult.newBuilder().setOutcome(Outcome.DONE).setOutput(output);
    long bytes = 0;
    for (ObjectRef object :
        Stream.concat(
                output.getRunsList().stream().map(MapOutput::getObject),
                output.getChunksList().stream().map(Chunk::getObject))
            .toList()) {
      Path file = folders.takeOut(AttemptFolders.WORK, object.getId());
      bytes += Files.size(file);
      if (bytes > MOST_OUTPUT_BYTES) {
        return only(Outcome.NEEDS_JOB);
      }
      ByteString sealed = UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file));
      result.addObjects(sealed);
    }
    return result.build();
  }

  private static DirectResult only(Outcome outcome) {
    return DirectResult.newBuilder().setOutcome(outcome).build();
  }
}
