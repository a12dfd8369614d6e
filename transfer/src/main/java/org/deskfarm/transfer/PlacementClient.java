package org.deskfarm.transfer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;

/** Asks the coordinator where to write, unless that is known; in batches for many small objects. */
final class PlacementClient {
  /** For anything larger, the request costs nothing beside the write. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final int LARGEST_BATCH = 64;
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Requests requests;

  private final ReentrantLock lock = new ReentrantLock();

  // Guarded by lock: the last question (with no size or count), and its unused answers.
  private Place lastQuestion = Place.getDefaultInstance();
  private final Queue<Placement> spare = new ArrayDeque<>();
  private long askedAt;
  private int batch;

  PlacementClient(Requests requests) {
    this.requests = requests;
  }

  /** The peers that complete the set of {@code holders}. */
  List<Contact> targets(WritePlan plan, long size, List<String> holders)
      throws IOException, InterruptedException {
    List<Contact> known = plan.known(holders);
    if (known != null) {
      return known;
    }
    List<Place> questions = plan.questions(holders);
    Place first = questions.getFirst();

    try {

      boolean batched = size <= SMALL_BYTES && !plan.hasMetFailure();
      return (batched ? fromBatch(first, size) : ask(first, size, 1).getFirst()).getTargetsList();
    } catch (Refused refusal) {
      if (questions.size() == 1) {
        throw refusal;
      }
      return ask(questions.getLast(), size, 1).getFirst().getTargetsList();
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
