package org.deskfarm.client.put;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOSupplier;

/**
 * Lets few chunks be sealed at once at first, and more as a put goes on. Until the JIT compiler has
 * optimised that code it is slow, and its threads contend for its counters. See journal/schemas.md.
 */
final class SlowStart {
  private static final int FIRST_THREADS = 2;
  private static final int CHUNKS_PER_THREAD = 8;

  private final Semaphore threads = new Semaphore(FIRST_THREADS, true);
  private final AtomicInteger sealed = new AtomicInteger();

  <T> T run(IOSupplier<T> sealing) throws IOException, InterruptedException {
    threads.acquire();
    try {
      return sealing.get();
    } finally {
      threads.release(sealed.incrementAndGet() % CHUNKS_PER_THREAD == 0 ? 2 : 1);
    }
  }
}
