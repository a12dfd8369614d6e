package org.deskfarm.client.table;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.deskfarm.client.Jobs;

/**
 * Nobody else reads an answer that is printed. So when its reader leaves, even by Ctrl-C, its query
 * is cancelled, or its answer is given up.
 */
final class AnswerClaim implements AutoCloseable {
  /** After this the reader leaves anyway, and the answer is left to expire. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Jobs jobs;
  private final long query;
  private final Thread onExit = new Thread(this::giveUp);

  AnswerClaim(Jobs jobs, long query) {
    this.jobs = jobs;
    this.query = query;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
      giveUp();
    } catch (IllegalStateException exiting) {
      // The hook is at work.
    }
  }

  private void giveUp() {
    try {
      var _ =
          Thread.ofPlatform()
              .daemon()
              .start(new FutureTask<>(() -> jobs.cancel(query)))
              .join(PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
