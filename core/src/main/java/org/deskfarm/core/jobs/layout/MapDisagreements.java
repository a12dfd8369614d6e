package org.deskfarm.core.jobs.layout;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles it when two floors' maps of a split disagree. Either a PC computed wrongly, or the map is
 * not pure. Both results are thrown out. A PC that disagrees with several others loses all its work
 * in the job. If it happens between other PCs too, or keeps happening, the map is taken to be
 * impure, and each split is mapped once for all bands.
 */
public final class MapDisagreements {
  private static final Logger log = LoggerFactory.getLogger(MapDisagreements.class);
  private static final int MOST = 16;

  private static final int WITNESSES = 3;

  private final LoggedJob job;
  private final Consumer<String> distrust;
  private final Set<String> parties = new HashSet<>();

  /** The PCs that have been a party to every dispute. */
  private final Set<String> always = new TreeSet<>();

  private int count;

  public MapDisagreements(LoggedJob job, Consumer<String> distrust) {
    this.distrust = distrust;
    this.job = job;
  }

  /** For an attempt that has not won: what to take back, if that is why. */
  public @Nullable Ousting settle(AttemptDone done, String peer) {
    TaskName task = done.getTask();
    List<Integer> splits = job.winners.disputed(task, done.getResult().getOutput());
    if (splits.isEmpty()) {
      return null;
    }
    TaskName inAnyBand = TaskName.newBuilder().addAllSplits(splits).build();
    List<Winner> others =
        job.winners.maps().stream().filter(map -> Tasks.overlap(inAnyBand, map.getTask())).toList();
    Set<String> pcs = new TreeSet<>(List.of(peer));
    others.forEach(map -> pcs.add(map.getPeer()));
    boolean impure = ++count >= MOST || (count > 1 && Collections.disjoint(parties, pcs));
    parties.addAll(pcs);
    if (count == 1) {
      always.addAll(pcs);
    }
    always.retainAll(pcs);
    Set<String> culprit = count >= WITNESSES && always.size() == 1 ? always : Set.of();
    culprit.forEach(distrust);
    log.warn(
        "Job {}: PCs {} disagree on what a split emits. {}",
        job.id(),
        pcs,
        impure ? "Its map is not pure, so each split is mapped once" : "It is mapped again");
    return Ousting.newBuilder()
        .addAllAttempts(
            job.winners
                .all()
                .filter(winner -> others.contains(winner) || culprit.contains(winner.getPeer()))
                .map(Winner::getAttempt)
                .toList())
        .setMapOnce(impure)
        .build();
  }
}
