package org.deskfarm.core.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.Guard;
import org.deskfarm.format.wire.GuardedShelf;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreOrder;

/** The runs that this peer is to copy as a successor: a few at a time, last copies first. */
final class Successions {
  /** As many as the store works on. */
  private static final int MOST_AT_ONCE = 4;

  /** Of those, for runs that still have two holders. */
  private static final int ROUTINE = 2;

  /** Hears of each copy that has been made. */
  interface Listener {
    void succeeded(long job, ObjectRef run, GuardedShelf shelf);
  }

  /** The store drops what it has not begun when a session ends, and says nothing of that. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final class Copy {
    final Guard order;
    final ObjectRef object;
    final List<Contact> sources;
    final GuardedShelf shelf;
    long begunAt;

    Copy(Guard order, ObjectRef object, GuardedShelf shelf) {
      this.shelf = shelf;
      this.order = order;
      this.object = object;
      sources = new ArrayList<>(shelf.getHoldersList().stream().map(Depot::getContact).toList());
    }
  }

  private final Loop loop;
  private final Storage storage;
  private final Listener listener;
  private final Map<Long, Copy> waiting = new LinkedHashMap<>();
  private final Map<Long, Copy> running = new LinkedHashMap<>();

  Successions(Loop loop, Storage storage, Listener listener) {
    this.listener = listener;
    this.loop = loop;
    this.storage = storage;
  }

  void add(Guard order, GuardedShelf shelf) {
    for (ObjectRef run : shelf.getRunsList()) {
      if (!running.containsKey(run.getId())) {
        waiting.put(run.getId(), new Copy(order, run, shelf));
      }
    }
    startMore();
  }

  void ended(long object, boolean copied) {
    Copy copy = running.remove(object);
    if (copy != null) {
      if (copied) {
        listener.succeeded(copy.order.getJob(), copy.object, copy.shelf);
      }
      startMore();
    }
  }

  void gone(String peer) {
    waiting.values().forEach(copy -> copy.sources.removeIf(each -> each.getName().equals(peer)));
  }

  void forget(long job) {
    waiting.values().removeIf(copy -> copy.order.getJob() == job);
  }

  void tick() {
    running.values().removeIf(copy -> loop.now() - copy.begunAt > PATIENCE_MILLIS);
    startMore();
  }

  private void startMore() {
    while (running.size() < MOST_AT_ONCE && !waiting.isEmpty()) {
      Copy copy =
          Collections.min(
              waiting.values(), Comparator.comparingInt(each -> each.shelf.getHoldersCount()));
      if (copy.shelf.getHoldersCount() > 1 && running.size() >= ROUTINE) {
        return;
      }
      waiting.remove(copy.object.getId());
      if (!copy.sources.isEmpty()) {
        copy.begunAt = loop.now();
        running.put(copy.object.getId(), copy);
        var acquire = Acquire.newBuilder().setObject(copy.object).addAllSources(copy.sources);
        acquire.setBytesPerSecond(Math.max(1, copy.order.getBytesPerSecond() / MOST_AT_ONCE));
        storage.execute(StoreOrder.newBuilder().setAcquire(acquire).build());
      }
    }
  }
}
