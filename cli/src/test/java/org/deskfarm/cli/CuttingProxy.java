package org.deskfarm.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.LongSupplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IORunnable;

/**
 * Passes connections on to a port of this machine, and breaks each after so many bytes of answers.
 */
final class CuttingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  /** {@code allowance} is asked once for each connection. */
  CuttingProxy(int port, LongSupplier allowance) throws IOException {
    inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            long bytes = allowance.getAsLong();
            inBackground(() -> relay(client, port, bytes));
          }
        });
  }

  int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private static void relay(Socket client, int port, long bytes) throws IOException {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      inBackground(() -> client.getInputStream().transferTo(server.getOutputStream()));
      IOUtils.copyLarge(server.getInputStream(), client.getOutputStream(), 0, bytes);
    }
  }

  private static void inBackground(IORunnable task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException _) {
            // A socket has been closed.
          }
        });
  }
}
