package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  @Test
  @Timeout(20)
  void aFailureEndsTheWaitForALoan() throws Exception {
    int budget = Crew.transferBudget();
    var makeRoom = new CountDownLatch(1);
    var madeRoom = new CountDownLatch(1);
    var fail = new CountDownLatch(1);
    var never = new CountDownLatch(1);
    try (var stalled = Crew.ofTransfer(budget);
        var crew = Crew.ofTransfer(budget)) {
      stalled.startShrinking(
          budget,
          cost -> {
            makeRoom.await();
            cost.accept(budget - budget / 4);
            madeRoom.countDown();
            never.await();
          });
      crew.start(
          budget / 4,
          () -> {
            fail.await();
            throw new IOException("disk full");
          });
      makeRoom.countDown();
      madeRoom.await();
      crew.start(budget / 4, never::await);
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(fail::countDown);

      assertThatThrownBy(() -> crew.start(budget / 4, never::await)).hasMessage("disk full");
    }
  }
}
