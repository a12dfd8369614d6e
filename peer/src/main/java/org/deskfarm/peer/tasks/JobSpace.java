package org.deskfarm.peer.tasks;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Task;
import org.deskfarm.net.PooledThread;
import org.jspecify.annotations.Nullable;

/**
 * What a job's attempts on this peer share: its code, and the pieces gathered for its reduces. The
 * loop takes its monitor, so nothing waits while it has that.
 */
final class JobSpace {
  /** A job that reads more than this part of the PC's memory won't find it there the next time. */
  private static final int MEMORY_PER_CACHED_INPUT = 16;

  private static final long MEMORY_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

  private final long job;
  private final Tools tools;
  private final Path codeFolder;
  private final ReentrantLock fetchingCode = new ReentrantLock();
  private volatile @Nullable List<Extent> code;
  private final Map<Band, Gathering> gatherings = new HashMap<>();
  private final AtomicLong mappedBytes = new AtomicLong();
  private final List<AttemptFolders> spareFolders = new ArrayList<>();
  private boolean closed;

  JobSpace(long job, Tools tools) {
    this.job = job;
    this.tools = tools;
    codeFolder = tools.newFolder("code");
  }

  List<Extent> code(StartAttempt order, LongConsumer progress)
      throws IOException, InterruptedException, ChunkFetcher.OutOfReach {
    fetchingCode.lockInterruptibly();
    try {
      List<Extent> extents = code;
      if (extents == null) {
        Task task = order.getTask();
        Map<Long, Extent> large =
            new ShipmentFetcher(tools, Files.createDirectories(codeFolder), progress).fetch(order);
        var chunks =
            task.getShippedList().stream()
                .flatMap(f -> Splits.read(f.getManifest()))
                .filter(chunk -> !large.containsKey(chunk.getObject().getId()));
        extents = new ArrayList<>(large.values());
        extents.addAll(
            tools.chunks().fetch(chunks, Locations.getDefaultInstance(), codeFolder, _ -> {}));
        code = extents;
      }
      return extents;
    } finally {
      fetchingCode.unlock();
    }
  }

  /** Empty folders for one attempt, which may have yet to be made. */
  synchronized AttemptFolders takeFolders(Task task) {
    return spareFolders.isEmpty() ? tools.newAttemptFolders(task) : spareFolders.removeLast();
  }

  /**
   * Keeps the folders of an attempt that succeeded for the job's next, since making and removing
   * folders costs a small map more than its files do.
   */
  void giveBack(AttemptFolders folders) {
    try {
      // Tells a restarted peer that a job was running.
      Files.setLastModifiedTime(tools.scratch(), FileTime.from(Instant.now()));
      folders.empty();
      synchronized (this) {
        if (!closed) {
          spareFolders.add(folders);
          return;
        }
      }
    } catch (IOException e) {
      // The next attempt gets a new one.
    }
    folders.delete();
  }

  /** A map has read these. A large input makes way for the shuffle, which is about to be read. */
  void mapped(List<Extent> input) {
    long total = mappedBytes.addAndGet(input.stream().mapToLong(Extent::getLength).sum());
    if (total > MEMORY_BYTES / MEMORY_PER_CACHED_INPUT) {
      PooledThread.execute(
          () ->
              input.stream()
                  .map(Extent::getFile)
                  .distinct()
                  .map(Path::of)
                  .forEach(Platform.CURRENT::uncache));
    }
  }

  synchronized Gathering gathering(Band band) {
    Gathering gathering =
        gatherings.computeIfAbsent(
            band,
            _ ->
                new Gathering(
                    job,
                    band,
                    tools.self(),
                    tools.requests(),
                    tools.transfers(),
                    tools.newFolder("pieces"),
                    tools.pieceMemory()));
    if (closed) {
      gathering.close();
    }
    return gathering;
  }

  synchronized void gather(Gather order) {
    for (Band band : order.getBandsList()) {
      List<Integer> ranges = KeyRanges.within(band, order.getRangesList());
      if (!ranges.isEmpty() || gatherings.containsKey(band)) {
        gathering(band).order(ranges, order.getSourcesList());
      }
    }
  }

  List<Extent> gathered(int range) {
    return gatherings().stream().flatMap(each -> each.gathered(range).stream()).toList();
  }

  private synchronized List<Gathering> gatherings() {
    return List.copyOf(gatherings.values());
  }

  /** A task failed through nobody's fault, so what it read may be damaged: fetch it afresh. */
  void distrust(StartAttempt order) {
    code = null;
    if (order.hasBand()) {
      gathering(order.getBand()).drop(order.getName().getRange());
    }
  }

  synchronized void close() {
    closed = true;
    gatherings.values().forEach(Gathering::close);
    List<AttemptFolders> spare = List.copyOf(spareFolders);
    spareFolders.clear();
    PooledThread.execute(
        () -> {
          spare.forEach(AttemptFolders::delete);
          Folders.delete(codeFolder);
        });
  }
}
