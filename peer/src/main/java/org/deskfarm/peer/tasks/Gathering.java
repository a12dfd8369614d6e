package org.deskfarm.peer.tasks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.core.transfer.ListReader;
import org.deskfarm.core.transfer.RangeCopy;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.RangeSource;
import org.deskfarm.format.wire.ReadGathered;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.PooledThread;
import org.deskfarm.transfer.RunReader;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers this peer's ranges of one band while the job's maps still run, without taking a slot. A
 * thread watches over the reads that the {@link FetchPlanner} decides on.
 */
final class Gathering implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Gathering.class);

  private static final long PAUSE_MILLIS = 200;

  /** Less than it takes a new read to count as standing still. */
  private static final long IDLE_MILLIS = 1_000;

  /** A read that brings less than this between two pieces of news is standing still. */
  private static final long PROGRESS_BYTES = 1 << 20;

  /** Each range's pieces go to a file of their own, unless there are more ranges than this. */
  private static final int MOST_FILES = 128;

  private final long job;
  private final Band band;
  private final Requests requests;
  private final Path folder;
  private final PieceMemory.Folder memory;
  private final RunReader reader;
  private final AtomicLong fetchedBytes = new AtomicLong();
  private final Transfers transfers;
  private final PooledThread supervisor;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition toPlan = lock.newCondition();
  private final Condition gathered = lock.newCondition();

  // Guarded by lock.
  private final FetchPlanner<Extent> planner;
  private final Set<Integer> files = new HashSet<>();

  /** By attempt, the range that it reduces. */
  private final Map<Long, Integer> inUse = new HashMap<>();

  private List<Integer> ordered = List.of();
  private final Map<Object, PooledThread> reads = new HashMap<>();
  private boolean rangesChanged;
  private boolean closed;
  private boolean reporting;
  private int waiting;
  private @Nullable IOException failure;

  Gathering(
      long job,
      Band band,
      Contact self,
      Requests requests,
      Transfers transfers,
      Path folder,
      PieceMemory pieceMemory) {
    memory = pieceMemory.newFolder();
    this.job = job;
    this.band = band;
    this.requests = requests;
    this.folder = folder;
    planner =
        new FetchPlanner<>(
            job, band.getNumber(), self, transfers::isSuspect, new SplittableRandom());
    reader =
        transfers.runReader(
            section -> onDisk(fileNumber(section)),
            (section, length) -> memory.take(fileNumber(section), length));
    this.transfers = transfers;
    supervisor = PooledThread.start(this::supervise);
  }

  /** Names the ranges to fetch ahead of their reduces. */
  void order(List<Integer> ranges, List<RangeSource> sources) {
    change(
        () -> {
          sources.forEach(source -> planner.copyFrom(source.getRange(), source.getHome()));
          ordered = ranges;
          regather();
        });
  }

  void heard(RunListing news) {
    change(() -> planner.heard(news));
  }

  /** One of a range's pieces could not be read. If none has vanished, any may be damaged. */
  void drop(int range) {
    change(
        () -> {
          if (!dropVanished(range)) {
            planner.drop(range, _ -> true);
          }
        });
  }

  /** A piece of a run that this peer held lay in that copy, which the store may have given up. */
  private boolean dropVanished(int range) {
    Map<String, Boolean> gone = new HashMap<>();
    if (!planner.drop(
        range, piece -> gone.computeIfAbsent(piece.getFile(), file -> !new File(file).exists()))) {
      return false;
    }
    try {
      reader.forgetRemoved();
    } catch (IOException e) {
      fail(e);
    }
    toPlan.signal();
    return true;
  }

  List<Extent> gathered(int range) {
    lock.lock();
    try {
      return List.copyOf(planner.gathered(range).values());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Waits until a range's piece of every run is here. Whatever the outcome, the range is kept until
   * the attempt {@linkplain #release releases} it.
   *
   * @param progress hears now and then of all the bytes that have been gathered
   * @throws IOException if this peer's own disk fails
   */
  List<Extent> await(long attempt, int range, LongConsumer progress)
      throws IOException, InterruptedException {
    lock.lock();
    try {
      failure = null;
      waiting++;
      change(
          () -> {
            inUse.put(attempt, range);
            regather();
          });
      for (long toldAt = now(); !planner.whole(range) || dropVanished(range); ) {
        if (failure != null) {
          throw failure;
        }
        var _ = gathered.await(PAUSE_MILLIS, MILLISECONDS);
        if (now() - toldAt >= PAUSE_MILLIS) {
          toldAt = now();
          progress.accept(fetchedBytes.get());
        }
      }
      return planner.pieces(range);
    } finally {
      waiting--;
      lock.unlock();
    }
  }

  /** Does nothing for an attempt that ended before it awaited its range. */
  void release(long attempt) {
    change(
        () -> {
          inUse.remove(attempt);
          regather();
        });
  }

  @Override
  public void close() {
    supervisor.interrupt();
  }

  private void regather() {
    Set<Integer> ranges = new TreeSet<>(ordered);
    ranges.addAll(inUse.values());
    planner.gather(ranges);
    rangesChanged = true;
  }

  private void ask(ListReader.Ask ask) {
    ListPages pages = ListPages.getDefaultInstance();
    try {
      Contact keeper = ask.keeper;
      pages =
          keeper == null
              ? askLeader(JobRequest.newBuilder().setReadList(ask.request)).getPages()
              : transfers.readList(keeper, ask.request);
    } catch (IOException | InterruptedException | Refused unanswered) {
      // Somebody else is asked.
    } catch (RuntimeException e) {
      fail(e);
    }
    ListPages answer = pages;
    progress(
        () -> {
          reads.remove(ask);
          planner.answered(ask, answer, now());
        });
  }

  private void report(MissedRuns missed) {
    try {
      var _ = askLeader(JobRequest.newBuilder().setMissedRuns(missed));
    } catch (IOException | InterruptedException | Refused unheard) {
      // The next leader is told, unless this gathering is about to be closed.
    } finally {
      quietly(
          () -> {
            reads.remove(missed);
            reporting = false;
          });
    }
  }

  private JobReply askLeader(JobRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setJob(request)).getJob();
  }

  private void supervise() {
    List<PooledThread> running;
    lock.lock();
    try {
      while (true) {
        rangesChanged = true;
        dispatch();
        var _ = toPlan.await(planner.idle() ? IDLE_MILLIS : PAUSE_MILLIS, MILLISECONDS);
      }
    } catch (InterruptedException over) {
      closed = true;
      running = List.copyOf(reads.values());
    } finally {
      lock.unlock();
    }
    running.forEach(PooledThread::interrupt);
    running.forEach(PooledThread::interruptAndJoin);
    try {
      reader.close();
    } catch (IOException e) {
      // What is left of the files goes with their folder.
    }
    memory.delete();
    Folders.delete(folder);
  }

  private void dispatch() {
    if (closed) {
      return;
    }
    try {
      if (rangesChanged) {
        rangesChanged = false;
        matchFilesToRanges();
      }
      for (RangeCopy copy : planner.copies(now(), waiting > 0)) {
        reads.put(copy, PooledThread.start(() -> copy(copy)));
      }
      for (FetchPlanner.Read read : planner.plan(now(), waiting > 0)) {
        reads.put(read, PooledThread.start(() -> read(read)));
      }
      for (ListReader.Ask ask : planner.asks(now())) {
        reads.put(ask, PooledThread.start(() -> ask(ask)));
      }
      MissedRuns missed = reporting ? null : planner.report(now());
      if (missed != null) {
        reporting = true;
        reads.put(missed, PooledThread.start(() -> report(missed)));
      }
    } catch (IOException | RuntimeException e) {
      rangesChanged = true;
      fail(e);
    }
  }

  private void matchFilesToRanges() throws IOException {
    Set<Integer> needed = new HashSet<>();
    planner.rangesInUse().forEach(range -> needed.add(range % MOST_FILES));
    for (int spent : List.copyOf(files)) {
      if (!needed.contains(spent)) {
        files.remove(spent);
        Path inMemory = memory.giveBack(spent);
        if (inMemory != null) {
          reader.delete(inMemory);
        }
        reader.delete(onDisk(spent));
      }
    }
    if (!files.containsAll(needed)) {
      Files.createDirectories(folder);
      files.addAll(needed);
    }
  }

  private void read(FetchPlanner.Read read) {
    Map<List<Integer>, List<FetchPlanner.Want>> byRanges = new LinkedHashMap<>();
    for (FetchPlanner.Want want : read.wants) {
      byRanges.computeIfAbsent(want.ranges(), _ -> new ArrayList<>()).add(want);
    }
    boolean broken =
        breaks(
            () -> {
              for (List<FetchPlanner.Want> alike : byRanges.values()) {
                read(read, alike);
              }
            });
    progress(
        () -> {
          reads.remove(read);
          planner.ended(read, broken, now());
        });
  }

  private void copy(RangeCopy copy) {
    long began = now();
    boolean broken =
        breaks(
            () ->
                reader.copy(
                    copy.home,
                    ReadGathered.newBuilder().setJob(job).setRange(copy.range).build(),
                    copy.range - band.getFirstRange(),
                    bytes -> {
                      fetchedBytes.addAndGet(bytes);
                      quietly(() -> planner.advanced(copy, bytes, now()));
                    },
                    piece -> quietly(() -> planner.arrived(copy, piece.getDigest(), piece))));
    log.debug(
        "Job {}: the copy of range {} from {} {} after {} ms",
        job,
        copy.range,
        copy.home.getName(),
        broken ? "broke" : "ended",
        now() - began);
    progress(
        () -> {
          reads.remove(copy);
          planner.ended(copy);
        });
  }

  private interface Transfer {
    void run() throws IOException, InterruptedException;
  }

  /** Runs it, and returns whether the other end failed. */
  private boolean breaks(Transfer transfer) {
    boolean mayUseMemory = memory.isInUse();
    try {
      transfer.run();
    } catch (BulkStream.Broken | InterruptedException e) {
      return true;
    } catch (IOException e) {
      // Another program may have filled the memory. The pieces are read again, to the disk.
      memory.giveUp();
      if (!mayUseMemory) {
        fail(e);
      }
    } catch (RuntimeException e) {
      fail(e);
    }
    return false;
  }

  private void read(FetchPlanner.Read read, List<FetchPlanner.Want> alike)
      throws IOException, InterruptedException {
    var unreported = new AtomicLong();
    reader.read(
        read.holder,
        alike.stream().mapToLong(FetchPlanner.Want::object).toArray(),
        alike.getFirst().ranges().stream()
            .mapToInt(range -> range - band.getFirstRange())
            .toArray(),
        bytes -> {
          fetchedBytes.addAndGet(bytes);
          if (unreported.addAndGet(bytes) >= PROGRESS_BYTES) {
            unreported.set(0);
            quietly(() -> planner.advanced(read, now()));
          }
        },
        (run, pieces) -> {
          FetchPlanner.Want want = alike.get(run);
          List<Extent> extents = new ArrayList<>(pieces.size());
          pieces.forEach(piece -> extents.add(piece.setDigest(want.digest()).build()));
          quietly(() -> planner.arrived(read, want, extents, now()));
        });
  }

  /** The reduces that wait here fail, rather than wait for good. */
  private void fail(Exception cause) {
    quietly(
        () -> {
          failure = cause instanceof IOException own ? own : new IOException(cause);
          gathered.signalAll();
        });
  }

  private int fileNumber(int section) {
    return (band.getFirstRange() + section) % MOST_FILES;
  }

  private Path onDisk(int fileNumber) {
    return folder.resolve(Integer.toString(fileNumber));
  }

  /** Makes a change that may leave something to fetch, or complete a range. */
  private void change(Runnable change) {
    quietly(
        () -> {
          change.run();
          toPlan.signal();
          gathered.signalAll();
        });
  }

  /** The same for a thread that may wait for the disk, which then starts the next reads itself. */
  private void progress(Runnable change) {
    quietly(
        () -> {
          change.run();
          dispatch();
          if (inUse.values().stream().anyMatch(planner::whole)) {
            gathered.signalAll();
          }
        });
  }

  private void quietly(Runnable change) {
    lock.lock();
    try {
      change.run();
    } finally {
      lock.unlock();
    }
  }

  private static long now() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
