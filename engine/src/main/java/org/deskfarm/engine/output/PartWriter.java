package org.deskfarm.engine.output;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's part of the job's output into the scratch folder, cut as a put would cut it, so
 * that it can be the next job's input. It buffers, and holds no file open between calls.
 */
public final class PartWriter extends OutputStream {
  /**
   * Finished parts' buffers, for the next parts. Weakly held, so that they never count against a
   * task's memory cap.
   */
  private static WeakReference<Queue<byte[]>> spareBuffers = new WeakReference<>(null);

  private final Path scratch;
  private final long attempt;
  private final byte[] key;
  private final ChunkCutter cutter;
  private final List<Chunk> chunks = new ArrayList<>();

  /** Kept, so that a job which swallows the exception can't finish with a chunk missing. */
  private @Nullable TaskException failure;

  public PartWriter(Workload workload) {
    this(workload, ChunkCutter.DEFAULT_CHUNK_SIZE, spareBuffers());
  }

  public PartWriter(Workload workload, int chunkSize) {
    this(workload, chunkSize, new ConcurrentLinkedQueue<>());
  }

  private PartWriter(Workload workload, int chunkSize, Queue<byte[]> buffers) {
    scratch = Path.of(workload.getScratch());
    attempt = workload.getTask().getAttempt();
    key = workload.getTask().getKey().toByteArray();
    cutter = new ChunkCutter(chunkSize, buffers, this::store);
  }

  private static synchronized Queue<byte[]> spareBuffers() {
    Queue<byte[]> buffers = spareBuffers.get();
    if (buffers == null) {
      buffers = new ConcurrentLinkedQueue<>();
      spareBuffers = new WeakReference<>(buffers);
    }
    return buffers;
  }

  @Override
  public void write(int b) throws IOException {
    try {
      cutter.write(b);
    } catch (CorruptionException e) {
      throw corrupted(e);
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      cutter.write(bytes, offset, length);
    } catch (CorruptionException e) {
      throw corrupted(e);
    }
  }

  /** Writes what is left, and returns {@code TaskOutput.chunks}: none if nothing was written. */
  public List<Chunk> finish() throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      cutter.close();
    } catch (CorruptionException e) {
      throw corrupted(e);
    }
    return List.copyOf(chunks);
  }

  /** {@code TaskOutput.whole_lines}, once finished. */
  public long wholeLines() {
    return cutter.wholeLines();
  }

  private void store(Cut cut) {
    if (chunks.size() == ObjectIds.PER_ATTEMPT) {
      throw fail(
          Blame.INPUT,
          "One task's output is limited to " + ObjectIds.PER_ATTEMPT + " chunks; use more tasks.");
    }
    long id = attempt + chunks.size();
    try {
      chunks.add(cut.seal(id, key, scratch.resolve(ObjectIds.name(id))));
    } catch (CorruptionException e) {
      throw corrupted(e);
    } catch (IOException e) {
      throw fail(Blame.HOST, "Could not write the task's output: " + e);
    }
    cut.release();
  }

  private TaskException corrupted(CorruptionException e) {
    return fail(Blame.CORRUPTION, "The task's output failed its check: " + e.getMessage() + ".");
  }

  private TaskException fail(Blame blame, String message) {
    failure = new TaskException(blame, message);
    return failure;
  }
}
