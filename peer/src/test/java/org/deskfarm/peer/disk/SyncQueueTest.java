package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.peer.disk.OfficeTest.eventually;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.transfer.LocalStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SyncQueueTest {
  private static final long LARGE = 36_000_000;

  private final AtomicLong now = new AtomicLong();
  private final SyncQueue queue = new SyncQueue(now::get);
  private final List<Write> all = new CopyOnWriteArrayList<>();
  private final List<Write> begun = new CopyOnWriteArrayList<>();

  private final class Write implements LocalStore.Writer {
    final CompletableFuture<Boolean> synced = new CompletableFuture<>();
    final AtomicInteger ticks = new AtomicInteger();
    final AtomicInteger excuses = new AtomicInteger();
    final Thread thread;
    volatile boolean left;

    /** Returns once it has begun or is waiting. */
    Write(long bytes) throws Exception {
      all.add(this);
      thread = Thread.ofPlatform().start(() -> run(bytes));
      eventually(() -> begun.contains(this) || ticks.get() > 0);
    }

    @Override
    public boolean waits() {
      ticks.incrementAndGet();
      return !left;
    }

    @Override
    public void excuse() {
      excuses.incrementAndGet();
    }

    boolean isExcusedNow() throws Exception {
      awaitTicks();
      int before = excuses.get();
      awaitTicks();
      return excuses.get() > before;
    }

    void finish() throws InterruptedException {
      synced.complete(true);
      thread.join();
    }

    private void awaitTicks() throws Exception {
      int before = ticks.get();
      eventually(() -> ticks.get() > before + 1);
    }

    private void run(long bytes) {
      try {
        queue.run(
            bytes,
            this,
            () -> {
              begun.add(this);
              synced.join();
            });
      } catch (IOException | InterruptedException _) {
        // It never begins.
      }
    }
  }

  @AfterEach
  void finishAll() {
    all.forEach(write -> write.synced.complete(true));
  }

  @Test
  void aWaitIsExcusedOnlyWhileTheDiskKeepsUp() throws Exception {
    var first = new Write(LARGE);
    var _ = new Write(LARGE);
    var _ = new Write(LARGE);
    now.addAndGet(1);
    var last = new Write(LARGE);

    now.addAndGet(1_000);
    assertThat(last.isExcusedNow()).isTrue();
    first.finish();
    now.addAndGet(10_000);
    assertThat(last.isExcusedNow()).as("at 7 MB/s").isTrue();
    now.addAndGet(10_000);
    assertThat(last.isExcusedNow()).as("at under 4 MB/s").isFalse();
  }

  @Test
  void smallWritesGoFirstButNotForEver() throws Exception {
    var first = new Write(LARGE);
    var second = new Write(LARGE);
    var large = new Write(LARGE);
    var tiny = new Write(1_000);
    now.addAndGet(1_000);
    var small = new Write(2_000_000);
    now.addAndGet(60_000);
    var late = new Write(2_000_000);

    first.finish();
    small.finish();
    large.finish();
    late.finish();

    assertThat(begun).containsExactly(first, second, tiny, small, large, late);
  }

  @Test
  void aWriteWhoseWriterHasLeftMakesWay() throws Exception {
    var first = new Write(LARGE);
    var second = new Write(LARGE);
    var left = new Write(LARGE);
    now.addAndGet(1);
    var next = new Write(LARGE);

    left.left = true;
    left.thread.join();
    first.finish();
    next.finish();

    assertThat(begun).containsExactly(first, second, next);
  }
}
