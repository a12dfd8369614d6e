package org.deskfarm.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that are under way on a shared connection. Closing interrupts them, and the connection
 * lasts until the last has gone, so that none waits for an answer that can't come.
 */
final class Calls implements AutoCloseable {
  private final Runnable disconnect;
  private final List<Thread> callers = new ArrayList<>();
  private volatile boolean closed;
  private volatile @Nullable Throwable crash;

  Calls(Runnable disconnect) {
    this.disconnect = disconnect;
  }

  <T> T run(RetryPacer.Call<T> call) throws IOException, InterruptedException {
    enter();
    try {
      return call.run();
    } catch (IOException | InterruptedException e) {
      if (closed) {
        throw new IOException(
            "the connection was closed" + why() + "; a change may or may not have been made", e);
      }
      throw e;
    } finally {
      if (leave()) {
        disconnect.run();
      }
    }
  }

  @Override
  public void close() {
    if (stopCallers()) {
      disconnect.run();
    }
  }

  /** Closes, for a thread that the disconnection may have to wait for. */
  void fail(Throwable cause) {
    crash = cause;
    if (stopCallers()) {
      Thread.startVirtualThread(disconnect);
    }
  }

  private String why() {
    return crash == null ? "" : " after an internal error (" + crash + "), so connect again";
  }

  private synchronized void enter() throws IOException {
    if (closed) {
      throw new IOException("the connection is closed" + why(), crash);
    }
    callers.add(Thread.currentThread());
  }

  /** True for the last to leave a closed connection. */
  private synchronized boolean leave() {
    callers.remove(Thread.currentThread());
    if (closed) {
      // The interrupt was meant for the call, and not for the rest of the caller's program.
      var _ = Thread.interrupted();
    }
    return closed && callers.isEmpty();
  }

  /** True if that left nobody else to disconnect. */
  private synchronized boolean stopCallers() {
    if (closed) {
      return false;
    }
    closed = true;
    callers.forEach(Thread::interrupt);
    return callers.isEmpty();
  }
}
