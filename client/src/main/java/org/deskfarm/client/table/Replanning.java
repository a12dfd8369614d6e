package org.deskfarm.client.table;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.deskfarm.client.Jobs;

/** Gets a statement a still moment, if its tables keep changing while it is being planned. */
final class Replanning {
  /** So many tries fail by chance now and then, and the first of them is slow. */
  private static final int UNAIDED_TRIES = 3;

  private static final Duration MARGIN = Duration.ofMillis(250);

  private final Jobs jobs;
  private int overtaken;
  private long began = System.nanoTime();

  Replanning(Jobs jobs) {
    this.jobs = jobs;
  }

  /** To be called when a try has been refused, since one of these names had changed. */
  void overtaken(List<String> read) throws IOException, InterruptedException {
    if (++overtaken >= UNAIDED_TRIES && !read.isEmpty()) {
      // A writer that has begun may spoil one more try.
      jobs.holdWriters(
          read, Duration.ofNanos(System.nanoTime() - began).multipliedBy(2).plus(MARGIN));
    }
    beginAgain();
  }

  /** The time until now was no planning. */
  void beginAgain() {
    began = System.nanoTime();
  }
}
