package org.deskfarm.core.jobs.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.CorePool;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Stage;

/** A present peer and the attempts that it has been given. */
public final class WorkerState {

  /** A little less than a peer keeps an idle worker. */
  private static final long WARM_MILLIS = 110_000;

  private record Standing(boolean ready, boolean waiting, long firstWorkedAt) {}

  public final Session session;
  public final List<Attempt> attempts = new ArrayList<>();

  /** See {@link CoreSharing}. */
  boolean reserve;

  /** Its tasks leave their cores to others. */
  public boolean waiting;

  boolean crowded;
  long firstWorkedAt = Long.MAX_VALUE;

  /** Its copies count, as they then do for the rest of its session. */
  boolean reconciled;

  final boolean spared;

  // Every review asks these of every peer.
  private final int slots;
  private final long allowance;

  final long joinedAt;

  /** The jobs that it has had work for, and has yet to be told to forget. */
  private final Set<Long> jobs = new HashSet<>();

  private Standing noted = new Standing(false, false, 0);
  private String queryUser = "";
  private long queriedAt;

  WorkerState(Session session, boolean spared, long now) {
    this.spared = spared;
    slots = session.info().getSlots();
    allowance = TaskMemory.allowance(session.info());
    joinedAt = now;
    this.session = session;
  }

  public String name() {
    return session.name();
  }

  public int slots() {
    return slots;
  }

  /** False while other peers fill the cores that it shares with them. */
  public boolean onDuty() {
    return !reserve;
  }

  List<CorePool> pools() {
    return session.info().getCorePoolsList();
  }

  /** As it said when it joined. */
  public void warmSince(long time) {
    firstWorkedAt = time;
  }

  /** Whether it has yet to start a worker, on cores that it shares with other peers. */
  public boolean coldAmongOthers() {
    return crowded && firstWorkedAt == Long.MAX_VALUE;
  }

  /** Returns whether anything that its duty depends on has changed since the last call. */
  boolean noteWork(boolean ready, long now) {
    waiting &= !attempts.isEmpty();
    firstWorkedAt = attempts.isEmpty() ? firstWorkedAt : Math.min(firstWorkedAt, now);
    boolean changed =
        noted.ready != ready || noted.waiting != waiting || noted.firstWorkedAt != firstWorkedAt;
    noted = changed ? new Standing(ready, waiting, firstWorkedAt) : noted;
    return changed;
  }

  /** Attempts that hold a slot or soon will. */
  public int load(long now) {
    int load = 0;
    for (Attempt attempt : attempts) {
      load += attempt.needsSlot(now) ? 1 : 0;
    }
    return load;
  }

  /** Whether a reduce has a slot, or is about to take one. */
  public boolean isReducing() {
    return attempts.stream()
        .anyMatch(
            each ->
                each.task.hasRange()
                    && (each.stage == Stage.COMPUTING || each.stage == Stage.QUEUED));
  }

  /** Whether each slot has run one task of some other job for a good while. */
  public boolean heldByOtherJobs(long job, long now) {
    int held = 0;
    for (Attempt each : attempts) {
      held += each.job != job && each.lasts(now) ? 1 : 0;
    }
    return held >= slots();
  }

  public boolean everFits(long memory) {
    return memory <= allowance;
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

  /** Whether a task could run beside the others, if so many of the slots may be shared. */
  public boolean hasRoomForGuest(long memory, int sharedSlots, long now) {
    long wanted = memory;
    for (Attempt attempt : attempts) {
      wanted += attempt.needsSlot(now) ? attempt.memory : 0;
    }
    return load(now) < slots() + sharedSlots && everFits(wanted);
  }

  public void order(JobOrder.Builder order) {
    switch (order.getKindCase()) {
      case START -> jobs.add(order.getStart().getTask().getJob());
      case GATHER -> jobs.add(order.getGather().getJob());
      case LISTING -> jobs.add(order.getListing().getJob());
      case KEEP -> jobs.add(order.getKeep().getName().getJob());
      default -> {}
    }
    session.order(order.build());
  }

  /**
   * Spares the thousands of peers that had no part in a small job. One that has joined since the
   * job began may have had a part in an earlier session.
   */
  public void forget(long job, long begunAt) {
    if (jobs.remove(job) || joinedAt >= begunAt) {
      order(JobOrder.newBuilder().setForget(job));
    }
  }

  public void noteQueryOf(String user, long now) {
    queryUser = user;
    queriedAt = now;
  }

  /** Whether it should still have a worker with DuckDB loaded, for one of these users. */
  public boolean isWarmFor(Set<String> users, long now) {
    return users.contains(queryUser) && now - queriedAt < WARM_MILLIS;
  }

  public void retire(long attempt) {
    order(JobOrder.newBuilder().setRetire(attempt));
  }
}
