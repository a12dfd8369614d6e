package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class CrewTest {
  @Test
  void tasksStayWithinTheBudgetAndAllFinish() throws Exception {
    var running = new AtomicInteger();
    var most = new AtomicInteger();
    var done = new AtomicInteger();
    try (var crew = new Crew(1_000)) {
      for (int i = 0; i < 100; i++) {
        crew.start(
            i == 50 ? Long.MAX_VALUE : 300,
            () -> {
              most.accumulateAndGet(running.incrementAndGet(), Math::max);
              Thread.sleep(1);
              running.decrementAndGet();
              done.incrementAndGet();
            });
      }
      crew.finish();
    }

    assertThat(most.get()).isBetween(1, 3);
    assertThat(done).hasValue(100);
  }

  @Test
  void oneFailureIsThrownAndStopsTheOthers() throws Exception {
    var started = new CountDownLatch(1);
    var stopped = new CountDownLatch(1);
    Crew.Task endless =
        () -> {
          try {
            started.countDown();
            new CountDownLatch(1).await();
          } finally {
            stopped.countDown();
          }
        };
    Crew.Task failing =
        () -> {
          started.await();
          throw new IOException("disk full");
        };

    assertThatThrownBy(() -> Crew.together(List.of(endless, failing))).hasMessage("disk full");
    stopped.await();
  }
}
