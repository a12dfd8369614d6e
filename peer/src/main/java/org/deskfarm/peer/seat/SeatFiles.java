package org.deskfarm.peer.seat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.FolderSync;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seat's log in a folder. One thread writes it, and covers with one sync everything that queued
 * up during the last. A second writes compacted logs, so that a large snapshot delays no commit.
 */
public final class SeatFiles implements SeatDisk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeatFiles.class);
  private static final String LOG_FILE = "log";
  private static final Duration RETRY = Duration.ofMillis(500);

  private interface Write {
    void run() throws IOException;
  }

  private sealed interface Step {}

  private record Append(SeatRecord record) implements Step {}

  private record Sync(Runnable done) implements Step {}

  /** Work on the file as a whole, which earlier records must precede. */
  private record Swap(Runnable work) implements Step {}

  private final Path folder;
  private final Path log;

  /** It exists from before a new log gets its name until that name is known to be on the disk. */
  private final Path installing;

  private final LogFile.NameSync names;
  private final Bookmark bookmark;
  private final SeatKeys keys;
  private final Executor loop;
  private final boolean founder;
  private final BlockingQueue<Step> steps = new LinkedBlockingQueue<>();
  private final ExecutorService writer = thread("seat-log");
  private final ExecutorService background = thread("seat-snapshots");

  private final ReplayNote replayNote = new ReplayNote();
  private Stops stops = Stops.NONE;
  private volatile boolean failing;

  // Only the writer touches these.
  private @Nullable LogFile file;
  private @Nullable Compaction compaction;
  private long generation;
  private long lastGeneration;
  private Position reach = Position.getDefaultInstance();

  /** A compacted log that is being written, and the records that have been added since. */
  private static final class Compaction {
    final List<SeatRecord> tail = new ArrayList<>();
    final long generation;

    Compaction(long generation) {
      this.generation = generation;
    }
  }

  /** {@code founder}: this peer begins the cluster's history, if it has never had a log. */
  public SeatFiles(Path folder, Bookmark bookmark, Executor loop, boolean founder) {
    this(folder, bookmark, loop, founder, SeatKeys.NONE);
  }

  public SeatFiles(Path folder, Bookmark bookmark, Executor loop, boolean founder, SeatKeys keys) {
    this(folder, bookmark, loop, founder, keys, FolderSync::sync);
  }

  SeatFiles(
      Path folder,
      Bookmark bookmark,
      Executor loop,
      boolean founder,
      SeatKeys keys,
      LogFile.NameSync names) {
    this.names = names;
    this.keys = keys;
    this.bookmark = bookmark;
    this.folder = folder;
    this.loop = loop;
    this.founder = founder;
    log = folder.resolve(LOG_FILE);
    installing = folder.resolve("installing");
  }

  @Override
  public Contents load() {
    try {
      Files.createDirectories(folder);
      try (var drafts = Files.newDirectoryStream(folder, "*.tmp")) {
        for (Path draft : drafts) {
          Files.delete(draft);
        }
      }
      PartSpool.sweep(folder);
      // The last process may have died between making a name and syncing it.
      FolderSync.sync(folder.resolve(".."));
      FolderSync.sync(folder);
      bookmark.open();
      lastGeneration = bookmark.generation();
      // Files.exists is also false when it can't tell, and a log must not pass for an empty disk.
      if (Files.notExists(log)) {
        return new Contents(founder ? Condition.FOUNDING : Condition.INTACT, List.of());
      }
      stops = replayNote.open(folder.resolve("replaying"));
      LogFile.Found found = LogFile.read(log, keys);
      generation = found.generation();
      reach = LogReach.of(found.records());
      lastGeneration = Math.max(lastGeneration, generation);
      return new Contents(
          found.condition() == Condition.DAMAGED ? Condition.DAMAGED : takeUp(found),
          found.records());
    } catch (IOException e) {
      throw new UncheckedIOException("can't read the seat's log in " + folder, e);
    }
  }

  /** A wrong key must not pass for damage, for which every seat would give up its log. */
  public static void requireKey(Path folder, SeatKeys keys) throws IOException {
    Path log = folder.resolve(LOG_FILE);
    if (LogFile.fit(log, keys) == LogFile.Fit.LOCKED) {
      throw new IOException(
          keys.any()
              ? "%s is sealed under a key that %s didn't print".formatted(log, SeatKeys.SETTING)
              : "%s is sealed, but the settings have no %s".formatted(log, SeatKeys.SETTING));
    }
  }

  /** Has the next start take the log in this folder for the latest, though it is a copy. */
  public static void declareMoved(Path folder, SeatKeys keys) throws IOException {
    requireKey(folder, keys);
    Path log = folder.resolve(LOG_FILE);
    if (Files.notExists(log)) {
      throw new IOException(folder + " holds no seat's log, so there is nothing to declare");
    }
    LogFile.Found found = LogFile.read(log, keys);
    if (found.condition() == Condition.DAMAGED) {
      throw new IOException(log + " is damaged or can't be read, so it can't vote");
    }
    new MoveNote(log, found).write();
  }

  private Condition takeUp(LogFile.Found found) throws IOException {
    if (found.records().isEmpty()) {
      steps.add(new Swap(() -> persist(() -> LogFile.mend(log, found, keys))));
      return Condition.INTACT;
    }
    var note = new MoveNote(log, found);
    boolean ruledOut = bookmark.rulesOut(found);
    if (note.exists() && ruledOut) {
      LOG.warn("{} was not just moved: this PC has written a later one, or is running one", log);
    } else if (note.exists()) {
      // In a new file it speaks for itself again.
      replace(found.records());
      swap(() -> persist(note::delete));
      return Condition.ORIGINAL;
    }
    if (ruledOut
        || found.condition() == Condition.COPIED
        || bookmark.doubts(found, FileIdentities.changedNanos(log))) {
      // It is left as it is, since mending would wipe out the dates that give it away.
      bookmark.hold();
      return Condition.COPIED;
    }
    bookmark.move(log, generation, found.end(), reach);
    steps.add(new Swap(() -> persist(() -> mend(found))));
    if (LogFile.fit(log, keys) == LogFile.Fit.OUTDATED || Files.exists(installing)) {
      replace(found.records());
    } else if (found.bookmark().isEmpty() && !bookmark.name().isEmpty()) {
      // Only a new file can name its bookmark.
      steps.add(new Swap(() -> beginCompaction(found.records())));
    }
    return bookmark.writtenOnThisPc() ? Condition.ORIGINAL : Condition.INTACT;
  }

  private void mend(LogFile.Found found) throws IOException {
    bookmark.loosen();
    LogFile.mend(log, found, keys);
    bookmark.move(log, generation, found.end(), reach);
  }

  /** For a process that is about to end, as its PC may then be switched off. */
  public void rest(Runnable done) {
    swap(
        () -> {
          bookmark.rest();
          done.run();
        });
  }

  @Override
  public void replaying(long index) {
    replayNote.write(index);
  }

  @Override
  public Stops stops() {
    return stops;
  }

  @Override
  public boolean writable() {
    return !failing && Files.isWritable(folder) && folder.toFile().getUsableSpace() > 0;
  }

  @Override
  public Checksummed spool(ByteString part) {
    return PartSpool.spool(folder, part, keys);
  }

  @Override
  public boolean sealed() {
    return keys.any();
  }

  @Override
  public void append(SeatRecord record) {
    steps.add(new Append(record));
  }

  @Override
  public void replace(List<SeatRecord> records) {
    replace(records, false);
  }

  @Override
  public void setAside(List<SeatRecord> records) {
    replace(records, true);
  }

  private void replace(List<SeatRecord> records, boolean keepOld) {
    swap(
        () -> {
          compaction = null;
          long next = ++lastGeneration;
          reach = LogReach.of(records);
          persist(
              () -> {
                LogFile draft = LogFile.draft(folder, records, next, bookmark.name(), keys);
                if (keepOld) {
                  persist(this::closeFile);
                  persist(() -> LogFile.setAside(log));
                }
                install(draft, next);
              });
        });
  }

  @Override
  public void compact(List<SeatRecord> records) {
    swap(() -> beginCompaction(records));
  }

  private void beginCompaction(List<SeatRecord> records) {
    var started = new Compaction(++lastGeneration);
    compaction = started;
    String named = bookmark.name();
    background.execute(() -> orStop(() -> draft(started, records, named)));
  }

  @Override
  public void sync(Runnable done) {
    enqueue(new Sync(done));
  }

  /** Stops writing, as a crash would. */
  @Override
  public void close() throws IOException {
    for (ExecutorService thread : List.of(background, writer)) {
      thread.shutdownNow();
      thread.close();
    }
    replayNote.close();
    bookmark.close();
    closeFile();
  }

  private void swap(Runnable work) {
    enqueue(new Swap(work));
  }

  private void enqueue(Step step) {
    steps.add(step);
    writer.execute(() -> orStop(this::writeBatch));
  }

  private void orStop(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error fault) {
      // The executor would carry on, and later syncs would vouch for a log with a hole in it.
      writer.shutdownNow();
      loop.execute(
          () -> {
            throw new IllegalStateException("writing the seat's log failed", fault);
          });
    }
  }

  private void writeBatch() {
    List<Step> batch = new ArrayList<>();
    steps.drainTo(batch);
    List<SeatRecord> records = new ArrayList<>();
    List<Runnable> waiting = new ArrayList<>();
    for (Step step : batch) {
      switch (step) {
        case Append(SeatRecord record) -> records.add(record);
        case Sync(Runnable done) -> waiting.add(done);
        case Swap(Runnable work) -> {
          write(records);
          work.run();
        }
      }
    }
    write(records);
    if (!writer.isShutdown()) {
      waiting.forEach(loop::execute);
    }
  }

  /** Appends the records, and empties the list. */
  private void write(List<SeatRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    reach = LogReach.extend(reach, records);
    persist(
        () -> {
          if (file == null) {
            file = LogFile.open(log, keys);
          }
          bookmark.loosen();
          file.append(records);
          bookmark.move(log, generation, file.length(), reach);
        });
    if (compaction != null) {
      compaction.tail.addAll(records);
    }
    records.clear();
  }

  private void draft(Compaction started, List<SeatRecord> records, String named) {
    try {
      LogFile draft = LogFile.draft(folder, records, started.generation, named, keys);
      swap(() -> finish(started, draft));
    } catch (IOException e) {
      LOG.warn("Can't compact the seat's log; it keeps its longer form: {}", e.toString());
      swap(() -> compaction = started.equals(compaction) ? null : compaction);
    }
  }

  private void finish(Compaction started, LogFile draft) {
    if (started.equals(compaction)) {
      compaction = null;
      persist(() -> draft.append(started.tail));
      install(draft, started.generation);
    } else {
      persist(draft::discard);
    }
  }

  private void install(LogFile draft, long drafted) {
    persist(
        () -> {
          closeFile();
          bookmark.loosen();
          Files.write(installing, new byte[0]);
          draft.install(log, names);
          Files.delete(installing);
          generation = drafted;
          bookmark.move(log, generation, draft.length(), reach);
        });
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  /** Tries until it works: the disk may be full, or on Windows a scanner may hold the file open. */
  private void persist(Write write) {
    for (int tries = 0; !writer.isShutdown(); tries++) {
      try {
        write.run();
        failing = false;
        return;
      } catch (IOException e) {
        failing = true;
        if (tries == 0 && !writer.isShutdown()) {
          LOG.warn(
              "Can't write the seat's log in {}, and will keep trying: {}", folder, e.toString());
        }
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  private static ExecutorService thread(String name) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
