package org.deskfarm.core.jobs;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles it when two floors' maps of a split disagree. Either a PC computed wrongly, or the map is
 * not pure. Both results are thrown out. If it then happens between other PCs too, or keeps
 * happening, the map is taken to be impure, and each split is mapped once for all bands.
 */
final class Disputes {
  private static final Logger log = LoggerFactory.getLogger(Disputes.class);
  private static final int MOST = 16;

  private final Job job;
  private final Set<String> parties = new HashSet<>();
  private int count;

  Disputes(Job job) {
    this.job = job;
  }

  /** For an attempt that has not won: what to take back, if that is why. */
  @Nullable Ousting settle(AttemptDone done, String peer) {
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
    log.warn(
        "Job {}: PCs {} disagree on what a split emits. {}",
        job.id(),
        pcs,
        impure ? "Its map is not pure, so each split is mapped once" : "It is mapped again");
    return Ousting.newBuilder()
        .addAllAttempts(others.stream().map(Winner::getAttempt).toList())
        .setMapOnce(impure)
        .build();
  }
}
