package org.deskfarm.core.quorum.client;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The {@code LoneEpoch}s that gave way to an older one. Only a founder can know that its epoch was
 * never used, so its word is passed on for those who met the epoch and can't ask it.
 */
final class VoidEpochs {
  private static final int REMEMBERED = 8;

  private final NavigableSet<Long> epochs = new TreeSet<>();

  /** Returns whether any of these is news. */
  boolean add(Collection<Long> more) {
    if (epochs.containsAll(more)) {
      return false;
    }
    List<Long> before = list();
    epochs.addAll(more);
    while (epochs.size() > REMEMBERED) {
      epochs.removeFirst();
    }
    return !list().equals(before);
  }

  boolean contains(long epoch) {
    return epochs.contains(epoch);
  }

  List<Long> list() {
    return List.copyOf(epochs);
  }
}
