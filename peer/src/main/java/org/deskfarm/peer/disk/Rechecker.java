package org.deskfarm.peer.disk;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.deskfarm.transfer.LocalStore.Condition;

/**
 * Tells a fault that passes from one that lasts. Copies that were set aside are read again and come
 * back if they are sound, and a disk that has died or hung gives up all its copies without being
 * asked.
 */
final class Rechecker implements Runnable {
  private static final Duration ROUND = Duration.ofSeconds(1);

  /** For each copy that stays unreadable, so that the search spreads as far as the fault does. */
  private static final int OTHERS_CHECKED = 8;

  /** A transfer that lasts is nearly always waiting for the network, so few are followed up. */
  static final int ROUNDS_PER_LOOK_AT_TRANSFERS = 5;

  private final ObjectStore store;
  private final ObjectFolder folder;
  private final Holdings holdings;
  private int roundsUnopened;
  private long rounds;

  Rechecker(ObjectStore store, ObjectFolder folder, Holdings holdings) {
    this.store = store;
    this.folder = folder;
    this.holdings = holdings;
  }

  /** Runs until it is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(ROUND);
        round();
      }
    } catch (InterruptedException _) {
      // The peer is stopping.
    }
  }

  void round() throws InterruptedException {
    store.runs.nextRound();
    if (++rounds % ROUNDS_PER_LOOK_AT_TRANSFERS == 0) {
      OptionalLong lasting = store.transfers.takeLasting();
      if (lasting.isPresent()) {
        store.checkUnlessBusy(lasting.getAsLong());
      }
    }
    long others = 0;
    for (SetAside.Due due : store.aside.nextRound()) {
      Condition found = store.checkAgain(due.id());
      if (found == Condition.UNREADABLE && due.rested() == 1) {
        others += OTHERS_CHECKED;
      } else if (found.failed() && hasHadItsChance(due, found) && !store.readings.diskIsHung()) {
        holdings.offerToDelete(due.id());
      }
    }
    roundsUnopened = folder.opens(store.readings) ? 0 : roundsUnopened + 1;
    if (roundsUnopened == 2 || store.readings.diskIsHung()) {
      checkSome(Long.MAX_VALUE);
    } else if (others > 0) {
      checkSome(others);
    }
  }

  /** A restart forgets the key, and would count a copy again that fails nothing but its seal. */
  private static boolean hasHadItsChance(SetAside.Due due, Condition found) {
    return due.rested() == SetAside.LONGEST_REST
        || (due.failedWithKey() && found == Condition.DAMAGED);
  }

  private void checkSome(long count) throws InterruptedException {
    List<Long> ids = holdings.ids();
    Collections.shuffle(ids);
    for (long id : ids.subList(0, (int) Math.min(count, ids.size()))) {
      store.checkUnlessBusy(id);
    }
  }
}
