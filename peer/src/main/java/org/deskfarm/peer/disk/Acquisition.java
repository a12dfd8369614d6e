package org.deskfarm.peer.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.transfer.Bytes;
import org.deskfarm.transfer.Holders;
import org.deskfarm.transfer.LocalStore;
import org.deskfarm.transfer.ParityObject;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One order to get a copy: from a source, or else by computing a recipe. */
final class Acquisition {
  private static final Logger log = LoggerFactory.getLogger(Acquisition.class);

  private final Acquire order;
  private final ObjectStore store;
  private final Holders holders;
  private final long orderedAt = System.nanoTime();
  private volatile boolean wanted = true;

  Acquisition(Acquire order, ObjectStore store, Holders holders) {
    this.order = order;
    this.store = store;
    this.holders = holders;
  }

  long id() {
    return order.getObject().getId();
  }

  /** From now on it can't result in a copy. */
  void cancel() {
    wanted = false;
  }

  void run() throws IOException, InterruptedException {
    long begunAt = System.nanoTime();
    acquire();
    log.debug(
        "Acquired {} bytes of {} at {} a second, after {} ms in the queue and {} of copying",
        order.getObject().getSize(),
        ObjectIds.name(id()),
        order.getBytesPerSecond(),
        NANOSECONDS.toMillis(begunAt - orderedAt),
        NANOSECONDS.toMillis(System.nanoTime() - begunAt));
  }

  private void acquire() throws IOException, InterruptedException {
    requireWanted();
    if (store.check(id()) == LocalStore.Condition.SOUND) {
      return;
    }
    ObjectRef object = order.getObject();
    var pace = new Pace(order.getBytesPerSecond());
    if (order.getSourcesCount() > 0 || !order.hasRecipe()) {
      try {
        holders.copy(object, order.getSourcesList(), bytes -> keep(object, paced(bytes, pace)));
        return;
      } catch (IOException e) {
        if (!order.hasRecipe()) {
          throw e;
        }
      }
    }
    holders.sum(
        order.getRecipe(),
        order.getDeliveriesList(),
        object.getSize(),
        sum -> order.getParity() ? keepParity(paced(sum, pace)) : keep(object, paced(sum, pace)));
  }

  private ObjectRef keep(ObjectRef object, Bytes bytes) throws IOException, InterruptedException {
    try (LocalStore.Incoming incoming = store.receive(object, () -> wanted)) {
      bytes.writeTo(incoming::write);
      incoming.commit(LocalStore.Writer.PATIENT);
      return object;
    }
  }

  private ObjectRef keepParity(Bytes payload) throws IOException, InterruptedException {
    return keep(
        ParityObject.ref(id(), order.getObject().getSize()),
        sink -> {
          var parity = new ParityObject(id(), sink);
          payload.writeTo(parity::write);
          parity.finish();
        });
  }

  private Bytes paced(Bytes bytes, Pace pace) {
    return sink ->
        bytes.writeTo(
            block -> {
              requireWanted();
              pace.spend(block.remaining());
              sink.accept(block);
            });
  }

  private void requireWanted() throws IOException {
    if (!wanted) {
      throw new IOException("it was ordered deleted");
    }
  }
}
