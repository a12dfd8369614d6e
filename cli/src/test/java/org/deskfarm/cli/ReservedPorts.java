package org.deskfarm.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Ports that no other test is given, even before their server starts or while it is down. Linux
 * chooses no port that has a socket, but lets a server share it with one that doesn't listen.
 */
final class ReservedPorts {
  private static final List<Socket> HELD = new CopyOnWriteArrayList<>();

  private ReservedPorts() {}

  static int on(String host) throws IOException {
    var holder = new Socket();
    HELD.add(holder);
    holder.setReuseAddress(true);
    holder.bind(new InetSocketAddress(host, 0));
    return holder.getLocalPort();
  }
}
