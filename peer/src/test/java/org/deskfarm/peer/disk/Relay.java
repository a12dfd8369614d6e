package org.deskfarm.peer.disk;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;

/** Stands before a local port, and goes silent after some bytes, as a PC does when it sleeps. */
final class Relay implements Closeable {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicLong budget;
  private final CountDownLatch awake = new CountDownLatch(1);

  Relay(int port, long bytesBeforeSilence) throws IOException {
    budget = new AtomicLong(bytesBeforeSilence);
    inBackground(
        () -> {
          while (true) {
            Socket near = server.accept();
            Socket far = new Socket(server.getInetAddress(), port);
            sockets.addAll(List.of(near, far));
            inBackground(() -> pass(near, far));
            inBackground(() -> pass(far, near));
          }
        });
  }

  /** Carries on where it stopped. */
  void wake() {
    awake.countDown();
  }

  int port() {
    return server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    wake();
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void pass(Socket from, Socket to) throws IOException, InterruptedException {
    byte[] buffer = new byte[16_384];
    int count = from.getInputStream().read(buffer);
    while (count > 0) {
      if (budget.addAndGet(-count) < 0) {
        awake.await();
      }
      to.getOutputStream().write(buffer, 0, count);
      count = from.getInputStream().read(buffer);
    }
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  private static void inBackground(Work work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException | InterruptedException _) {
            // The test has closed its sockets.
          }
        });
  }
}
