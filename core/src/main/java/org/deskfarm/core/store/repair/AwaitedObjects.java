package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;

/**
 * Some of the objects that are out of reach while a reader or their group's parity waits for them,
 * so that their holders can be woken.
 */
public final class AwaitedObjects {
  /** A PC that is woken for one of these brings thousands of others. */
  private static final int MOST = 2_000;

  private static final int MOST_GIVEN_UP = 100_000;

  /** Long enough to call each holder in turn. */
  private static final long PATIENCE_MILLIS = Duration.ofMinutes(10).toMillis();

  /** Or a chunk in a dark site would have the rest of its group woken all night. */
  private static final long RESPITE_MILLIS = Duration.ofHours(6).toMillis();

  private final Loop loop;
  private final ObjectTable table;
  private final Locator locator;
  private final RedundancyMonitor monitor;
  private final Map<Long, Long> since = new LinkedHashMap<>();
  private final LongSet givenUp = new LongOpenHashSet();
  private long givenUpSince;

  AwaitedObjects(Loop loop, ObjectTable table, Locator locator, RedundancyMonitor monitor) {
    this.loop = loop;
    this.table = table;
    this.locator = locator;
    this.monitor = monitor;
  }

  public void byReader(long id) {
    if (since.size() < MOST && table.contains(id) && !locator.readable(id)) {
      since.putIfAbsent(id, loop.now());
    }
  }

  /** Readers keep half of the room. */
  void byParity(ParityGroup group) {
    if (since.size() < MOST / 2
        && givenUp.size() < MOST_GIVEN_UP
        && !givenUp.contains(group.key())) {
      group.data().forEach(this::byReader);
    }
  }

  /** Returns those that are still awaited, and has parity built for those that have come. */
  public List<Long> review() {
    long now = loop.now();
    if (givenUp.isEmpty() || now - givenUpSince > RESPITE_MILLIS) {
      givenUp.clear();
      givenUpSince = now;
    }
    since.entrySet().removeIf(each -> settle(each.getKey(), now - each.getValue()));
    return List.copyOf(since.keySet());
  }

  private boolean settle(long id, long waitedMillis) {
    if (!table.contains(id)) {
      return true;
    }
    boolean came = locator.readable(id);
    boolean overdue = waitedMillis > PATIENCE_MILLIS;
    ParityGroup group = table.group(id);
    if (group != null && came) {
      group.parity().forEach(monitor::suspect);
    } else if (group != null && overdue) {
      givenUp.add(group.key());
    }
    return came || overdue;
  }
}
