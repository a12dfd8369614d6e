package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.jspecify.annotations.Nullable;

/**
 * Makes and accepts TLS 1.3 connections on which both ends have proved who they are. Nothing is
 * sent or read above TLS until then.
 */
final class Connector implements AutoCloseable {
  /** What a connection carries. The handshake settles it (ALPN), with its version. */
  enum Protocol {
    CONTROL("deskfarm-control/1"),
    BULK("deskfarm-bulk/1"),
    /** The listener sends one byte, which shows that it has let the caller in, and hangs up. */
    PROBE("deskfarm-probe/1");

    final String id;

    Protocol(String id) {
      this.id = id;
    }

    static Protocol of(@Nullable String id) throws IOException {
      for (Protocol protocol : values()) {
        if (protocol.id.equals(id)) {
          return protocol;
        }
      }
      throw new IOException("it speaks another version of the protocol");
    }
  }

  /** Takes a connection over, on its own thread, once the other end is known. */
  interface Acceptor {
    ChannelHandler accept(Protocol protocol, Identity remote) throws IOException;
  }

  private static final int CONNECT_MILLIS = 5_000;
  private static final int CLOSE_MILLIS = 1_000;

  static {
    // Netty's leak sampling and flight-recorder events cost time at start and on every buffer.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  final RevocationList revocations;
  final Tls tls;
  private final SignatureChecker signatures;

  /** Hears of each peer that answers where another was expected. */
  volatile Consumer<Contact> found = _ -> {};

  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private volatile CompletableFuture<Boolean> portFreed = CompletableFuture.completedFuture(true);

  Connector(Credentials credentials, SignatureChecker signatures) throws IOException {
    this.signatures = signatures;
    revocations = new RevocationList(signatures);
    tls = new Tls(credentials, signatures);
  }

  /**
   * Connects in the background, and adds {@code handler} once the other end has proved to be {@code
   * peer}. {@code ended} hears once why the connection closed, or was never made.
   */
  void connect(Contact peer, Protocol protocol, ChannelHandler handler, Consumer<String> ended) {
    var expected = new Identity(Identity.Role.PEER, peer.getName());
    Acceptor check =
        (agreed, remote) -> {
          if (!remote.equals(expected)) {
            if (remote.role() == Identity.Role.PEER) {
              found.accept(peer.toBuilder().setName(remote.name()).build());
            }
            throw new IOException("its address now belongs to " + remote.name());
          }
          return handler;
        };
    var guard = new Guard(tls.toCall(protocol), signatures, revocations, check);
    // Looking a host name up can take seconds, which neither the caller nor an I/O thread has.
    Thread.startVirtualThread(
        () -> {
          try {
            ChannelFuture attempt =
                new Bootstrap()
                    .group(IoThreads.GROUP)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                    .option(ChannelOption.ALLOCATOR, Buffers.SHARED)
                    .disableResolver()
                    .handler(watching(() -> guard))
                    .connect(new InetSocketAddress(peer.getHost(), peer.getPort()))
                    .sync();
            attempt.channel().closeFuture().addListener(_ -> ended.accept(guard.reason()));
          } catch (Exception e) {
            ended.accept(Guard.describe(e));
          }
        });
  }

  /** Returns the port, which the system picks if {@code port} is 0. */
  int listen(String host, int port, Acceptor acceptor) throws IOException {
    tls.prepareToAnswer();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(IoThreads.GROUP)
            .channel(NioServerSocketChannel.class)
            // Every PC calls a new leader at once, and Windows refuses all beyond Netty's 200.
            .option(ChannelOption.SO_BACKLOG, Math.max(NetUtil.SOMAXCONN, 4096))
            .childOption(ChannelOption.ALLOCATOR, Buffers.SHARED)
            .childHandler(
                watching(() -> new Guard(tls.toAnswerCaller(), signatures, revocations, acceptor)))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "can't listen on " + host + ":" + port + ": " + Guard.describe(bound.cause()),
          bound.cause());
    }
    var freed = new CompletableFuture<Boolean>();
    portFreed = freed;
    // The system closes a socket only when its selector next looks, and takes calls until then.
    bound
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              var _ =
                  bound.channel().eventLoop().schedule(() -> freed.complete(true), 1, MILLISECONDS);
            });
    channels.add(bound.channel());
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Closes every connection, of either kind, whose other end has been revoked. */
  void closeRevoked() {
    // Not the group's own close(matcher), after which it would close every new channel too.
    for (Channel channel : channels) {
      Guard guard = channel.pipeline().get(Guard.class);
      if (guard != null && guard.isRevoked()) {
        var _ = channel.close();
      }
    }
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(CLOSE_MILLIS);
    portFreed.completeOnTimeout(false, CLOSE_MILLIS, MILLISECONDS).join();
  }

  static void loadLibrary() {
    var _ = OpenSsl.isAvailable();
  }

  private ChannelHandler watching(Supplier<Guard> guards) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channels.add(channel);
        channel.pipeline().addLast(guards.get());
      }
    };
  }
}
