package org.deskfarm.core.jobs.shuffle;

import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.Winner;

/**
 * Tells repair which objects a running job's finished tasks wrote, so that it replaces a holder as
 * soon as that stops answering. Stored files can wait for theirs to return, and a job can't.
 *
 * <p>A fourth copy is off by default. It spares most reruns when many PCs go in the same second, so
 * it suits costly maps, but it costs a calm job about a tenth (journal/renewal.md).
 */
public final class LiveCopies {
  private final LoggedJob job;
  private final ObjectLocations store;
  private final int wanted;

  public LiveCopies(LoggedJob job, ObjectLocations store) {
    this.job = job;
    this.store = store;
    wanted = job.spec.hasLiveCopies() ? job.spec.getLiveCopies() : Replication.COPIES;
    job.winners.all().forEach(this::entered);
  }

  public void entered(Winner winner) {
    keep(winner, wanted);
  }

  public void ousted(Winner winner) {
    keep(winner, 0);
  }

  /** The job is over. */
  public void close() {
    job.winners.all().forEach(this::ousted);
  }

  /** What an earlier job kept has parity. */
  private void keep(Winner winner, int copies) {
    if (winner.getKeptFrom() == 0) {
      Tasks.objects(winner.getOutput()).forEach(id -> store.keepLive(id, copies));
    }
  }
}
