package org.deskfarm.peer.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.deskfarm.core.transfer.RenewalQueue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.transfer.CopySender;
import org.deskfarm.transfer.Holders;
import org.deskfarm.transfer.LocalStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the coordinator's orders. Deletes and inventories take effect within the call, so
 * they are in order with each other and with every later write; copies are fetched a few at a time.
 */
final class OrderExecutor {
  private static final Logger log = LoggerFactory.getLogger(OrderExecutor.class);

  private static final int MOST_RUNNING = 4;

  private final ObjectStore store;
  private final TagStore tags;
  private final Holdings holdings;
  private final Holders holders;
  private final ExecutorService background;

  // Guarded by this.
  private final Queue<Acquisition> waiting = new ArrayDeque<>();
  private final List<Acquisition> running = new ArrayList<>();

  private final RenewalQueue renewals = new RenewalQueue();
  private final List<Acquisition> renewing = new ArrayList<>();

  /** The first is being read. They take turns, and never hold up a copy that is to be fetched. */
  private final Deque<Long> unverified = new ArrayDeque<>();

  /** The same for copies that are to be tried with their keys, each once however many ask. */
  private final SequencedSet<SealCheck> doubted = new LinkedHashSet<>();

  final OldLogs oldLogs = new OldLogs();

  private final AtomicBoolean sending = new AtomicBoolean();

  OrderExecutor(
      ObjectStore store,
      TagStore tags,
      Holdings holdings,
      Holders holders,
      ExecutorService background) {
    this.store = store;
    this.tags = tags;
    this.holdings = holdings;
    this.holders = holders;
    this.background = background;
  }

  synchronized void execute(StoreOrder order) {
    switch (order.getKindCase()) {
      case LIST_INVENTORY -> holdings.announceAll();
      case DELETE -> {
        delete(order.getDelete().getObjectsList());
        store.unlinkUnlessHeld(order.getDelete().getSetAsideList(), background);
      }
      case ACQUIRE -> {
        if (order.getAcquire().getCopiesLeft() > 0) {
          renewals.add(order.getAcquire());
        } else {
          waiting.add(new Acquisition(order.getAcquire(), store, holders));
        }
        startMore();
      }
      case VERIFY -> {
        unverified.add(order.getVerify());
        if (unverified.size() == 1) {
          background.execute(() -> verify(order.getVerify()));
        }
      }
      case CHECK_SEAL -> {
        if (doubted.add(order.getCheckSeal()) && doubted.size() == 1) {
          background.execute(() -> checkSeal(order.getCheckSeal()));
        }
      }
      case DEPOTS -> holders.chooser().shelves.use(order.getDepots());
      case DELETE_OLD_LOGS -> oldLogs.deleteAtNextLook();
      case TAGS -> tags.execute(order.getTags());
      case KIND_NOT_SET -> log.warn("Ignored an order of an unknown kind");
    }
  }

  void sendOut(SendOut order) {
    if (sending.compareAndSet(false, true)) {
      background.execute(
          () -> {
            try {
              CopySender.send(order, holders);
            } catch (IOException e) {
              log.info("Did not send copies out: {}", e.toString());
            } finally {
              sending.set(false);
            }
          });
    }
  }

  synchronized void dropRenewals() {
    renewals.clear();
  }

  synchronized void dropUnstarted() {
    waiting.clear();
    while (unverified.size() > 1) {
      unverified.removeLast();
    }
  }

  private void delete(List<Long> ids) {
    Set<Long> doomed = Set.copyOf(ids);
    ids.stream().filter(renewals::cancel).forEach(holdings::answerAcquire);
    Stream.of(waiting, running, renewing)
        .flatMap(Collection::stream)
        .filter(acquisition -> doomed.contains(acquisition.id()))
        .forEach(Acquisition::cancel);
    store.delete(ids, background);
    tags.drop(ids);
  }

  private void verify(long id) {
    boolean sound = false;
    var passed = new AtomicReference<Examination.Fingerprints>();
    try {
      sound = store.check(new Examination(id, null, passed::set)) == LocalStore.Condition.SOUND;
    } catch (InterruptedException _) {
      // The peer is stopping.
    } finally {
      verified(sound ? passed.get() : null);
    }
  }

  private synchronized void verified(Examination.@Nullable Fingerprints passed) {
    holdings.answerVerify(unverified.remove(), passed);
    Long next = unverified.peek();
    if (next != null) {
      background.execute(() -> verify(next));
    }
  }

  private void checkSeal(SealCheck seal) {
    try {
      store.checkSeal(seal);
    } catch (InterruptedException _) {
      // The peer is stopping.
    } finally {
      sealChecked();
    }
  }

  private synchronized void sealChecked() {
    doubted.removeFirst();
    if (!doubted.isEmpty()) {
      SealCheck next = doubted.getFirst();
      background.execute(() -> checkSeal(next));
    }
  }

  private void startMore() {
    while (running.size() < MOST_RUNNING && !waiting.isEmpty()) {
      Acquisition next = waiting.remove();
      running.add(next);
      background.execute(() -> run(next));
    }
    for (Acquire order : renewals.takeDue()) {
      var next = new Acquisition(order, store, holders);
      renewing.add(next);
      background.execute(() -> run(next));
    }
  }

  private void run(Acquisition acquisition) {
    try {
      acquisition.run();
    } catch (IOException | InterruptedException e) {
      log.info("Did not acquire object {}: {}", ObjectIds.name(acquisition.id()), e.toString());
    } finally {
      finished(acquisition);
    }
  }

  private synchronized void finished(Acquisition acquisition) {
    holdings.answerAcquire(acquisition.id());
    running.remove(acquisition);
    if (renewing.remove(acquisition)) {
      renewals.ended(acquisition.id());
    }
    startMore();
  }
}
