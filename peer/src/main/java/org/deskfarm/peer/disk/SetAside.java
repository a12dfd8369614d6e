package org.deskfarm.peer.disk;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.SealCheck;
import org.jspecify.annotations.Nullable;

/** The copies that failed a check and don't count, but are kept, and when each is read again. */
final class SetAside {
  /** In rounds of the {@link Rechecker}. */
  static final int LONGEST_REST = 32;

  /**
   * A copy that is to be read again.
   *
   * @param rested for how many rounds it was left alone. That doubles each time
   */
  record Due(long id, int rested, boolean failedWithKey) {}

  private record Entry(Path file, @Nullable SealCheck seal, int rest, long dueRound) {}

  private final Map<Long, Entry> entries = new HashMap<>();
  private long round;

  /** With a {@code seal}, the copy has to pass that too before it counts again. */
  synchronized void add(long id, Path file, @Nullable SealCheck seal) {
    entries.put(id, new Entry(file, seal, 1, round + 1));
  }

  synchronized @Nullable SealCheck sealOf(long id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.seal;
  }

  synchronized @Nullable Path fileOf(long id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.file;
  }

  synchronized int count() {
    return entries.size();
  }

  synchronized boolean remove(long id) {
    return entries.remove(id) != null;
  }

  synchronized List<Due> nextRound() {
    round++;
    List<Due> due = new ArrayList<>();
    for (Map.Entry<Long, Entry> each : entries.entrySet()) {
      Entry entry = each.getValue();
      if (entry.dueRound <= round) {
        due.add(new Due(each.getKey(), entry.rest, entry.seal != null));
        int rest = Math.min(2 * entry.rest, LONGEST_REST);
        each.setValue(new Entry(entry.file, entry.seal, rest, round + rest));
      }
    }
    return due;
  }
}
