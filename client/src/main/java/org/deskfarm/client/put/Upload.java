package org.deskfarm.client.put;

import static org.deskfarm.format.Replication.COPIES;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.commons.io.input.BoundedInputStream;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.client.Secrets;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.engine.input.parquet.ParquetLayout;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * One put. A few readers cut files into chunks; each chunk, or {@link Pack} of small files, is
 * sealed and sent by a thread of its own, as many at once as the memory budget allows; one more
 * thread records them with the coordinator. {@link Judges} finds the files' schemas meanwhile.
 */
public final class Upload {
  private static final int MOST_READERS = 3;
  private static final int DISTANT_READERS = 8;
  private static final PutFile LEFT_OUT = PutFile.newBuilder().setLeftOut(true).build();

  /** One for the process, as the compiled code is. */
  private static final SlowStart SEALERS = new SlowStart();

  /** Smaller chunks get a buffer of their own, which is cheaper than holding on to a large one. */
  static final int POOLED_BYTES = 1 << 20;

  private final Transfers transfers;
  private final PutSource source;
  private final PutOptions options;
  private final Progress progress;
  private final Lease lease;
  private final Judges judges;
  private final long totalBytes;
  private final PutFile[] files;
  private final Semaphore largeReaders = new Semaphore(0);
  private final AtomicInteger nextFile = new AtomicInteger();
  private final AtomicLong doneBytes = new AtomicLong();
  private final AtomicLong resumedBytes = new AtomicLong();
  private final UploadBuffers spare;
  private final CommitPut.Builder commit = CommitPut.newBuilder();

  private Upload(
      Transfers transfers,
      PutSource source,
      PutOptions options,
      Progress progress,
      Lease lease,
      Judges judges) {
    this.judges = judges;
    this.transfers = transfers;
    this.source = source;
    this.options = options;
    this.progress = progress;
    this.lease = lease;
    spare = source.merging == null ? new UploadBuffers() : source.merging.buffers();
    this.totalBytes = source.bytes();
    this.files = new PutFile[source.files.size()];
  }

  /**
   * Returns once the name exists. A put that lacked only peers or a leader, or met a fault of
   * memory, can be resumed.
   */
  public static PutResult run(
      Requests requests,
      Transfers transfers,
      PutSource source,
      String path,
      PutOptions options,
      Progress progress)
      throws IOException, InterruptedException {
    source.requireStorableAt(path);
    BeginPut.Builder begin =
        source
            .expectation(options)
            .setPath(path)
            .setKey(Secrets.newKey())
            .setResume(options.resume())
            .setFingerprint(source.fingerprint(options.chunkSize()))
            .setCode(options.code())
            .setMerge(source.merging != null)
            .setReplace(options.replace());
    PutOptions.CodeOrigin origin = options.origin();
    if (origin != null) {
      begin.addAllCopiedFrom(origin.copiedFrom()).putAllRead(origin.read());
    }
    Lease lease = RetryPacer.whileUnavailable(() -> new Lease(requests, begin.build()));
    PutSource placed = source.resuming(lease.arrivedFiles());
    // The catalogue also counts the copies of absent holders, whose disks may be gone.
    lease.keepOnly(transfers.checkCopies(lease.arrivedObjects()).soundOn(COPIES));
    try (var judges = new Judges(placed, path, options)) {
      return new Upload(transfers, placed, options, progress, lease, judges).sendAndCommit();
    } catch (Unreachable e) {
      throw e;
    } catch (IOException | Refused e) {
      boolean transitory =
          e instanceof CorruptionException
              || (e instanceof Refused refused && refused.reason() == Refusal.Reason.UNAVAILABLE);
      if (!(transitory && lease.holdsChunks() && source.isRepeatable())) {
        lease.abort();
      }
      if (e instanceof Refused refused && lostRace(refused, begin)) {
        throw new Refused(
            refused.toMessage().toBuilder().setReason(Refusal.Reason.CHANGED).build());
      }
      throw e;
    }
  }

