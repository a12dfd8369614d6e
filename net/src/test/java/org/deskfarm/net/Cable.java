package org.deskfarm.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.format.wire.Contact;

/** A relay in front of a peer, which can be slow or silent. */
final class Cable implements AutoCloseable {
  final Contact contact;
  final AtomicInteger connections = new AtomicInteger();
  volatile boolean silent;
  volatile int bytesPerSecond = Integer.MAX_VALUE;

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  Cable(Contact peer) throws IOException {
    contact = peer.toBuilder().setPort(port.getLocalPort()).build();
    Thread.startVirtualThread(() -> accept(peer));
  }

  private void accept(Contact peer) {
    try {
      while (true) {
        Socket near = port.accept();
        var far = new Socket(peer.getHost(), peer.getPort());
        connections.incrementAndGet();
        Thread.startVirtualThread(() -> pump(near, far));
        Thread.startVirtualThread(() -> pump(far, near));
      }
    } catch (IOException _) {
      // The cable was closed.
    }
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
        while (silent) {
          Thread.sleep(10);
        }
        Thread.sleep(read * 1000L / bytesPerSecond);
        to.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException | InterruptedException _) {
      // One end closed, and now both are.
    }
  }

  @Override
  public void close() throws IOException {
    silent = false;
    port.close();
  }
}
