package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.JobOrder;

/** A present peer and the attempts that it has been given. */
final class WorkerState {

  final Session session;
  final List<Attempt> attempts = new ArrayList<>();

  WorkerState(Session session) {
    this.session = session;
  }

  String name() {
    return session.name();
  }

  int slots() {
    return session.info().getSlots();
  }

  /** Attempts that hold a slot or soon will. */
  int load(long now) {
    int load = 0;
    for (Attempt attempt : attempts) {
      load += attempt.needsSlot(now) ? 1 : 0;
    }
    return load;
  }

  void order(JobOrder.Builder order) {
    session.order(order.build());
  }

  void retire(long attempt) {
    order(JobOrder.newBuilder().setRetire(attempt));
  }
}
