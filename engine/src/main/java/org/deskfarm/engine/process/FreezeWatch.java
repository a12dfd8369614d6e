package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Tells whether this process was frozen: by the PC's sleep, its control group or SIGSTOP. That cuts
 * short a write that is waiting, so a thread waits in a call that is cut short likewise. Mere load
 * leaves gaps in time too, but interrupts nothing.
 */
final class FreezeWatch {
  private static final MethodHandle EVENTFD = CLibrary.function("eventfd", CLibrary.WORDS);
  private static final MethodHandle EVENTFD_WRITE =
      CLibrary.function("eventfd_write", CLibrary.WORDS);
  private static final MethodHandle EPOLL_CREATE =
      CLibrary.function("epoll_create1", CLibrary.WORDS);
  private static final MethodHandle EPOLL_CTL = CLibrary.function("epoll_ctl", CLibrary.WORDS);
  private static final MethodHandle EPOLL_PWAIT = CLibrary.function("epoll_pwait", CLibrary.WORDS);
  private static final long CLOSE_ON_EXEC = 0x80000;
  private static final long ADD = 1;
  private static final long READABLE = 1;

  private final int bell = CLibrary.call(EVENTFD, 0, CLOSE_ON_EXEC);
  private final int events = CLibrary.call(EPOLL_CREATE, CLOSE_ON_EXEC);
  private final CompletableFuture<Boolean> frozen = new CompletableFuture<>();

  FreezeWatch() {
    var ready = new Semaphore(0);
    Thread.ofPlatform().daemon().name("freeze-watch").start(() -> await(ready));
    ready.acquireUninterruptibly();
  }

  private void await(Semaphore ready) {
    try (Arena arena = Arena.ofConfined()) {
      long event = arena.allocateFrom(JAVA_LONG, READABLE, 0).address();
      long allSignals = arena.allocateFrom(JAVA_LONG, -1L).address();
      boolean hears = CLibrary.call(EPOLL_CTL, events, ADD, bell, event) == 0;
      ready.release();
      frozen.complete(hears && CLibrary.call(EPOLL_PWAIT, events, event, 1, -1, allSignals) < 0);
    } finally {
      ready.release();
      frozen.complete(false);
    }
  }

  /** Call it once. */
  boolean end() {
    CLibrary.call(EVENTFD_WRITE, bell, 1);
    boolean wasFrozen = frozen.join();
    CLibrary.call(CLibrary.CLOSE, bell);
    CLibrary.call(CLibrary.CLOSE, events);
    return wasFrozen;
  }
}
