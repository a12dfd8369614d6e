package org.deskfarm.peer.tasks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.engine.worker.Workers;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.transfer.LocalStore;
import org.deskfarm.transfer.Parallel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt from start to finish, on a thread of its own: fetch the input, compute in a slot,
 * then store three copies of the output while the slot does something else.
 */
final class AttemptRun implements Runnable {
  private static final Logger log = LoggerFactory.getLogger(AttemptRun.class);

  private static final long STORE_RETRY_MILLIS = 300;

  /** Bytes moved are told this seldom, since the leader hears of them only with a heartbeat. */
  private static final long PROGRESS_NANOS = MILLISECONDS.toNanos(100);

  private static final int MOST_STORED_AT_ONCE = 4;

  private final StartAttempt order;
  private final Task task;
  private final TaskName name;
  private final TaskSlots.Ticket ticket;
  private final JobSpace space;
  private final Tools tools;
  private final AttemptFolders folders;
  private final AttemptDone.Builder done = AttemptDone.newBuilder();
  private final AtomicLong movedBytes = new AtomicLong();
  private final AtomicLong crossingBytes = new AtomicLong();
  private volatile long toldAt = System.nanoTime();
  private long lapStart = System.nanoTime();

  AttemptRun(StartAttempt order, TaskSlots.Ticket ticket, JobSpace space, Tools tools) {
    this.order = order;
    task = order.getTask();
    name = order.getName();
    this.ticket = ticket;
    this.space = space;
    this.tools = tools;
    folders = space.takeFolders(task);
  }

  @Override
  public void run() {
    tools.transfers().grace().attemptBegan();
    try {
      Workload workload = fetch();
      TaskResult result;
      var extents =
          Stream.concat(workload.getExtentsList().stream(), workload.getShippedList().stream());
      try (LocalStore.Use files = tools.storage().keepFilesOf(extents)) {
        if (files == null) {
          // The store has given up a copy since it was found here. That is no failure.
          space.distrust(order);
          return;
        }
        result = compute(workload);
      }
      if (result.hasOutput()) {
        store(result.getOutput());
      } else if (result.getFailure().getBlame() == Blame.NOBODY) {
        distrustInput(result.getFailure().getDamagedObject());
      }
      done.setResult(result);
    } catch (InterruptedException | ChunkFetcher.OutOfReach givenUp) {
      // With no result, the attempt counts against nobody.
    } catch (DamagedObjectException e) {
      fail(Blame.NOBODY, "Its output was damaged before it was stored: " + e.getMessage());
    } catch (IOException | RuntimeException e) {
      log.warn("An attempt at job {} failed on this PC", task.getJob(), e);
      fail(Blame.HOST, "The PC could not run the task: " + e);
    } finally {
      tools.transfers().grace().attemptEnded();
      logTimes();
      // Even reading a builder changes it, so the loop must not share this thread's.
      AttemptDone ended = done.build();
      tools.loop().execute(() -> ticket.close(ended));
      if (order.hasBand()) {
        space.gathering(order.getBand()).release(task.getAttempt());
      }
      if (ended.getResult().hasOutput()) {
        space.giveBack(folders);
      } else {
        folders.delete();
      }
    }
  }

  private Workload fetch() throws IOException, InterruptedException, ChunkFetcher.OutOfReach {
    tools.workers().warm(task);
    Path work = folders.prepare(AttemptFolders.WORK);
    var workload = Workload.newBuilder().setTask(task).setScratch(work.toString());
    workload.addAllShipped(space.code(order, this::count)).addAllExtents(input());
    done.getTimesBuilder().setFetchMillis(lap());
    return workload.build();
  }

  private List<Extent> input() throws IOException, InterruptedException, ChunkFetcher.OutOfReach {
    if (task.getReduce().getMerges()) {
      return List.of();
    } else if (task.hasReduce()) {
      List<Extent> extents =
          KeptRuns.fetchBase(task.getReduce(), tools.chunks(), folders.own(), this::count);
      extents.addAll(
          space
              .gathering(order.getBand())
              .await(task.getAttempt(), name.getRange(), this::tellMoved));
      return extents;
    }
    var chunks = task.getMap().getSplitsList().stream().flatMap(Splits::read);
    return tools.chunks().fetch(chunks, order.getRecipes(), folders.own(), this::count);
  }

