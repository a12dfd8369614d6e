package org.deskfarm.peer.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashSet;
import java.util.Set;

/** Lets one thread at a time install, check or unlink the file of an object. */
final class ObjectLocks {
  private static final long SOON_NANOS = 1_000_000_000;

  private final Set<Long> taken = new HashSet<>();

  synchronized void lock(long id) throws InterruptedException {
    while (!taken.add(id)) {
      wait();
    }
  }

  /** For the thread that looks for a hung disk, which another may be stuck on with the lock. */
  synchronized boolean lockIfSoonFree(long id) throws InterruptedException {
    long end = System.nanoTime() + SOON_NANOS;
    while (!taken.add(id)) {
      long left = end - System.nanoTime();
      if (left <= 0) {
        return false;
      }
      NANOSECONDS.timedWait(this, left);
    }
    return true;
  }

  synchronized void unlock(long id) {
    taken.remove(id);
    notifyAll();
  }
}
