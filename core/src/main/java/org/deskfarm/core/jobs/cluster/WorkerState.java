package org.deskfarm.core.jobs.cluster;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.CorePool;
import org.deskfarm.format.wire.JobOrder;

/** A present peer and the attempts that it has been given. */
public final class WorkerState {

  public final Session session;
  public final List<Attempt> attempts = new ArrayList<>();

  /** Its tasks leave their cores to others. */
  boolean waiting;

  long firstWorkedAt = Long.MAX_VALUE;

  WorkerState(Session session) {
    this.session = session;
  }

  public String name() {
    return session.name();
  }

  public int slots() {
    return session.info().getSlots();
  }

  /** False while other peers fill the cores that it shares with them. */
  public boolean onDuty() {
    return !session.reserve;
  }

  List<CorePool> pools() {
    return session.info().getCorePoolsList();
  }

  void noteWork(long now) {
    waiting &= !attempts.isEmpty();
    firstWorkedAt = attempts.isEmpty() ? firstWorkedAt : Math.min(firstWorkedAt, now);
  }

  /** Attempts that hold a slot or soon will. */
  public int load(long now) {
    int load = 0;
    for (Attempt attempt : attempts) {
      load += attempt.needsSlot(now) ? 1 : 0;
    }
    return load;
  }

  public boolean everFits(long memory) {
    return memory <= TaskMemory.allowance(session.info());
  }

  /** Whether a task that needs this much memory could start at once. */
  public boolean hasRoom(long memory, long now) {
    return hasRoom(memory, 1, List.of(), now);
  }

  /**
   * The same if each slot may have {@code depth} tasks, and some attempts make way. A task that can
   * never fit takes no memory, since it is refused.
   */
  public boolean hasRoom(long memory, int depth, List<Attempt> leaving, long now) {
    int load = 0;
    long wanted = everFits(memory) ? memory : 0;
    for (Attempt attempt : attempts) {
      if (attempt.needsSlot(now) && !leaving.contains(attempt)) {
        load++;
        wanted += everFits(attempt.memory) ? attempt.memory : 0;
      }
    }
    return load < depth * slots() && everFits(wanted / depth);
  }

  public void order(JobOrder.Builder order) {
    session.order(order.build());
  }

  public void retire(long attempt) {
    order(JobOrder.newBuilder().setRetire(attempt));
  }
}
