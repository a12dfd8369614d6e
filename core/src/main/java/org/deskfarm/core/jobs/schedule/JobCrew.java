package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.PeerBlocklist;
import org.deskfarm.core.jobs.state.LoggedJob;

/** Which peers work for one job. */
final class JobCrew {
  private static final long ARRIVALS_MILLIS = 5_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final PeerBlocklist blocklist;
  private final long arrivalsUntil;
  private Set<WorkerState> substitutes = Set.of();

  JobCrew(LoggedJob job, SchedulerContext context, PeerBlocklist blocklist) {
    this.job = job;
    this.context = context;
    this.blocklist = blocklist;
    arrivalsUntil = context.now() + (job.winners.mapped() > 0 ? ARRIVALS_MILLIS : 0);
  }

  /** Returns the peers that are fit for the job, whether or not they are on duty. */
  Set<WorkerState> review() {
    long now = context.now();
    Set<WorkerState> fit = new LinkedHashSet<>(context.eligible.of(job));
    fit.removeIf(worker -> !trusted(worker.name(), now));
    substitutes = context.sharing.substitutes(fit::contains);
    return fit;
  }

  /** False for a peer whose cores are filled by others that can work for this job. */
  boolean onDuty(WorkerState worker) {
    // The warm peers of its machine may still be on their way to a new leader.
    boolean early =
        context.now() < arrivalsUntil
            && worker.coldAmongOthers()
            && !context.sessionManager.settled();
    return !early && (worker.onDuty() || substitutes.contains(worker));
  }

  List<WorkerState> onDuty(Collection<WorkerState> workers) {
    return workers.stream().filter(this::onDuty).toList();
  }

  /** When every peer is banned, the fault is not theirs. */
  boolean trusted(String peer, long now) {
    return !blocklist.banned(peer, now)
        || context.eligible.of(job).stream().allMatch(any -> blocklist.banned(any.name(), now));
  }
}
