package org.deskfarm.core.jobs.schedule;

import java.util.BitSet;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Which late maps get no backup, but are given up, so that their splits go back to their many
 * holders. A backup would fetch them all to one PC, and take a minute. See journal/night-tails.md.
 */
final class DividedMaps {

  private final boolean sizesTaper;

  /** A split is given up once at most, or one that is only slow might never be done. */
  private final BitSet givenUp = new BitSet();

  DividedMaps(SubmitJob job) {
    sizesTaper = job.getMaps() == 0 && !job.getProgram().hasStage();
  }

  boolean mayDivide(Attempt attempt, int peers) {
    return attempt.isLargeMap()
        && attempt.replaces == 0
        && sizesTaper
        && peers > 1
        && !givenUp.get(attempt.task.getSplits(0));
  }

  void divided(Attempt map) {
    map.task.getSplitsList().forEach(givenUp::set);
  }
}
