package org.deskfarm.client.put;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.client.Patience;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;

/** One put's dealings with the coordinator. Any thread may add chunks. */
final class Lease {
  private static final long RENEW_SECONDS = 10;
  private static final int MOST_OBJECTS_A_REQUEST = 256;

  private record Place(int file, boolean unpacked, long offset, int length, int checksum) {}

  private final Requests requests;
  private final int number;
  private final byte[] key;
  private final AtomicLong nextId;

  /** The chunks of the put that this one resumes, and their objects. */
  private final Map<Place, Long> arrived = new HashMap<>();

  /** Bounded, so that uploads wait when the coordinator does. An empty entry ends it. */
  private final BlockingQueue<List<PutChunk>> unrecorded =
      new LinkedBlockingQueue<>(MOST_OBJECTS_A_REQUEST);

  private volatile boolean holdsChunks;

  Lease(Requests requests, BeginPut begin) throws Unreachable, InterruptedException {
    this.requests = requests;
    PutBegun begun = ask(StoreRequest.newBuilder().setBeginPut(begin)).getPutBegun();
    number = begun.getLease();
    key = begun.getKey().toByteArray();
    nextId = new AtomicLong(ObjectIds.first(number));
    begun
        .getArrivedList()
        .forEach(chunk -> arrived.put(place(chunk), chunk.getChunk().getObject().getId()));
    holdsChunks = !arrived.isEmpty();
  }

  byte[] key() {
    return key;
  }

  long newObjectId() {
    return nextId.getAndIncrement();
  }

  Set<Long> arrivedObjects() {
    return Set.copyOf(arrived.values());
  }

  /** The chunks of all other objects will be sent again. */
  void keepOnly(Set<Long> objects) {
    arrived.values().retainAll(objects);
  }

  /** Whether the put that this one resumes stored that chunk, with the same bytes. */
  boolean hasArrived(PutChunk chunk) {
    return arrived.containsKey(place(chunk));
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

  void commit(List<PutFile> files, List<String> emptyFolders)
      throws IOException, InterruptedException {
    var commit =
        CommitPut.newBuilder().setLease(number).addAllFiles(files).addAllEmptyFolders(emptyFolders);
    // If a disk was lost during the put, repair may soon make up for it.
    Patience.whileUnavailable(() -> ask(StoreRequest.newBuilder().setCommitPut(commit)));
  }

  /** Frees what was sent. If the coordinator can't be told, the lease will expire instead. */
  void abort() throws InterruptedException {
    try {
      ask(StoreRequest.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(number)));
    } catch (Unreachable | Refused _) {
      // The failure that led here is the one to report.
    }
  }

  private static Place place(PutChunk placed) {
    Chunk chunk = placed.getChunk();
    return new Place(
        placed.getFile(),
        placed.getUnpacked(),
        chunk.getOffset(),
        chunk.getLength(),
        chunk.getChecksum());
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
