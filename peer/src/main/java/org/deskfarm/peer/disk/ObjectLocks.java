package org.deskfarm.peer.disk;

import java.util.HashSet;
import java.util.Set;

/** Lets one thread at a time install, check or unlink the file of an object. */
final class ObjectLocks {
  private final Set<Long> taken = new HashSet<>();

  synchronized void lock(long id) throws InterruptedException {
    while (!taken.add(id)) {
      wait();
    }
  }

  synchronized void unlock(long id) {
    taken.remove(id);
    notifyAll();
  }
}
