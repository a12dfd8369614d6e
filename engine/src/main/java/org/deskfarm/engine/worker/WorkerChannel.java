package org.deskfarm.engine.worker;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.deskfarm.engine.process.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Messages between a peer and one worker, over a local socket that no job's code or child has. The
 * worker's standard input only says where to connect, and then ends.
 */
final class WorkerChannel implements Closeable {
  private static final int SECRET_BYTES = 32;

  private final SocketChannel socket;

  private WorkerChannel(SocketChannel socket) throws IOException {
    this.socket = socket;
    if (Platform.WINDOWS) {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }
  }

  /** The peer's end, until its worker has connected. */
  static final class Invitation implements Closeable {
    private final ServerSocketChannel server =
        ServerSocketChannel.open(
            Platform.WINDOWS ? StandardProtocolFamily.INET : StandardProtocolFamily.UNIX);
    private final byte[] secret = new byte[SECRET_BYTES];
    private final SocketAddress address;

    Invitation() throws IOException {
      // In the system's temporary folder: the worker's own may have too long a path for a socket.
      try {
        address = server.bind(Platform.WINDOWS ? loopback(0) : null).getLocalAddress();
      } catch (IOException e) {
        server.close();
        throw e;
      }
      new SecureRandom().nextBytes(secret);
    }

    /** Tells the worker where to connect, and waits until it has or the invitation is closed. */
    WorkerChannel accept(OutputStream workersInput) throws IOException {
      try (var out = new DataOutputStream(workersInput)) {
        out.writeUTF(
            address instanceof InetSocketAddress tcp
                ? Integer.toString(tcp.getPort())
                : ((UnixDomainSocketAddress) address).getPath().toString());
        out.write(secret);
      }
      // Other jobs run under the same account, and could connect too.
      WorkerChannel link = new WorkerChannel(server.accept());
      byte[] shown = link.read(SECRET_BYTES);
      if (!MessageDigest.isEqual(secret, shown)) {
        link.close();
        throw new IOException("another process took the worker's place");
      }
      return link;
    }

    @Override
    public void close() throws IOException {
      server.close();
      if (address instanceof UnixDomainSocketAddress file) {
        Files.deleteIfExists(file.getPath());
      }
    }
  }

  /** The worker's end. */
  static WorkerChannel connect(InputStream invitation) throws IOException {
    var in = new DataInputStream(invitation);
    String place = in.readUTF();
    WorkerChannel link =
        new WorkerChannel(
            SocketChannel.open(
                Platform.WINDOWS
                    ? loopback(Integer.parseInt(place))
                    : UnixDomainSocketAddress.of(place)));
    link.write(ByteBuffer.wrap(in.readNBytes(SECRET_BYTES)));
    return link;
  }

  /** For Windows, whose Unix sockets can't be tried under Wine. */
  private static SocketAddress loopback(int port) {
    return new InetSocketAddress(Inet4Address.ofLiteral("127.0.0.1"), port);
  }

  /** An interrupt closes the link, so a thread that runs a job's code must not call this. */
  synchronized void send(byte[] message) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + message.length);
    write(frame.putInt(message.length).put(message).flip());
  }

  /** The next message, or null when the other end has closed. */
  byte @Nullable [] receive(int mostBytes) throws IOException {
    byte[] header = read(Integer.BYTES);
    if (header == null) {
      return null;
    }
    int length = ByteBuffer.wrap(header).getInt();
    if (length < 0 || length > mostBytes) {
      throw new IOException("a message of " + length + " bytes is too long");
    }
    return read(length);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void write(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      socket.write(bytes);
    }
  }

  private byte @Nullable [] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      if (socket.read(rest) < 0) {
        return null;
      }
    }
    return bytes;
  }
}
