package org.deskfarm.core.store.repair;

import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.state.ObjectTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What repair is at, once a second while it is busy, for a leader that logs at the debug level. */
final class RepairTrace {
  private static final Logger log = LoggerFactory.getLogger(RepairTrace.class);
  private static final long GAP_MILLIS = 1_000;

  private final ObjectTable table;
  private final Members members;
  private final RepairQueue queue;
  private final PendingRepairs underway;
  private final Map<String, Long> orderedBytes = new TreeMap<>();
  private long loggedAt = Long.MIN_VALUE / 2;
  private int ticks;

  RepairTrace(ObjectTable table, Members members, RepairQueue queue, PendingRepairs underway) {
    this.table = table;
    this.members = members;
    this.queue = queue;
    this.underway = underway;
  }

  void ordered(RepairTask task, Need need) {
    if (log.isDebugEnabled()) {
      String what =
          need + " of " + table.kind(task.id) + (task.terms.isEmpty() ? "" : " by parity");
      orderedBytes.merge(what, table.size(task.id), Long::sum);
    }
  }

  void tick(long now) {
    ticks++;
    if (!log.isDebugEnabled() || now - loggedAt < GAP_MILLIS) {
      return;
    }
    Map<String, Integer> queued = new TreeMap<>();
    queue.lines().stream()
        .filter(line -> line.size() > 0)
        .forEach(line -> queued.put(line.need + " for " + line.demand, line.size()));
    if (!orderedBytes.isEmpty() || underway.size() > 0 || !queued.isEmpty()) {
      orderedBytes.replaceAll((_, bytes) -> bytes / 1_000_000);
      log.debug(
          "{} ticks; {} peers count, {} silent, {} suspected; ordered MB {}; {} under way; queued"
              + " {}",
          ticks,
          members.reconciledCount(),
          members.everyReconciled().stream().filter(each -> each.session.silent(now)).count(),
          members.everyReconciled().stream().filter(each -> each.session.quiet(now)).count(),
          orderedBytes,
          underway.size(),
          queued);
    }
    orderedBytes.clear();
    loggedAt = now;
    ticks = 0;
  }
}
