package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.net.Office.next;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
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
  void theClockStandsStillDuringAnAction() throws InterruptedException {
    loop.execute(
        () -> {
          long before = loop.now();
          LockSupport.parkNanos(5_000_000);
          seen.add(loop.now() - before);
        });

    assertThat(next(seen)).isEqualTo(0L);
  }

  @Test
  void aPunctualActionOvertakesABacklog() throws InterruptedException {
    loop.execute(
        () -> {
          loop.execute(() -> seen.add("backlog"));
          loop.punctually(0, () -> seen.add("punctual"));
        });

    assertThat(next(seen)).isEqualTo("punctual");
    assertThat(next(seen)).isEqualTo("backlog");
  }

  @Test
  void urgentActionsOvertakeABacklogInTheirOrderButNeverStarveIt() throws InterruptedException {
    loop.execute(
        () -> {
          loop.execute(() -> seen.add("backlog"));
          loop.executeFirst(() -> seen.add("first"));
          loop.executeFirst(
              () -> {
                seen.add("second");
                loop.executeFirst(() -> seen.add("sequel"));
              });
        });

    for (String expected : new String[] {"first", "second", "backlog", "sequel"}) {
      assertThat(next(seen)).isEqualTo(expected);
    }
  }

  @Test
  void anActionThatIsWantedSoonOvertakesABacklogButAFloodOfThemDoesNotStarveIt()
      throws InterruptedException {
    loop.execute(
        () -> {
          loop.execute(() -> seen.add("backlog"));
          loop.executeSoon(() -> seen.add("soon"));
          loop.executeSoon(() -> seen.add("flood"));
          loop.executeSoon(() -> seen.add("flood"));
        });

    List<Object> order = List.of(next(seen), next(seen), next(seen), next(seen));
    assertThat(order).startsWith("soon").endsWith("flood").containsOnlyOnce("soon", "backlog");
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
