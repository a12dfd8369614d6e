package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.net.Office.next;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
  @AutoClose private final EventLoop loop = new EventLoop(seen::add);

  @Test
  void actionsRunInOrderAndTimersNeverEarly() throws InterruptedException {
    long start = loop.now();
    for (int count = 0; count < 1_000; count++) {
      int number = count;
      loop.execute(() -> seen.add(number));
    }
    loop.after(50, () -> seen.add(loop.now() - start));
    for (int count = 0; count < 1_000; count++) {
      assertThat(next(seen)).isEqualTo(count);
    }
    assertThat((Long) next(seen)).isGreaterThanOrEqualTo(50);
  }

  @Test
  void anExceptionInATimerIsNotSwallowed() throws InterruptedException {
    var bug = new IllegalStateException();
    loop.after(
        1,
        () -> {
          throw bug;
        });
    assertThat(next(seen)).isSameAs(bug);
  }
}
