package org.deskfarm.peer.disk;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import org.deskfarm.transfer.LocalStore;

/** The copies that transfers are reading. One that takes long may be waiting for a hung disk. */
final class Uses {
  private final class Use implements LocalStore.Use {
    final long id;
    final long look = looks;

    Use(long id) {
      this.id = id;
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

  synchronized LocalStore.Use begin(long id) {
    var use = new Use(id);
    open.add(use);
    return use;
  }

  /** The oldest use, if it was open at the last look too. Each is named once. */
  synchronized OptionalLong takeLasting() {
    boolean lasting = !open.isEmpty() && open.getFirst().look < looks;
    looks++;
    return lasting ? OptionalLong.of(open.removeFirst().id) : OptionalLong.empty();
  }
}
