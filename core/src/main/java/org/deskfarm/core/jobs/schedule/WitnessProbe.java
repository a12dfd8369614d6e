package org.deskfarm.core.jobs.schedule;

import java.util.HashSet;
import java.util.Set;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * A finished map that other PCs try in turn, only to learn their doubts of it. Its own output
 * stays. A PC that has left may only have had easier input, and then one of them can stand in as a
 * witness.
 */
final class WitnessProbe {
  private final Set<String> tried = new HashSet<>();
  private @Nullable Winner model;
  private boolean running;

  void want(Winner finished) {
    if (!finished.equals(model)) {
      tried.clear();
    }
    model = finished;
  }

  @Nullable TaskName next(String peer) {
    return model == null || running || tried.contains(peer)
        ? null
        : model.getTask().toBuilder().setSample(true).setProbe(true).build();
  }

  void running(boolean running) {
    this.running = running;
  }

  void tried(String peer) {
    tried.add(peer);
  }

  boolean isMatchedBy(int doubts) {
    return model != null && doubts <= model.getDoubts();
  }
}
