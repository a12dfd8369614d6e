package org.deskfarm.engine.output;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.BulkOutputStream;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.scan.LineDigest;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.table.UnspelledText;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Misfits;
import org.deskfarm.format.text.TableCutter;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's part of the job's output into the scratch folder, cut as a put would cut it, so
 * that it can be the next job's input. It buffers, and holds no file open between calls.
 *
 * <p>Rows of numbers go straight into tables. If a part turns out to have much else, the rest of it
 * is taken as text.
 */
public final class PartWriter extends BulkOutputStream {
  /** Gives each chunk of spelled text, in turn, the index that it is to carry. */
  public interface Indexer {
    IndexSections of(Chunk sealed);
  }

  /**
   * Finished parts' buffers, for the next parts. Weakly held, so that they never count against a
   * task's memory cap.
   */
  private static WeakReference<Queue<byte[]>> spareBuffers = new WeakReference<>(null);

  private final Path scratch;
  private final long attempt;
  private final byte[] key;
  private final TableCutter tables;
  private final ChunkCutter cutter;
  private final List<Chunk> chunks = new ArrayList<>();

  private final LineDigest spelled = new LineDigest();
  private final @Nullable Misfits misfits;
  private boolean takesUnspelled = true;

  private @Nullable Indexer indexer;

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
    int columns = workload.getTask().getOutputColumns();
    misfits =
        columns == 0 ? null : new Misfits(columns, workload.getTask().getProgram().hasStreaming());
    tables = new TableCutter(chunkSize, key, new Files());
    cutter = new ChunkCutter(chunkSize, buffers, this::store);
  }

  /** Before any write. */
  public void indexWith(Indexer chosen) {
    indexer = chosen;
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
  public void write(byte[] bytes, int offset, int length) throws IOException {
    spelled.update(bytes, offset, length);
    if (misfits != null) {
      misfits.feed(bytes, offset, offset + length);
    }
    try {
      if (!takesUnspelled || !tables.write(bytes, offset, length)) {
        endTables();
        cutter.write(bytes, offset, length);
      }
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Whether {@link #write(UnspelledText)} may still take anything. */
  public boolean takesUnspelled() {
    return takesUnspelled;
  }

  /** Returns false if it takes none of the text, which must then be written spelled. */
  public boolean write(UnspelledText text) {
    try {
      boolean taken = takesUnspelled && tables.write(text);
      if (taken && misfits != null) {
        // A table takes only lines that differ in nothing but their numbers.
        misfits.feed(text.text(), 0, text.firstLineLength());
      }
      return taken;
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Writes what is left, and returns {@code TaskOutput.chunks}: none if nothing was written. */
  public List<Chunk> finish() throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      endTables();
      cutter.close();
    } catch (IOException e) {
      throw failed(e);
    }
    return List.copyOf(chunks);
  }

  /** {@code TaskOutput.whole_lines}, once finished. */
  public long wholeLines() {
    return cutter.wholeLines();
  }

  /** {@code TaskOutput.lines_digest}, once finished. */
  public long linesDigest() {
    return spelled.getValue() + tables.rowsDigest();
  }

  /** Adds {@code TaskOutput.misfits}, once finished, if the output has named columns. */
  public TaskOutput.Builder withMisfits(TaskOutput.Builder output) {
    return misfits == null ? output : output.setMisfits(misfits.finish());
  }

  private void endTables() throws IOException {
    if (takesUnspelled) {
      takesUnspelled = false;
      tables.handOver(cutter);
    }
  }

  private void store(Cut cut) throws IOException {
    long id = nextId();
    if (indexer == null) {
      chunks.add(cut.seal(id, key, fileOf(id)));
    } else {
      var sealed = new ObjectBuffer(cut.chunk().getLength() / 4);
      Chunk chunk = cut.seal(id, key, sealed);
      chunks.add(indexer.of(chunk).appendTo(chunk, key, sealed));
      try (var file =
          FileChannel.open(fileOf(id), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        for (ByteBuffer bytes = sealed.bytes(); bytes.hasRemaining(); ) {
          file.write(bytes);
        }
      }
    }
    cut.release();
  }

  private long nextId() {
    if (chunks.size() == ObjectIds.PER_ATTEMPT) {
      throw fail(
          Blame.INPUT,
          "One task's output is limited to " + ObjectIds.PER_ATTEMPT + " chunks; use more tasks.");
    }
    return attempt + chunks.size();
  }

  private Path fileOf(long id) {
    return scratch.resolve(ObjectIds.name(id));
  }

  private final class Files implements TableCutter.Sink {
    @Override
    public long nextId() {
      return PartWriter.this.nextId();
    }

    @Override
    public Path fileOf(long id) {
      return PartWriter.this.fileOf(id);
    }

    @Override
    public void accept(Chunk chunk) {
      chunks.add(chunk);
    }
  }

  private TaskException failed(IOException e) {
    return e instanceof CorruptionException
        ? fail(Blame.CORRUPTION, "The task's output failed its check: " + e.getMessage() + ".")
        : fail(Blame.HOST, "Could not write the task's output: " + e);
  }

  private TaskException fail(Blame blame, String message) {
    failure = new TaskException(blame, message);
    return failure;
  }
}
