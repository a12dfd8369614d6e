package org.deskfarm.client;

import java.io.Closeable;
import java.io.IOException;

/** Runs an action once: when it is closed, or when the process is told to end, as by Ctrl-C. */
public final class Cleanup implements Closeable {
  private final Closeable action;
  private final Thread hook = new Thread(this::runAtExit);
  private boolean done;

  public Cleanup(Closeable action) {
    this.action = action;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  private synchronized void run() throws IOException {
    if (!done) {
      done = true;
      action.close();
    }
  }

  private void runAtExit() {
    try {
      run();
    } catch (IOException e) {
      System.err.println("deskfarm: could not clean up: " + e);
    }
  }

  @Override
  public void close() throws IOException {
    run();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is already ending.
    }
  }
}
