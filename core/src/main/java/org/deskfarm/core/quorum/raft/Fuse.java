package org.deskfarm.core.quorum.raft;

import org.jspecify.annotations.Nullable;

/**
 * Stops a member whose own code has failed inside the Raft library. The library logs whatever its
 * callbacks throw and carries on, which would leave the member with records missing.
 */
final class Fuse {
  private @Nullable Throwable fault;

  /** Runs a callback, unless an earlier one has failed. */
  void guard(Runnable callback) {
    check();
    try {
      callback.run();
    } catch (Throwable thrown) {
      fault = thrown;
      throw thrown;
    }
  }

  /** Throws if any callback has failed. */
  void check() {
    if (fault instanceof RuntimeException exception) {
      throw exception;
    }
    if (fault != null) {
      throw new IllegalStateException("the coordinator failed", fault);
    }
  }
}
