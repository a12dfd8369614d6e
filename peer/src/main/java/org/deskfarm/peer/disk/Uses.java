package org.deskfarm.peer.disk;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import org.deskfarm.transfer.LocalStore;

/** The copies that transfers are reading. One that takes long may be waiting for a hung disk. */
final class Uses {
  final class Use implements LocalStore.Use {
    private final Runnable failed;
    private volatile long id;

    /** The look after which it began. Once it has been named, none. */
    private volatile long look = looks;

    Use(long id, Runnable failed) {
      this.id = id;
      this.failed = failed;
    }

    /** Its reader has gone on to another copy. */
    void moveTo(long next) {
      look = looks;
      id = next;
    }

    @Override
    public void close() {
      synchronized (Uses.this) {
        open.remove(this);
      }
    }
  }

  private final SequencedSet<Use> open = new LinkedHashSet<>();
  private volatile long looks;

  synchronized Use begin(long id, Runnable failed) {
    var use = new Use(id, failed);
    open.add(use);
    return use;
  }

  /** The oldest use, if it was open at the last look too. Each is named once. */
  synchronized OptionalLong takeLasting() {
    long last = looks;
    looks = last + 1;
    for (Use use : open) {
      if (use.look < last) {
        use.look = Long.MAX_VALUE;
        return OptionalLong.of(use.id);
      }
    }
    return OptionalLong.empty();
  }

  /** Lets those who wait for this copy go elsewhere. */
  void fail(long id) {
    List<Use> failed;
    synchronized (this) {
      failed = open.stream().filter(use -> use.id == id).toList();
    }
    failed.forEach(use -> use.failed.run());
  }
}
