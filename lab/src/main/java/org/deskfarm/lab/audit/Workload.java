package org.deskfarm.lab.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** What the clients choose to do. They crowd onto a few names, so that their calls conflict. */
final class Workload {
  static final int CLIENTS = 8;

  /** The first few clients run jobs, and the others handle files. */
  private static final int JOB_CLIENTS = 3;

  /** Every other client gives up during an outage, and so leaves calls with no known outcome. */
  private static final List<Duration> PATIENCE =
      List.of(Duration.ofSeconds(30), Duration.ofSeconds(1));

  /**
   * A shelf is used for a while and then left until the last reading. That keeps each search small,
   * and leaves data to survive all the later faults.
   */
  private static final Duration NEW_SHELF_EVERY = Duration.ofSeconds(4);

  private static final int SHELVES_IN_USE = 3;
  private static final int CALLS_A_CONNECTION = 200;
  private static final int LONGEST_PAUSE_MILLIS = 40;
  private static final int MOST_CHUNKS = 12;

  private final Clerk.Setting setting;
  private final AtomicInteger numbers = new AtomicInteger();
  private volatile boolean stopped;

  Workload(Clerk.Setting setting) {
    this.setting = setting;
  }

  /** Returns after {@link #stop}, once the call or the job in hand has ended. */
  void run(int client, SplittableRandom random) throws IOException, InterruptedException {
    while (!stopped) {
      try (var clerk = new Clerk(client, setting, PATIENCE.get(client % PATIENCE.size()))) {
        for (int call = 0; call < CALLS_A_CONNECTION && !stopped; call++) {
          act(clerk, client < JOB_CLIENTS, random);
          Thread.sleep(random.nextInt(LONGEST_PAUSE_MILLIS));
        }
      }
    }
  }

  void stop() {
    stopped = true;
  }

  private void act(Clerk clerk, boolean runsJobs, SplittableRandom random)
      throws IOException, InterruptedException {
    int shelf =
        (int) (setting.history().now() / NEW_SHELF_EVERY.toNanos())
            + random.nextInt(SHELVES_IN_USE);
    String name = Shelf.NAMES.get(random.nextInt(Shelf.NAMES.size()));
    String other = Shelf.NAMES.get(random.nextInt(Shelf.NAMES.size()));
    if (runsJobs) {
      var submit =
          new ShelfCall.Submit(numbers.incrementAndGet(), name, other, random.nextBoolean());
      clerk.runJob(shelf, submit, random.nextInt(5) == 0);
      clerk.get(shelf, other);
      return;
    }
    switch (random.nextInt(10)) {
      case 0, 1, 2 ->
          clerk.put(
              shelf,
              new ShelfCall.Put(name, numbers.incrementAndGet()),
              1 + random.nextInt(MOST_CHUNKS));
      case 3, 4 -> clerk.move(shelf, new ShelfCall.Move(name, other));
      case 5 -> clerk.remove(shelf, name);
      case 6 -> clerk.list(shelf);
      default -> clerk.get(shelf, name);
    }
  }
}
