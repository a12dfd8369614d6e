package org.deskfarm.client.get;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.client.Crew;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.transfer.Transfers;

/**
 * Reads any part of a stored file, for any number of threads. A chunk can only be checked whole,
 * and readers come back for its next megabyte, so the latest chunks are kept decoded.
 */
public final class RangeReader implements AutoCloseable {
  private static final int MOST_AHEAD = 6;
  private static final int THREADS = 12;

  /** A reader that asks for less at a file's start may want only its header. */
  private static final int PEEK_BYTES = 1 << 20;

  /** All that a reader keeps while it is paused. */
  private static final int SLICE_BYTES = 64 << 10;

  /** What a cached chunk costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 1024;

  private final Decoder decoder;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().name("read-", 0).daemon().factory());
  private final AtomicInteger readers = new AtomicInteger();

  private final int budget;
  private final ChunkLoans loans;

  // Guarded by this. A chunk names its object, whose id is never used again.
  private final LinkedHashMap<Chunk, Future<byte[]>> cache = new LinkedHashMap<>(16, 0.75f, true);
  private long cachedBytes;
  private boolean used;

  /** Opened only once there are bytes to write, so that a failure can still be told instead. */
  public interface Target {
    OutputStream open() throws IOException;
  }

  /** Fetches a chunk, and gives its bytes once they have been checked. */
  interface Decoder {
    byte[] decode(NamedFile file, Chunk chunk) throws IOException, InterruptedException;
  }

  /** It keeps chunks of up to {@code budget} bytes in all. */
  public RangeReader(Transfers transfers, int budget) {
    this((file, chunk) -> decode(file, chunk, transfers), budget);
  }

  RangeReader(Decoder decoder) {
    this(decoder, Crew.transferBudget());
  }

  private RangeReader(Decoder decoder, int budget) {
    this.decoder = decoder;
    this.budget = budget;
    loans = new ChunkLoans(budget, Duration.ofMillis(500));
  }

  /** Writes the bytes from {@code from} up to {@code to}, each only after it has been checked. */
  public void read(NamedFile file, long from, long to, Target target)
      throws IOException, InterruptedException {
    ChunkBatch.requireTiled(file);
    List<Chunk> chunks = file.getManifest().getChunksList();
    OutputStream out = from < to ? null : target.open();
    readers.incrementAndGet();
    try {
      byte[] slice = new byte[Math.clamp(to - from, 0, SLICE_BYTES)];
      for (long at = from; at < to; ) {
        int index = indexOf(chunks, at);
        Chunk chunk = chunks.get(index);
        long end = Math.min(to, chunk.getOffset() + chunk.getLength());
        try (ChunkLoans.Loan loan = loans.take(chunk.getLength())) {
          loan.fill(await(chunk, start(file, index, to)));
          out = out == null ? target.open() : out;
          while (at < end) {
            int count = (int) Math.min(slice.length, end - at);
            if (!loan.copy((int) (at - chunk.getOffset()), slice, count)) {
              break;
            }
            out.write(slice, 0, count);
            at += count;
          }
        }
      }
    } finally {
      readers.decrementAndGet();
    }
  }

  /** Drops the chunks if none was wanted since the last call. True if there were any. */
  public synchronized boolean dropIfIdle() {
    boolean drop = !used && !cache.isEmpty();
    used = false;
    if (drop) {
      List.copyOf(cache.keySet()).forEach(this::forget);
    }
    return drop;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Reads ahead within the range, and past it for a reader that seems to go straight through. */
  private synchronized Future<byte[]> start(NamedFile file, int index, long to) {
    List<Chunk> chunks = file.getManifest().getChunksList();
    used = true;
    boolean sequential = index == 0 ? to >= PEEK_BYTES : cache.containsKey(chunks.get(index - 1));
    Future<byte[]> wanted = fetch(file, chunks.get(index));
    long room = budget / 2L / readers.get() - chunks.get(index).getLength();
    for (Chunk next : chunks.subList(index + 1, Math.min(chunks.size(), index + 1 + MOST_AHEAD))) {
      room -= next.getLength();
      if (room >= 0 && (sequential || next.getOffset() < to)) {
        var _ = fetch(file, next);
      }
    }
    return wanted;
  }

  private Future<byte[]> fetch(NamedFile file, Chunk chunk) {
    Future<byte[]> bytes = cache.get(chunk);
    // A chunk that was read ahead may have failed while its holders were away.
    if (bytes == null || bytes.state() == Future.State.FAILED) {
      forget(chunk);
      bytes = threads.submit(() -> decoder.decode(file, chunk));
      cache.put(chunk, bytes);
      cachedBytes += chunk.getLength() + OVERHEAD_BYTES;
      while (cachedBytes > budget && cache.size() > 1) {
        forget(cache.firstEntry().getKey());
      }
    }
    return bytes;
  }

  private synchronized void forget(Chunk chunk) {
    if (cache.remove(chunk) != null) {
      cachedBytes -= chunk.getLength() + OVERHEAD_BYTES;
    }
  }

  private byte[] await(Chunk chunk, Future<byte[]> bytes) throws IOException, InterruptedException {
    try {
      return bytes.get();
    } catch (ExecutionException e) {
      forget(chunk);
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private static byte[] decode(NamedFile file, Chunk chunk, Transfers transfers)
      throws IOException, InterruptedException {
    ChunkBatch batch = ChunkBatch.of(file, chunk);
    var filled = new Filled(chunk.getLength());
    batch.fetch(transfers).unseal(batch.parts().getFirst(), filled);
    return filled.bytes();
  }

  private static int indexOf(List<Chunk> chunks, long offset) {
    Chunk sought = Chunk.newBuilder().setOffset(offset).build();
    int found =
        Collections.binarySearch(chunks, sought, Comparator.comparingLong(Chunk::getOffset));
    return found >= 0 ? found : -found - 2;
  }

  /** Gives its array away without a copy. */
  private static final class Filled extends ByteArrayOutputStream {
    Filled(int size) {
      super(size);
    }

    byte[] bytes() {
      return buf;
    }
  }
}
