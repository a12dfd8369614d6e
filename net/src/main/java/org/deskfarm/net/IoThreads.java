package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The few threads that move all of this process's bytes. They start when first needed. */
public final class IoThreads {
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("io", true), NioIoHandler.newFactory());

  /**
   * Checks callers' certificates, which takes milliseconds each. When thousands call on a new
   * leader, its beats to the other seats must not wait behind them.
   */
  static final Executor HANDSHAKES =
      Executors.newFixedThreadPool(THREADS, new DefaultThreadFactory("handshake", true));

  private IoThreads() {}

  /**
   * For a process about to exit: the JVM would wait 300 ms for threads that sit in native code.
   * They are parked, because a group that was shut down logs a warning for each call still on its
   * way.
   */
  public static void stop() {
    var parked = new CountDownLatch(THREADS);
    GROUP.forEach(
        thread ->
            thread.execute(
                () -> {
                  parked.countDown();
                  new CompletableFuture<Void>().join();
                }));
    try {
      var _ = parked.await(100, MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Acts as a pulled network cable until {@code end} completes: the process runs on, but no byte
   * leaves or reaches it, and no connection closes.
   */
  public static void stallUntil(CompletableFuture<?> end) {
    GROUP.forEach(thread -> thread.execute(end::join));
  }
}
