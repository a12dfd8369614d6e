package org.deskfarm.core.node;

import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Orders;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.StoreEvent;
import org.jspecify.annotations.Nullable;

/** What a peer can tell a new leader of the last check of its disk, so that none is needed. */
final class DiskAgreement {
  /** Longer than the gap between the checks of a large and busy disk. */
  private static final long FRESH_MILLIS = 600_000;

  private long freshUntil = Long.MIN_VALUE;

  /** A commit by which the log had every change of the disk. Null while one may be missing. */
  private @Nullable Position loggedBy;

  /**
   * So many of this session's reports hold every change. The hello's digest stands for earlier
   * ones.
   */
  private long changedReports;

  void heard(Orders orders, long now) {
    freshUntil = orders.getDiskAgreed() ? now + FRESH_MILLIS : freshUntil;
    loggedBy = orders.getLoggedReports() >= changedReports ? orders.getSeen() : null;
  }

  /** The event goes with the report of this number, if there is a session. */
  void told(StoreEvent event, long report) {
    if (event.hasAcquired() || event.hasDamaged()) {
      changedReports = report + 1;
      loggedBy = null;
    }
  }

  void addTo(Hello.Builder hello, long now) {
    changedReports = 1;
    if (loggedBy != null && now < freshUntil) {
      hello.setDiskAgreed(loggedBy);
    }
  }
}