  private void count(long bytes) {
    long total = movedBytes.addAndGet(bytes);
    long now = System.nanoTime();
    if (now - toldAt >= PROGRESS_NANOS) {
      toldAt = now;
      tellMoved(total);
    }
  }

  private void tellMoved(long total) {
    tools
        .loop()
        .execute(
            () -> {
              ticket.moved(total);
              ticket.crossing(Math.max(0, crossingBytes.get()));
            });
  }

  private TaskResult compute(Workload workload) throws IOException, InterruptedException {
    var slot = new CountDownLatch(1);
    tools.loop().execute(() -> ticket.ready(slot::countDown));
    slot.await();
    lap();
    TaskResult result = KeptRuns.run(name, workload, folders, this::runStep);
    done.getTimesBuilder().setRunMillis(lap());
    if (task.hasMap()) {
      space.mapped(workload.getExtentsList());
    }
    return result;
  }

  private TaskResult runStep(Workload step) throws InterruptedException {
    try {
      return tools.workers().run(step, this::tell);
    } finally {
      if (Workers.reachesFiles(task)) {
        tools.restoreModes().run();
      }
    }
  }

  private void store(TaskOutput output) throws IOException, InterruptedException {
    List<OutputPlace> objects = OutputPlace.of(order, output, tools.self().getFloor());
    objects.stream()
        .filter(OutputPlace::crosses)
        .forEach(each -> crossingBytes.addAndGet(each.object().getSize()));
    tellMoved(movedBytes.get());
    tools.loop().execute(ticket::computed);
    Map<OutputPlace, StoredObject> stored = new ConcurrentHashMap<>();
    Parallel.forEach(objects, MOST_STORED_AT_ONCE, each -> stored.put(each, store(each)));
    objects.forEach(each -> done.addStored(stored.get(each)));
    done.getTimesBuilder().setStoreMillis(lap());
  }

  /** With too few peers or no leader, the output waits here until there are, or it is retired. */
  private StoredObject store(OutputPlace output) throws IOException, InterruptedException {
    ObjectRef object = output.object();
    LongConsumer progress =
        bytes -> {
          crossingBytes.addAndGet(output.crosses() ? -bytes : 0);
          // Or the leader would take a queue for a standstill, and lengthen it with a backup.
          count(Math.max(1, bytes));
        };
    if (Long.compareUnsigned(object.getId() - task.getAttempt(), ObjectIds.PER_ATTEMPT) >= 0) {
      throw new DamagedObjectException(object.getId(), "its id is not one of this attempt's");
    }
    Path file = folders.takeOut(AttemptFolders.WORK, object.getId());
    while (true) {
      try {
        return tools.transfers().store(object, file, output.place(), progress);
      } catch (Refused | Requests.Unreachable notNow) {
        tell(1, "waiting to store output: " + notNow.getMessage());
        Thread.sleep(STORE_RETRY_MILLIS);
      }
    }
  }

  private void distrustInput(long damaged) throws IOException, InterruptedException {
    space.distrust(order);
    if (damaged != 0) {
      tools.storage().check(damaged);
    }
  }

  private void tell(double fraction, String status) {
    tools
        .loop()
        .execute(
            () -> {
              ticket.waiting(tools.workers().mostlyWaits(task.getJob()));
              ticket.progress(fraction, status);
            });
  }

  private void fail(Blame blame, String message) {
    var failure = TaskFailure.newBuilder().setBlame(blame).setMessage(message);
    done.setResult(TaskResult.newBuilder().setFailure(failure));
  }

  private void logTimes() {
    TaskTimes times = done.getTimes();
    log.debug(
        "Job {}, {} {}: {} after {} ms of fetching, {} of computing, {} of storing, {} unfinished",
        task.getJob(),
        (order.getReplaces() == 0 ? "" : "repeated ") + (task.hasReduce() ? "reduce" : "map"),
        task.hasReduce() ? name.getRange() : task.getMap().getIndex(),
        done.getResult().getResultCase(),
        times.getFetchMillis(),
        times.getRunMillis(),
        times.getStoreMillis(),
        lap());
  }

  private long lap() {
    long start = lapStart;
    lapStart = System.nanoTime();
    return NANOSECONDS.toMillis(lapStart - start);
  }
}
