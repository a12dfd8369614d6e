package org.deskfarm.cli.lab;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.client.Cleanup;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.lab.local.LocalCluster;

/** A local cluster in a temporary folder. Nothing of either is left, even after Ctrl-C. */
final class DemoCluster implements Closeable {
  final Path folder = Files.createTempDirectory("deskfarm-demo-");
  final LocalCluster cluster = new LocalCluster(folder.resolve("cluster"), _ -> {});

  private final Thread owner = Thread.currentThread();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Cleanup onExit = new Cleanup(this::stopOwner);
  private volatile boolean kept;

  DemoCluster() throws IOException {}

  /** Leaves the folder, as evidence. The peers are stopped all the same. */
  void keepFolder() {
    kept = true;
  }

  /** The owner may be starting peers just now, so on Ctrl-C it is left to clear up by itself. */
  private void stopOwner() throws IOException {
    if (closed.getCount() > 0) {
      owner.interrupt();
      try {
        closed.await();
      } catch (InterruptedException e) {
        throw new InterruptedIOException();
      }
    }
  }

  @Override
  public void close() throws IOException {
    try {
      // On a thread of its own, which no interrupt reaches.
      CompletableFuture.runAsync(this::destroy).join();
    } finally {
      closed.countDown();
      onExit.close();
    }
  }

  private void destroy() {
    try {
      if (Files.exists(cluster.profile())) {
        cluster.down();
      }
      if (!kept) {
        Folders.delete(folder);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("the cluster in " + folder + " could not be stopped", e);
    }
  }
}
