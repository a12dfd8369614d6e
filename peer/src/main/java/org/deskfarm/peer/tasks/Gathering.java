package org.deskfarm.peer.tasks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
 *
 * <p>The lock may be held for as long as the disk takes, so the loop never takes it: {@link #order}
 * and {@link #heard} only post, and whoever next has the lock sees to that first.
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
  private final PiecePlaces places;
  private final AtomicLong fetchedBytes = new AtomicLong();
  private final Transfers transfers;
  private final PooledThread supervisor;

  private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
  private final Semaphore toPlan = new Semaphore(0);

  final ReentrantLock lock = new ReentrantLock();
  private final Condition gathered = lock.newCondition();

  // Guarded by lock.
  private final FetchPlanner planner;
  private final Set<Integer> files = new HashSet<>();

  /** By attempt, the range that it reduces. */
  private final Map<Long, Integer> inUse = new HashMap<>();

  private List<Integer> ordered = List.of();
  private final Map<Object, PooledThread> reads = new HashMap<>();
  private boolean rangesChanged;
  private boolean closed;
  private boolean reporting;
  private final List<Integer> awaited = new ArrayList<>();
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
        new FetchPlanner(job, band.getNumber(), self, transfers::isSuspect, new SplittableRandom());
    reader =
        transfers.runReader(
            section -> onDisk(fileNumber(section)),
            (section, length) -> memory.take(fileNumber(section), length));
    places = new PiecePlaces(reader::append);
    this.transfers = transfers;
    supervisor = PooledThread.start(this::supervise);
  }

  /** Names the ranges to fetch ahead of their reduces. */
  void order(List<Integer> ranges, List<RangeSource> sources) {
    post(
        () -> {
          sources.forEach(source -> planner.copyFrom(source.getRange(), source.getHome()));
          ordered = ranges;
          regather();
        });
  }

  void heard(RunListing news) {
    post(() -> planner.heard(news));
  }

  /** One of a range's pieces could not be read. If none has vanished, any may be damaged. */
  void drop(int range) {
    long[] digests = locked(() -> planner.gathered(range));
    List<Extent> found = places.find(section(range), digests);
    fetchAgain(range, found.size() < digests.length ? notAmong(found) : _ -> true);
  }

  private static LongPredicate notAmong(List<Extent> found) {
    Set<Long> digests = found.stream().map(Extent::getDigest).collect(Collectors.toSet());
    return digest -> !digests.contains(digest);
  }

  private void fetchAgain(int range, LongPredicate spoilt) {
    change(
        () -> {
          try {
            reader.forgetRemoved();
          } catch (IOException e) {
            fail(e);
          }
          planner.drop(range, spoilt);
        });
  }

  List<Extent> gathered(int range) {
    return places.find(section(range), locked(() -> planner.gathered(range)));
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
    change(
        () -> {
          failure = null;
          inUse.put(attempt, range);
          regather();
        });
    while (true) {
      long[] digests = awaitWhole(range, progress);
      List<Extent> found = places.find(section(range), digests);
      if (found.size() == digests.length) {
        return found;
      }
      // A piece of a run that this peer held lay in that copy, which the store may have given up.
      fetchAgain(range, notAmong(found));
    }
  }

  private long[] awaitWhole(int range, LongConsumer progress)
      throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      awaited.add(range);
      toPlan.release();
      for (long toldAt = now(); !planner.whole(range); ) {
        if (failure != null) {
          throw failure;
        }
        var _ = gathered.await(PAUSE_MILLIS, MILLISECONDS);
        if (now() - toldAt >= PAUSE_MILLIS) {
          toldAt = now();
          progress.accept(fetchedBytes.get());
        }
      }
      return planner.listed();
    } finally {
      awaited.remove(Integer.valueOf(range));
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
    try {
      while (true) {
        progress(() -> rangesChanged = true);
        var _ = toPlan.tryAcquire(locked(planner::idle) ? IDLE_MILLIS : PAUSE_MILLIS, MILLISECONDS);
        toPlan.drainPermits();
      }
    } catch (InterruptedException over) {
      quietly(() -> closed = true);
    }
    List<PooledThread> running = locked(() -> List.copyOf(reads.values()));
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
      for (RangeCopy copy : planner.copies(now(), !awaited.isEmpty())) {
        reads.put(copy, PooledThread.start(() -> copy(copy)));
      }
      for (FetchPlanner.Read read : planner.plan(now(), !awaited.isEmpty())) {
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
    Set<Integer> sections = new HashSet<>();
    planner.rangesInUse().forEach(range -> sections.add(section(range)));
    sections.forEach(section -> needed.add(fileNumber(section)));
    places.retain(sections);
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
                    section(copy.range),
                    bytes -> {
                      fetchedBytes.addAndGet(bytes);
                      quietly(() -> planner.advanced(copy, bytes, now()));
                    },
                    (_, pieces) -> {
                      places.add(pieces.getFirst());
                      quietly(() -> planner.arrived(copy, pieces.getFirst().getDigest()));
                    }));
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
        alike.getFirst().ranges().stream().mapToInt(this::section).toArray(),
        bytes -> {
          fetchedBytes.addAndGet(bytes);
          if (unreported.addAndGet(bytes) >= PROGRESS_BYTES) {
            unreported.set(0);
            quietly(() -> planner.advanced(read, now()));
          }
        },
        (run, pieces) -> {
          FetchPlanner.Want want = alike.get(run);
          for (Extent.Builder piece : pieces) {
            places.add(piece.setDigest(want.digest()));
          }
          quietly(() -> planner.arrived(read, want, now()));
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

  private int section(int range) {
    return range - band.getFirstRange();
  }

  private int fileNumber(int section) {
    return (band.getFirstRange() + section) % MOST_FILES;
  }

  private Path onDisk(int fileNumber) {
    return folder.resolve(Integer.toString(fileNumber));
  }

  /** Has another thread make a change that may leave something to fetch, or complete a range. */
  private void post(Runnable change) {
    posted.add(change);
    toPlan.release();
  }

  /** Makes such a change at once. */
  private void change(Runnable change) {
    quietly(change);
    toPlan.release();
  }

  /** The same, and starts the next reads itself. */
  private void progress(Runnable change) {
    quietly(
        () -> {
          change.run();
          dispatch();
          if (awaited.stream().anyMatch(planner::whole)) {
            gathered.signalAll();
          }
        });
  }

  private void quietly(Runnable change) {
    var _ =
        locked(
            () -> {
              change.run();
              return true;
            });
  }

  private <T> T locked(Supplier<T> action) {
    lock.lock();
    try {
      for (Runnable change; (change = posted.poll()) != null; ) {
        try {
          change.run();
        } catch (RuntimeException e) {
          fail(e);
        }
      }
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  private static long now() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
