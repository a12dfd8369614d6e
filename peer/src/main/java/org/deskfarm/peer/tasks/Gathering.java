package org.deskfarm.peer.tasks;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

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
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.jobs.Feed;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Request;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.Piece;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * The shuffle, for one job on one peer. One thread follows the job's winning maps and another
 * fetches this peer's ranges from them, while other maps still run and without taking a slot.
 */
final class Gathering implements AutoCloseable {
  /** While no reduce waits, news is left to pile up this long, so that it is fetched in batches. */
  private static final long BATCH_MILLIS = 150;

  private static final long PROGRESS_MILLIS = 200;

  /** Each range's pieces go to a file of their own, unless there are more ranges than this. */
  private static final int MOST_FILES = 128;

  private final long job;
  private final Requests requests;
  private final Transfers transfers;
  private final Path folder;
  private final AtomicLong fetchedBytes = new AtomicLong();
  private final List<Thread> threads;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Pieces pieces = new Pieces();
  private final List<Integer> awaited = new ArrayList<>();

  /** By attempt, the range that it reduces. */
  private final Map<Long, Integer> inUse = new HashMap<>();

  /** By map, the output that the last fetch could not reach. */
  private final Map<Integer, Long> unreachable = new TreeMap<>();

  /** The objects for which {@link #locations} names a holder. */
  private final Set<Long> located = new HashSet<>();

  private List<Integer> ordered = List.of();

  /** All that was told since the last fetch began, or the leader would be asked for it again. */
  private final Locations.Builder locations = Locations.newBuilder();

  private boolean complete;
  private boolean fetchDue;
  private @Nullable IOException failure;

  Gathering(long job, Requests requests, Transfers transfers, Path folder) {
    this.job = job;
    this.requests = requests;
    this.transfers = transfers;
    this.folder = folder;
    threads =
        List.of(Thread.startVirtualThread(this::follow), Thread.startVirtualThread(this::fetch));
  }

  /** Names the ranges to fetch ahead of their reduces. */
  void order(List<Integer> ranges) {
    change(() -> ordered = ranges);
  }

  /** Forgets a range's pieces, as one of them could not be read. */
  void drop(int range) {
    change(() -> pieces.drop(range));
  }

  /**
   * Waits until a range's piece of every winning map is here. Whatever the outcome, the range is
   * kept until the attempt {@linkplain #release releases} it.
   *
   * @param progress hears now and then of all the bytes that have been gathered
   * @throws IOException if this peer's own disk fails
   */
  List<Extent> await(long attempt, int range, LongConsumer progress)
      throws IOException, InterruptedException {
    lock.lock();
    try {
      failure = null;
      inUse.put(attempt, range);
      change(() -> awaited.add(range));
      while (!complete || !pieces.whole(range)) {
        if (failure != null) {
          throw failure;
        }
        if (!changed.await(PROGRESS_MILLIS, MILLISECONDS)) {
          progress.accept(fetchedBytes.get());
        }
      }
      return pieces.extents(range);
    } finally {
      awaited.remove(Integer.valueOf(range));
      lock.unlock();
    }
  }

  /** Does nothing for an attempt that ended before it awaited its range. */
  void release(long attempt) {
    change(() -> inUse.remove(attempt));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void follow() {
    var question = ListMapOutputs.newBuilder().setJob(job);
    try {
      while (true) {
        try {
          var request = JobRequest.newBuilder().setMapOutputs(question);
          MapOutputs news = Feed.read(requests.ask(Request.newBuilder().setJob(request)));
          question
              .setFrom(question.getFrom() + news.getMapsCount())
              .setComplete(news.getComplete());
          learn(news);
        } catch (Requests.Unreachable | Refused noNews) {
          // The job goes on under the next leader, or this gathering is about to be closed.
          Thread.sleep(BATCH_MILLIS);
        }
        question.clearWanted().addAllWanted(pause());
      }
    } catch (InterruptedException closed) {
      // The job is over.
    }
  }

  private void learn(MapOutputs news) {
    change(
        () -> {
          news.getMapsList().forEach(pieces::won);
          Transfers.append(locations, news.getLocations());
          news.getLocations().getLocationsList().stream()
              .filter(location -> location.getPresentCount() > 0)
              .forEach(location -> located.add(location.getObject().getId()));
          complete = news.getComplete();
        });
  }

  /** Returns the maps that could not be reached, and of which there is no news since. */
  private List<Integer> pause() throws InterruptedException {
    lock.lock();
    try {
      long nanos = MILLISECONDS.toNanos(BATCH_MILLIS);
      while (nanos > 0 && awaited.isEmpty()) {
        nanos = changed.awaitNanos(nanos);
      }
      unreachable.values().removeIf(located::contains);
      return List.copyOf(unreachable.keySet());
    } finally {
      lock.unlock();
    }
  }

  private void fetch() {
    try {
      while (true) {
        try {
          fetchWhatLacks();
        } catch (Requests.Unreachable | Refused noLeader) {
          // The follower's next answer brings another try.
        } catch (IOException e) {
          signal(() -> failure = e);
        } catch (RuntimeException e) {
          // If this thread ended, the job's reduces here would wait for good.
          signal(() -> failure = new IOException(e));
        }
      }
    } catch (InterruptedException closed) {
      Folders.delete(folder);
    }
  }

  private void fetchWhatLacks() throws IOException, InterruptedException {
    List<Pieces.Share> lacking;
    List<Path> spent;
    Locations known;
    lock.lock();
    try {
      while (!fetchDue) {
        changed.await();
      }
      fetchDue = false;
      SortedSet<Integer> ranges = new TreeSet<>(ordered);
      ranges.addAll(inUse.values());
      spent = new ArrayList<>(pieces.keepOnly(ranges).stream().map(this::fileOf).toList());
      spent.removeAll(ranges.stream().map(this::fileOf).collect(toSet()));
      lacking = pieces.lacking(ranges);
      known = locations.build();
      if (!ranges.isEmpty()) {
        unreachable.values().removeIf(located::contains);
        located.clear();
        locations.clear();
      }
    } finally {
      lock.unlock();
    }

    Files.createDirectories(folder);
    spent.forEach(Folders::delete);
    Map<Piece, Path> wanted = new LinkedHashMap<>();
    for (Pieces.Share share : lacking) {
      // Neighbouring ranges may share a section of an early map, so those stay until the job ends.
      Path file = share.early() ? folder.resolve("early") : fileOf(share.range());
      share.pieces().forEach(piece -> wanted.put(piece, file));
    }
    Fetched<Extent> fetched =
        transfers.gather(
            wanted.keySet(),
            known,
            piece -> requireNonNull(wanted.get(piece)),
            fetchedBytes::addAndGet);
    signal(
        () -> {
          unreachable.clear();
          for (Pieces.Share share : lacking) {
            if (!pieces.arrived(share, fetched.found())) {
              unreachable.put(share.map().getIndex(), share.map().getObject());
            }
          }
        });
  }

  private Path fileOf(int range) {
    return folder.resolve(Integer.toString(range % MOST_FILES));
  }

  /** Makes a change that may leave something to fetch. */
  private void change(Runnable change) {
    signal(
        () -> {
          change.run();
          fetchDue = true;
        });
  }

  private void signal(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
