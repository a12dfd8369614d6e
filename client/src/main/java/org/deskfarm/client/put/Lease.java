package org.deskfarm.client.put;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.Digests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.ListArrived;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.jspecify.annotations.Nullable;

/** One put's dealings with the coordinator. Any thread may add chunks. */
final class Lease {
  private static final long RENEW_SECONDS = 10;
  private static final int DIGEST_BYTES = 16;
  private static final int MOST_OBJECTS_A_REQUEST = 256;

  private record Place(int file, boolean unpacked, long offset, int length) {}

  private final Requests requests;
  private final int number;
  private final byte[] key;
  private final AtomicLong nextId;

  /** The chunks of the put that this one resumes. */
  private final Map<Place, PutChunk> arrived = new HashMap<>();

  /** Bounded, so that uploads wait when the coordinator does. An empty entry ends it. */
  private final BlockingQueue<List<PutChunk>> unrecorded =
      new LinkedBlockingQueue<>(MOST_OBJECTS_A_REQUEST);

  private volatile boolean holdsChunks;

  Lease(Requests requests, BeginPut begin) throws Unreachable, InterruptedException {
    this.requests = requests;
    PutBegun begun = ask(StoreRequest.newBuilder().setBeginPut(begin)).getPutBegun();
    number = begun.getLease();
    key = begun.getKey().toByteArray();
    nextId = new AtomicLong(ObjectIds.start(number, new SecureRandom().nextLong()));
    (begun.getArrivedInPages() ? listArrived() : begun.getArrivedList())
        .forEach(chunk -> arrived.put(place(chunk, chunk.getChunk()), chunk));
    holdsChunks = !arrived.isEmpty();
  }

  private List<PutChunk> listArrived() throws Unreachable, InterruptedException {
    List<PutChunk> chunks = new ArrayList<>();
    var list = ListArrived.newBuilder().setLease(number);
    while (chunks.addAll(
        ask(StoreRequest.newBuilder().setArrived(list)).getArrived().getChunksList())) {
      list.setAfter(chunks.getLast());
    }
    return chunks;
  }

  byte[] key() {
    return key;
  }

  long newObjectId() {
    return nextId.getAndIncrement();
  }

  /** The files that have chunks: their positions, by {@code PutChunk.source}. */
  Map<Long, Integer> arrivedFiles() {
    return arrived.values().stream()
        .collect(Collectors.toMap(PutChunk::getSource, PutChunk::getFile, (first, _) -> first));
  }

  Set<Long> arrivedObjects() {
    return arrived.values().stream().map(Lease::objectOf).collect(Collectors.toSet());
  }

  /** The chunks of all other objects will be sent again. */
  void keepOnly(Set<Long> objects) {
    arrived.values().removeIf(chunk -> !objects.contains(objectOf(chunk)));
  }

  /** The chunk, if the put that this one resumes stored it with the same bytes. */
  @Nullable Chunk arrived(PutChunk placed, Cut cut) {
    PutChunk earlier = arrived.get(place(placed, cut.chunk()));
    return earlier != null && earlier.getDigest().equals(digest(cut)) ? earlier.getChunk() : null;
  }

  /** A file can change without its times, and without its CRC. */
  static ByteString digest(Cut cut) {
    MessageDigest sha256 = Digests.sha256();
    cut.addTo(sha256);
    return ByteString.copyFrom(sha256.digest(), 0, DIGEST_BYTES);
  }

  /** Whether a later put would gain by resuming this one. */
  boolean holdsChunks() {
    return holdsChunks;
  }

  /** The chunks of one object, which are recorded together. */
  void add(List<PutChunk> chunks) throws InterruptedException {
    unrecorded.put(chunks);
  }

  void endOfChunks() throws InterruptedException {
    unrecorded.put(List.of());
  }

  /**
   * Tells the coordinator of chunks as they are added, until {@link #endOfChunks}. Those that come
   * during one request go together in the next, and an empty request keeps an idle put alive.
   */
  void recordChunks() throws Unreachable, InterruptedException {
    List<List<PutChunk>> batch = new ArrayList<>();
    while (!batch.contains(List.<PutChunk>of())) {
      batch.clear();
      List<PutChunk> first = unrecorded.poll(RENEW_SECONDS, TimeUnit.SECONDS);
      if (first != null) {
        batch.add(first);
        unrecorded.drainTo(batch);
      }
      var add = AddChunks.newBuilder().setLease(number);
      batch.forEach(add::addAllChunks);
      if (first == null || !first.isEmpty()) {
        ask(StoreRequest.newBuilder().setAddChunks(add));
        holdsChunks |= add.getChunksCount() > 0;
      }
    }
  }

  void commit(CommitPut.Builder whole) throws IOException, InterruptedException {

    List<CommitPut> parts = CommitParts.of(whole.setLease(number).build());
    for (CommitPut part : parts.subList(0, parts.size() - 1)) {
      ask(StoreRequest.newBuilder().setCommitPut(part));
    }
    CommitPut commit = parts.getLast();
    // If a disk was lost during the put, repair may soon make up for it.
    RetryPacer.whileUnavailable(() -> ask(StoreRequest.newBuilder().setCommitPut(commit)));
  }

  /** Frees what was sent. If the coordinator can't be told, the lease will expire instead. */
  void abort() throws InterruptedException {
    try {
      ask(StoreRequest.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(number)));
    } catch (Unreachable | Refused _) {
      // The failure that led here is the one to report.
    }
  }

  private static Place place(PutChunk placed, Chunk chunk) {
    return new Place(placed.getFile(), placed.getUnpacked(), chunk.getOffset(), chunk.getLength());
  }

  private static long objectOf(PutChunk placed) {
    return placed.getChunk().getObject().getId();
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
