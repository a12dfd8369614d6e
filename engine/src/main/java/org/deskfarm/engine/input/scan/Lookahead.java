package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Split;
import org.jspecify.annotations.Nullable;

/**
 * Has the disk bring a task's next chunks while it computes, and of each only the columns that its
 * job has been reading. A read would otherwise wait behind the shuffle's writes, with its slot idle
 * (journal/full-disks.md).
 */
final class Lookahead {
  interface Disk {
    /** Begins to read some of a file into the system's cache, and doesn't wait. */
    void prefetch(Path file, long position, long length);

    default boolean isCached(ExtentFiles files, Extent extent) throws IOException {
      return files.isCached(extent);
    }
  }

  /** About half a second of computing, which outlasts the sync of a large run. */
  private static final int CHUNKS_AHEAD = 6;

  /** As a rule this has a chunk's directory. */
  private static final int START_BYTES = 128 << 10;

  /** What one job has read to the end. */
  private static final class Habit {
    final long job;
    private final BitSet parts = new BitSet();
    private boolean any;

    Habit(long job) {
      this.job = job;
    }

    synchronized void note(int part) {
      any = true;
      if (part != SectionReader.TEXT) {
        parts.set(part);
      }
    }

    /** Null while it has only dipped into its chunks, as a sample does. */
    synchronized @Nullable BitSet parts() {
      return any ? (BitSet) parts.clone() : null;
    }
  }

  /** Of the job that this worker ran last, so that only its first map begins with none. */
  private static Habit last = new Habit(0);

  private final List<Split> splits;
  private final Map<Long, Extent> extents;
  private final Disk disk;
  private final Habit habit;
  private final BitSet uncached = new BitSet();

  // The splits before these have had their starts asked for, and their columns.
  private int started;
  private int fetched;

  /** {@code job} is 0 if the splits are only one of a task's inputs. */
  Lookahead(long job, List<Split> splits, Map<Long, Extent> extents) {
    this(
        job,
        splits,
        extents,
        (file, position, length) -> Platform.CURRENT.prefetch(file, position, length));
  }

  Lookahead(long job, List<Split> splits, Map<Long, Extent> extents, Disk disk) {
    this.splits = splits;
    this.extents = extents;
    this.disk = disk;
    habit = job == 0 ? new Habit(0) : habitOf(job);
  }

  private static synchronized Habit habitOf(long job) {
    last = last.job == job ? last : new Habit(job);
    return last;
  }

  /** The task reads on in a part of some chunk's tables, or in its text. */
  void readsOn(int part) {
    habit.note(part);
  }

  /** The task is about to read this split. */
  synchronized void reached(int split) {
    BitSet parts = habit.parts();
    if (parts == null) {
      return;
    }
    try (var files = new ExtentFiles()) {
      // Further ahead, so that no directory has to be waited for.
      int end = Math.min(splits.size(), split + 2 * CHUNKS_AHEAD);
      for (started = Math.max(started, split); started < end; started++) {
        Extent extent = extentOf(started);
        if (extent != null && !disk.isCached(files, extent)) {
          uncached.set(started);
          prefetch(extent, extent.getPosition(), Math.min(START_BYTES, extent.getLength()));
        }
      }
      fetched = Math.max(fetched, split);
      while (fetched < Math.min(end, split + CHUNKS_AHEAD)) {
        fetch(files, fetched++, parts);
      }
    } catch (IOException _) {
      // The task finds out for itself when it gets there.
    }
  }

  private void fetch(ExtentFiles files, int number, BitSet parts) throws IOException {
    Extent extent = extentOf(number);
    if (extent != null && uncached.get(number)) {
      Split split = splits.get(number);
      files
          .openChunk(extent, ChunkKeys.of(split.getChunks(0), split.getKey()), Cut.BODY_SECTION)
          .locate(parts, (position, length) -> prefetch(extent, position, length));
    }
  }

  /** Null for a split that reads only some of its first chunk's object. */
  private @Nullable Extent extentOf(int number) {
    Split split = splits.get(number);
    if (split.getChunksCount() == 0 || split.getTailCount() > 0 || split.getSlices() > 1) {
      return null;
    }
    Chunk chunk = split.getChunks(0);
    return chunk.getEnclosed() ? null : extents.get(ExtentFiles.idOf(chunk));
  }

  private void prefetch(Extent extent, long position, long length) {
    disk.prefetch(Path.of(extent.getFile()), position, length);
  }
}
