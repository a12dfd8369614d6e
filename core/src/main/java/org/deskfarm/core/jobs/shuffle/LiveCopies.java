package org.deskfarm.core.jobs.shuffle;

import java.util.Iterator;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Winner;

/**
 * Tells repair which objects a running job's finished tasks wrote, so that it replaces a holder as
 * soon as that stops answering. Stored files can wait for theirs to return, and a job can't.
 *
 * <p>In calm weather a fourth copy is off by default. It spares most reruns when many PCs go in the
 * same second, so it suits costly maps, but it costs a calm job about a tenth (journal/renewal.md).
 */
final class LiveCopies {
  private static final int OBJECTS_PER_TURN = 10_000;

  /** If this part of the peers goes in a second, a last copy is often lost before its rescue. */
  private static final double PERILOUS_RATE = 0.005;

  /** A larger map costs much to run again whatever its input, and its runs cost much to copy. */
  private static final int FEW_SPLITS = 4;

  private static final int FEW_CHUNKS = 4;

  private final Loop loop;
  private final LoggedJob job;
  private final ObjectLocations store;
  private final int wanted;
  private boolean stormy;
  private boolean closed;

  LiveCopies(Loop loop, LoggedJob job, ObjectLocations store) {
    this.loop = loop;
    this.job = job;
    this.store = store;
    wanted = job.spec.hasLiveCopies() ? job.spec.getLiveCopies() : Replication.COPIES;
    enterAll();
  }

  /**
   * While peers go fast, a small part gets one more copy: the job's end would wait for its rerun.
   */
  void entered(Winner winner) {
    boolean precious =
        winner.getTask().hasRange()
            && winner.getOutput().getChunksCount() <= FEW_CHUNKS
            && !job.spec.hasLiveCopies()
            && store.departureRate() >= PERILOUS_RATE;
    precious |=
        stormy
            && winner.getOutput().getRunsCount() > 0
            && winner.getTask().getSplitsCount() <= FEW_SPLITS;
    keep(winner, precious ? wanted + 1 : wanted);
  }

  void ousted(Winner winner) {
    keep(winner, 0);
  }

  /**
   * Once many peers go fast, small maps' runs get one more copy too. Nothing is renewed while a
   * successor takes over, and in an exodus three copies don't last that long. It costs a storm
   * about a tenth (journal/renewing-ahead.md).
   */
  void review() {
    if (!stormy
        && !job.spec.hasLiveCopies()
        && store.departureRate() >= Math.max(PERILOUS_RATE, 1.0 / store.members())) {
      stormy = true;
      enterAll();
    }
  }

  private void enterAll() {
    inTurns(
        job.winners.all().toList().iterator(),
        winner -> {
          if (!closed && winner.equals(job.winners.of(winner.getTask()))) {
            entered(winner);
          }
        });
  }

  /** The job is over. */
  void close() {
    closed = true;
    if (job.history.state() == JobState.COMMITTED || job.history.state() == JobState.CANCELLED) {
      inTurns(job.winners.all().toList().iterator(), this::ousted);
    } else {
      // A retry may enter them again at any moment.
      job.winners.all().forEach(this::ousted);
    }
  }

  private void inTurns(Iterator<Winner> winners, Consumer<Winner> action) {
    for (int objects = 0; objects < OBJECTS_PER_TURN && winners.hasNext(); ) {
      Winner winner = winners.next();
      action.accept(winner);
      objects += winner.getOutput().getRunsCount() + winner.getOutput().getChunksCount();
    }
    if (winners.hasNext()) {
      loop.execute(() -> inTurns(winners, action));
    }
  }

  /** What an earlier job kept has parity. */
  private void keep(Winner winner, int copies) {
    if (winner.getKeptFrom() == 0) {
      Tasks.objects(winner.getOutput()).forEach(id -> store.keepLive(id, copies));
    }
  }
}
