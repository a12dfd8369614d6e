package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.stream.Stream;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** Releases read some input differently, so a job's winners are all of one. Says which must go. */
final class OneRelease {
  private final LoggedJob job;
  private final boolean hasNewOptions;
  private @Nullable Boolean winnersByLevelTwo;

  OneRelease(LoggedJob job) {
    this.job = job;
    hasNewOptions = OptionsInForce.levelNeeded(job.spec.getProgram().getText()) > 0;
  }

  static boolean knowsLevelTwo(WorkerState worker) {
    return !Releases.isOlder(worker.session.info().getRelease());
  }

  boolean ignoresOptions(WorkerState worker) {
    return hasNewOptions && !knowsLevelTwo(worker);
  }

  /** What must go before this peer works on the job, with results on their way; null if nothing. */
  @Nullable Ousting before(WorkerState next, Collection<Attempt> attempts) {
    boolean byLevelTwo = knowsLevelTwo(next);
    if (Boolean.valueOf(byLevelTwo).equals(winnersByLevelTwo)) {
      return null;
    }
    winnersByLevelTwo = byLevelTwo;
    Ousting.Builder ousting =
        naming(job.winners.all().filter(winner -> job.kept.byLevelTwo(winner) != byLevelTwo));
    attempts.stream().filter(each -> each.reported).forEach(each -> ousting.addAttempts(each.id));
    return ousting.getAttemptsCount() == 0 ? null : ousting.build();
  }

  /** Of a job that the first release began, not even a finished part may stand. */
  Ousting beforeRestart() {
    return naming(job.winners.all()).build();
  }

  private static Ousting.Builder naming(Stream<Winner> winners) {
    return Ousting.newBuilder().addAllAttempts(winners.map(Winner::getAttempt).toList());
  }
}
