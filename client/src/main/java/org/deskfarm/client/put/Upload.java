package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Patience;
import org.deskfarm.client.Progress;
import org.deskfarm.client.Secrets;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.transfer.Transfers;

/**
 * One put. A few readers cut files into chunks; each chunk is sealed and sent by a thread of its
 * own, as many at once as the memory budget allows; one more thread records them with the
 * coordinator.
 */
public final class Upload {
  private static final int MOST_READERS = 3;

  /** Smaller chunks get a buffer of their own, which is cheaper than holding on to a large one. */
  private static final int POOLED_BYTES = 1 << 20;

  private final Transfers transfers;
  private final Source source;
  private final PutOptions options;
  private final Progress progress;
  private final Lease lease;
  private final long totalBytes;
  private final PutFile[] files;
  private final AtomicInteger nextFile = new AtomicInteger();
  private final AtomicLong doneBytes = new AtomicLong();
  private final AtomicLong resumedBytes = new AtomicLong();
  private final Queue<byte[]> spareCuts = new ConcurrentLinkedQueue<>();
  private final Queue<ObjectBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

  private Upload(
      Transfers transfers, Source source, PutOptions options, Progress progress, Lease lease) {
    this.transfers = transfers;
    this.source = source;
    this.options = options;
    this.progress = progress;
    this.lease = lease;
    this.totalBytes = source.bytes();
    this.files = new PutFile[source.files.size()];
  }

  /** Returns once the name exists. A put that lacked only peers or a leader can be resumed. */
  public static PutResult run(
      Requests requests,
      Transfers transfers,
      Source source,
      String path,
      PutOptions options,
      Progress progress)
      throws IOException, InterruptedException {
    source.requireStorableAt(path);
    BeginPut begin =
        BeginPut.newBuilder()
            .setPath(path)
            .setKey(Secrets.newKey())
            .setResume(options.resume())
            .setFingerprint(source.fingerprint(options.chunkSize()))
            .setCode(options.code())
            .build();
    Lease lease = Patience.whileUnavailable(() -> new Lease(requests, begin));
    try {
      return new Upload(transfers, source, options, progress, lease).sendAndCommit();
    } catch (Unreachable e) {
      throw e;
    } catch (IOException | Refused e) {
      boolean lacksPeers =
          e instanceof Refused refused && refused.reason() == Refusal.Reason.UNAVAILABLE;
      if (!(lacksPeers && lease.holdsChunks() && source.isRepeatable())) {
        lease.abort();
      }
      throw e;
    }
  }

  private PutResult sendAndCommit() throws IOException, InterruptedException {
    Crew.together(List.of(lease::recordChunks, this::sendAll));
    lease.commit(List.of(files), source.emptyFolders);
    return new PutResult(files.length, doneBytes.get(), resumedBytes.get());
  }

  private void sendAll() throws IOException, InterruptedException {
    // Readers share the budget, so there are only several if each will have large files to read.
    long largeFiles = source.files.stream().filter(file -> file.size() > POOLED_BYTES).count();
    int affordable = Crew.transferBudget() / 6 / options.chunkSize();
    int readers = Math.clamp(Math.min(largeFiles, affordable), 1, MOST_READERS);
    Crew.together(Collections.nCopies(readers, () -> readFiles(Crew.transferBudget() / readers)));
    lease.endOfChunks();
  }

  private void readFiles(int budget) throws IOException, InterruptedException {
    try (var senders = new Crew(budget)) {
      for (int file = nextFile.getAndIncrement();
          file < files.length;
          file = nextFile.getAndIncrement()) {
        files[file] = read(file, senders);
      }
      senders.finish();
    }
  }

  private PutFile read(int number, Crew senders) throws IOException {
    SourceFile file = source.files.get(number);
    var cutter =
        new ChunkCutter(options.chunkSize(), spareCuts, cut -> dispatch(number, cut, senders));
    try (InputStream in = file.open()) {
      cutter.readFrom(in);
    }
    cutter.close();
    file.requireUnchanged(cutter.size());
    return PutFile.newBuilder()
        .setName(file.name())
        .setSize(cutter.size())
        .setIndivisible(cutter.indivisible())
        .build();
  }

  private void dispatch(int file, Cut cut, Crew senders) throws IOException {
    int length = cut.chunk().getLength();
    if (lease.hasArrived(file, cut.chunk())) {
      cut.release();
      resumedBytes.addAndGet(length);
      progress.update(doneBytes.addAndGet(length), totalBytes);
      return;
    }
    try {
      senders.start((long) cut.bytes().length + length, () -> send(file, cut));
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted");
    }
  }

  private void send(int file, Cut cut) throws IOException, InterruptedException {
    int length = cut.chunk().getLength();
    ObjectBuffer spare = length < POOLED_BYTES ? null : spareBuffers.poll();
    ObjectBuffer buffer = spare != null ? spare : new ObjectBuffer(length / 2 + 1_024);
    Chunk chunk = cut.seal(lease.newObjectId(), lease.key(), buffer);
    cut.release();
    Purpose purpose = options.code() ? Purpose.CODE : Purpose.FILE;
    StoredObject stored =
        Patience.whileUnavailable(
            () -> transfers.store(chunk.getObject(), buffer.bytes(), purpose));
    if (length >= POOLED_BYTES) {
      buffer.clear();
      spareBuffers.add(buffer);
    }
    lease.add(
        PutChunk.newBuilder()
            .setFile(file)
            .setChunk(chunk)
            .addAllCopies(stored.getCopiesList())
            .build());
    progress.update(doneBytes.addAndGet(length), totalBytes);
  }
}