  /** Its beginning was allowed, so its lease has gone since, or another writer came first. */
  private static boolean lostRace(Refused refused, BeginPut.Builder begin) {
    return refused.reason() == Refusal.Reason.NOT_FOUND
        || (refused.reason() == Refusal.Reason.EXISTS && (begin.getReplace() || begin.getMerge()));
  }

  private PutResult sendAndCommit() throws IOException, InterruptedException {
    Crew.together(List.of(lease::recordChunks, this::prepareCommit));
    if (source.merging == null) {
      lease.commit(
          commit.addAllFiles(judges.withSchemas(files)).addAllEmptyFolders(source.emptyFolders));
    } else {
      commitMerge(source.merging);
    }
    return new PutResult(
        files.length, doneBytes.get(), resumedBytes.get(), false, judges.emptyRows(files));
  }

  /** The lease is renewed throughout, since judging and settling may outlast the sending. */
  private void prepareCommit() throws IOException, InterruptedException {
    sendAll();
    judges.finish();
    if (source.merging != null) {
      commit.mergeFrom(source.merging.settle().build());
    }
    lease.endOfChunks();
  }

  /** With nothing left to commit, what has arrived waits for the merge to be resumed. */
  private void commitMerge(Merging merging) throws IOException, InterruptedException {
    boolean changes = commit.getRemovedCount() + commit.getKeptCount() > 0;
    for (int number = 0; number < files.length; number++) {
      StampedFile stamp = merging.stampOf(source.files.get(number));
      changes |= stamp != null;
      files[number] =
          stamp != null
              ? files[number].toBuilder()
                  .setStamp(stamp.getStamp())
                  .setPlace(stamp.getPlace())
                  .build()
              : LEFT_OUT;
    }
    if (changes) {
      lease.commit(commit.addAllFiles(judges.withSchemas(files)));
    } else if (!lease.holdsChunks()) {
      lease.abort();
    }
  }

  private void sendAll() throws IOException, InterruptedException {
    // Each reader fills a buffer, so there are only several if each will have large files to read.
    long largeFiles = source.files.stream().filter(file -> file.size() > POOLED_BYTES).count();
    int affordable = Crew.transferBudget() / 6 / options.chunkSize();
    largeReaders.release(Math.clamp(Math.min(largeFiles, affordable), 1, MOST_READERS));
    boolean distant =
        source.files.stream()
            .anyMatch(file -> file instanceof SourceFile.Rereadable any && any.isDistant());
    int readers = distant ? DISTANT_READERS : largeReaders.availablePermits();
    try (var senders = Crew.ofTransfer(Crew.transferBudget())) {
      Crew.together(Collections.nCopies(readers, () -> readFiles(senders)));
      senders.finish();
    }
  }

  private void readFiles(Crew senders) throws IOException, InterruptedException {
    var reader = new Reader(senders);
    for (int file = nextFile.getAndIncrement();
        file < files.length;
        file = nextFile.getAndIncrement()) {
      int large = source.files.get(file).size() > POOLED_BYTES ? 1 : 0;
      largeReaders.acquire(large);
      try {
        files[file] = reader.read(file);
      } catch (SourceFault fault) {
        if (source.merging == null) {
          throw fault.failure;
        }
        source.merging.failed(source.files.get(file), fault.failure);
      } finally {
        largeReaders.release(large);
      }
    }
    judges.judgeWaiting();
    reader.sendPack();
  }

  /** One thread's cutting of files. */
  private final class Reader {
    private final Crew senders;
    private Pack pack = new Pack();

    Reader(Crew senders) {
      this.senders = senders;
    }

