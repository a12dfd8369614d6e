package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;

/** Asks the coordinator where to write, in batches when many small objects follow each other. */
final class PlacementClient {
  /** For anything larger, the request costs nothing beside the write. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final int LARGEST_BATCH = 64;
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Requests requests;
  private final Suspects suspects;
  private final ReentrantLock lock = new ReentrantLock();

  // Guarded by lock: the last question (with no size or count), and its unused answers.
  private Place lastQuestion = Place.getDefaultInstance();
  private final Queue<Placement> spare = new ArrayDeque<>();
  private long askedAt;
  private int batch;

  PlacementClient(Requests requests, Suspects suspects) {
    this.requests = requests;
    this.suspects = suspects;
  }

  /** The peers that complete the set of {@code holders}, none of them in {@code failed}. */
  List<Contact> targets(Place wish, long size, Set<String> holders, Set<String> failed)
      throws IOException, InterruptedException {
    var question = wish.toBuilder().addAllHolders(holders);
    Place certain = question.addAllAvoid(failed).build();
    suspects.names().stream()
        .filter(peer -> !failed.contains(peer) && !holders.contains(peer))
        .forEach(question::addAvoid);
    Place wary = question.build();
    try {
      boolean batched = size <= SMALL_BYTES && failed.isEmpty();
      return (batched ? fromBatch(wary, size) : ask(wary, size, 1).getFirst()).getTargetsList();
    } catch (Refused refusal) {
      if (wary.equals(certain)) {
        throw refusal;
      }
      // A suspect may be back, and is better than no target at all.
      return ask(certain, size, 1).getFirst().getTargetsList();
    }
  }

  private Placement fromBatch(Place question, long size) throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      if (!question.equals(lastQuestion) || System.nanoTime() - askedAt > FRESH_NANOS) {
        spare.clear();
        batch = 0;
      }
      if (spare.isEmpty()) {
        batch = Math.clamp(2L * batch, 1, LARGEST_BATCH);
        spare.addAll(ask(question, size, batch));
        lastQuestion = question;
        askedAt = System.nanoTime();
      }
      return spare.remove();
    } finally {
      lock.unlock();
    }
  }

  private List<Placement> ask(Place question, long size, int count)
      throws IOException, InterruptedException {
    var place =
        StoreRequest.newBuilder().setPlace(question.toBuilder().setSize(size).setCount(count));
    Reply reply = requests.ask(Request.newBuilder().setStore(place));
    return reply.getStore().getPlacements().getPlacementsList();
  }
}
