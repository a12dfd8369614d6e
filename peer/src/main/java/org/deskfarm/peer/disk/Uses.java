package org.deskfarm.peer.disk;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import org.deskfarm.transfer.LocalStore;

/** The copies that transfers are reading. One that takes long may be waiting for a hung disk. */
final class Uses {
  private final class Use implements LocalStore.Use {
    final long id;
    final Runnable failed;
    final long look = looks;
    boolean named;

    Use(long id, Runnable failed) {
      this.id = id;
      this.failed = failed;
    }

    @Override
    public void close() {
      synchronized (Uses.this) {
        open.remove(this);
      }
    }
  }

  private final SequencedSet<Use> open = new LinkedHashSet<>();
  private long looks;

  synchronized LocalStore.Use begin(long id, Runnable failed) {
    var use = new Use(id, failed);
    open.add(use);
    return use;
  }

  /** The oldest use, if it was open at the last look too. Each is named once. */
  synchronized OptionalLong takeLasting() {
    long last = looks++;
    for (Use use : open) {
      if (!use.named && use.look < last) {
        use.named = true;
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