    PutFile read(int number) throws IOException {
      SourceFile file = source.files.get(number);
      TextOptions reading = options.readings().of(file.name());
      boolean needsWhole = reading != null && TextOptionsCheck.needsWholeFile(reading);
      List<Long> cuts =
          file instanceof SourceFile.Rereadable whole
              ? SourceFault.ifFails(() -> ParquetLayout.cuts(whole.bytes(), options.chunkSize()))
              : List.of();
      PutFile.Builder put;
      try (var in = new SummedStream(SourceFault.open(file))) {
        byte[] start = in.readNBytes(POOLED_BYTES);
        var all = new SequenceInputStream(new ByteArrayInputStream(start), in);
        boolean judged = options.code() || judges.judgeWhole(number, start);
        put =
            cuts.isEmpty()
                ? readWhole(number, start, all, needsWhole, judged)
                : readRuns(number, all, cuts);
        var _ =
            SourceFault.ifFails(
                () -> {
                  file.requireUnchanged(put.getSize());
                  file.requireSum(in.sum());
                  return file;
                });
      }
      put.setName(file.name()).setIndivisible(put.getIndivisible() || needsWhole);
      return (reading == null ? put : put.setReading(reading)).build();
    }

    /** Each run of row groups starts a chunk, and is one record there. The tail has no record. */
    private PutFile.Builder readRuns(int number, InputStream in, List<Long> cuts)
        throws IOException {
      PutChunk place = placeOf(number, false);
      long size = 0;
      for (int run = 0; run < cuts.size(); run++) {
        long start = size;
        boolean tail = run == cuts.size() - 1;
        var cutter =
            new ChunkCutter(
                options.chunkSize(),
                spare.cuts,
                cut -> dispatch(place, cut.inRun(start, !tail), null));
        long length = tail ? Long.MAX_VALUE : cuts.get(run + 1) - start;
        cutter.readFrom(BoundedInputStream.builder().setInputStream(in).setMaxCount(length).get());
        cutter.close();
        size += cutter.size();
      }
      return PutFile.newBuilder().setSize(size).setTailOffset(cuts.getLast());
    }

    private PutFile.Builder readWhole(
        int number, byte[] start, InputStream in, boolean needsWhole, boolean judged)
        throws IOException {
      SourceFile file = source.files.get(number);
      boolean large =
          file instanceof SourceFile.Piped || file.size() >= UnpackedCopy.SMALLEST_FILE_BYTES;
      boolean copies =
          large
              && options.unpacks()
              && !needsWhole
              && UnpackedCopy.isTried(FileKind.of(start, start.length), start);
      SealedText judge =
          judged
              ? null
              : judges.follow(
                  number, copies || (!needsWhole && FileKind.of(start, start.length).divisible()));
      var cutter = cutter(number, false, copies ? null : judge).expecting(file.size());
      long unpackedSize = 0;
      try {
        if (copies) {
          var text = cutter(number, true, judge).expecting(Long.MAX_VALUE);
          unpackedSize = UnpackedCopy.read(in, cutter, text) ? text.size() : 0;
        } else {
          cutter.readFrom(in);
        }
      } catch (SourceFault fault) {
        if (judge != null) {
          judge.endOfChunks(false);
        }
        throw fault;
      }
      cutter.close();
      if (judge != null) {
        judge.endOfChunks(!copies || unpackedSize > 0);
      }
      return PutFile.newBuilder()
          .setSize(cutter.size())
          .setUnpackedSize(unpackedSize)
          .setIndivisible(cutter.indivisible());
    }

    private ChunkCutter cutter(int file, boolean unpacked, @Nullable SealedText judge) {
      PutChunk place = placeOf(file, unpacked);
      return new ChunkCutter(options.chunkSize(), spare.cuts, cut -> dispatch(place, cut, judge));
    }

    private PutChunk placeOf(int file, boolean unpacked) {
      return PutChunk.newBuilder()
          .setFile(file)
          .setUnpacked(unpacked)
          .setSource(source.markOf(source.files.get(file)))
          .build();
    }

