package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PooledThreadTest {
  @Test
  void anActionThatIsInterruptedAtOnceStillRuns() {
    var interrupts = new AtomicInteger();
    for (int round = 0; round < 200; round++) {
      PooledThread.start(
              () -> {
                try {
                  new CountDownLatch(1).await();
                } catch (InterruptedException _) {
                  interrupts.incrementAndGet();
                }
              })
          .interruptAndJoin();
    }
    assertThat(interrupts).hasValue(200);
  }

  @Test
  void anInterruptNeverReachesTheNextAction() throws InterruptedException {
    var calm = new AtomicInteger();
    for (int round = 0; round < 200; round++) {
      PooledThread first = PooledThread.start(() -> Thread.currentThread().interrupt());
      first.join();
      PooledThread second =
          PooledThread.start(
              () -> {
                first.interrupt();
                calm.addAndGet(Thread.currentThread().isInterrupted() ? 0 : 1);
              });
      second.join();
    }
    assertThat(calm).hasValue(200);
  }
}
