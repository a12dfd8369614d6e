package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;

/** The few threads that move all of this process's bytes. They start when first needed. */
public final class IoThreads {
  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          new DefaultThreadFactory("io", true),
          NioIoHandler.newFactory());

  private IoThreads() {}

  /** For a process about to exit: the JVM would wait 300 ms for threads that sit in native code. */
  public static void stop() {
    GROUP.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly(100);
  }

  /**
   * Acts as a pulled network cable until {@code end} completes: the process runs on, but no byte
   * leaves or reaches it, and no connection closes.
   */
  public static void stallUntil(CompletableFuture<?> end) {
    GROUP.forEach(thread -> thread.execute(end::join));
  }
}