    private void dispatch(PutChunk place, Cut cut, @Nullable SealedText judge) throws IOException {
      judges.requireNoRefusal();
      int file = place.getFile();
      int length = cut.chunk().getLength();
      if (judge != null) {
        judges.lookForHole(file, cut.bytes(), length);
      }
      long end = cut.chunk().getOffset() + length;
      long following = place.getUnpacked() ? 0 : Math.max(0, source.files.get(file).size() - end);
      SealedText.Turn turn =
          judge == null ? SealedText.Turn.unread() : judge.expect(length, following);
      if (judge != null && cut.endsFile()) {
        // Now, since this chunk's sender waits for the judge, and others may wait for its memory.
        judge.endOfChunks(true);
      }
      Chunk arrived = lease.arrived(place, cut);
      if (arrived != null) {
        try (turn) {
          turn.offer(arrived, new ByteArrayInputStream(cut.bytes(), 0, length));
        }
        cut.release();
        int counted = place.getUnpacked() ? 0 : length;
        resumedBytes.addAndGet(counted);
        progress.update(doneBytes.addAndGet(counted), totalBytes);
      } else if (!place.getUnpacked()
          && length <= Pack.LARGEST_FILE_BYTES
          && length == source.files.get(file).size()) {
        String name = source.files.get(file).name();
        if (!pack.takes(name, cut, options.chunkSize())) {
          sendPack();
        }
        pack.add(name, place, cut);
        cut.release();
      } else {
        start((long) cut.bytes().length + length, cost -> send(place, cut, judge, turn, cost));
      }
    }

    void sendPack() throws IOException {
      Pack full = pack;
      pack = new Pack();
      if (full.bytes() > 0) {
        start(4L * full.bytes(), _ -> send(full));
      }
    }

    private void start(long cost, Crew.ShrinkingTask sending) throws IOException {
      try {
        senders.startShrinking(cost, sending);
      } catch (InterruptedException e) {
        throw new InterruptedIOException("interrupted");
      }
    }
  }

  private void send(
      PutChunk place, Cut cut, @Nullable SealedText judge, SealedText.Turn turn, LongConsumer cost)
      throws IOException, InterruptedException {
    int length = cut.chunk().getLength();
    ObjectBuffer used = length < POOLED_BYTES ? null : spare.objects.poll();
    ObjectBuffer buffer = used != null ? used : new ObjectBuffer(length / 3 + 1_024);
    ByteString digest = Lease.digest(cut);
    try (turn) {
      Chunk chunk =
          SEALERS.run(() -> cut.seal(lease.newObjectId(), lease.key(), buffer, turn::sift));
      if (cut.hasTables() || !turn.isAwaited()) {
        cut.release();
        turn.offer(chunk, lease.key(), ByteSource.of(buffer.bytes()));
        // Sealed, it is far smaller, so the next chunks can be sealed while this one waits for
        // disks.
        cost.accept(buffer.capacity());
      } else {
        // The judge would only unpack this very text again.
        turn.offer(chunk, new ByteArrayInputStream(cut.bytes(), 0, length));
      }
      IndexSections index = judge == null ? null : judge.takeIndex(cut);
      if (index != null) {
        // The judge may still be reading its sections, which stay as they are.
        chunk = index.appendTo(chunk, lease.key(), buffer);
      }
      store(
          chunk.getObject(),
          buffer,
          List.of(place.toBuilder().setChunk(chunk).setDigest(digest).build()));
    }
    cut.release();
    if (length >= POOLED_BYTES) {
      buffer.clear();
      spare.objects.add(buffer);
    }
  }

  private void send(Pack pack) throws IOException, InterruptedException {
    var buffer = new ObjectBuffer(pack.bytes() / 2 + 1_024);
    store(pack.seal(lease.newObjectId(), lease.key(), buffer), buffer, pack.chunks());
  }

  private void store(ObjectRef object, ObjectBuffer buffer, List<PutChunk> chunks)
      throws IOException, InterruptedException {
    Purpose purpose = options.code() ? Purpose.CODE : Purpose.FILE;
    StoredObject stored =
        RetryPacer.whileUnavailable(() -> transfers.store(object, buffer.bytes(), purpose));
    List<PutChunk> arrived = new ArrayList<>();
    long length = 0;
    for (PutChunk chunk : chunks) {
      PutChunk.Builder placed = chunk.toBuilder().addAllCopies(stored.getCopiesList());
      placed.getChunkBuilder().setObject(object);
      length += chunk.getUnpacked() ? 0 : chunk.getChunk().getLength();
      arrived.add(placed.build());
    }
    lease.add(arrived);
    progress.update(doneBytes.addAndGet(length), totalBytes);
  }
}
