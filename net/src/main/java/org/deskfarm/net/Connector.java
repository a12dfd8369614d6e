package org.deskfarm.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and accepts TLS 1.3 connections on which both ends have proved who they are. Nothing is
 * sent or read above TLS until then. BoringSSL does the work where Netty has a build of it for the
 * platform, and the JDK elsewhere.
 */
final class Connector implements AutoCloseable {
  /** What a connection carries. The handshake settles it (ALPN), with its version. */
  enum Protocol {
    CONTROL("deskfarm-control/1"),
    BULK("deskfarm-bulk/1");

    private final String id;

    Protocol(String id) {
      this.id = id;
    }
  }

  /** Takes a connection over, on its own thread, once the other end is known. */
  interface Acceptor {
    ChannelHandler accept(Protocol protocol, Identity remote) throws IOException;
  }

  private static final Logger log = LoggerFactory.getLogger(Connector.class);
  private static final int CONNECT_MILLIS = 5_000;
  private static final int HANDSHAKE_MILLIS = 15_000;

  /** By then, the JDK's checks have cost more than loading {@link NativeTrust} does. */
  static final int MANY_CALLERS = 100;

  static {
    // Netty's leak sampling and flight-recorder events cost time at start and on every buffer.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  final RevocationList revocations;
  final OneKey key;
  private final Credentials credentials;
  private final Map<Protocol, SslContext> clients = new EnumMap<>(Protocol.class);
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  Connector(Credentials credentials) throws IOException {
    this.credentials = credentials;
    revocations = new RevocationList(credentials.authority);
    key = new OneKey(credentials);
    for (Protocol protocol : Protocol.values()) {
      clients.put(
          protocol,
          context(
              SslContextBuilder.forClient()
                  .keyManager(key)
                  .trustManager(credentials.authority)
                  // A PC is known by the name in its certificate, whatever its address.
                  .endpointIdentificationAlgorithm(null),
              protocol.id));
    }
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
            throw new IOException("its address now belongs to " + remote.name());
          }
          return handler;
        };
    var guard = new Guard(Objects.requireNonNull(clients.get(protocol)), check);
    // Looking a host name up can take seconds, which neither the caller nor an I/O thread has.
    Thread.startVirtualThread(
        () -> {
          try {
            ChannelFuture attempt =
                new Bootstrap()
                    .group(IoThreads.GROUP)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                    .disableResolver()
                    .handler(guard)
                    .connect(new InetSocketAddress(peer.getHost(), peer.getPort()))
                    .sync();
            attempt.channel().closeFuture().addListener(_ -> ended.accept(guard.reason));
          } catch (Exception e) {
            ended.accept(describe(e));
          }
        });
  }

  /** Returns the port, which the system picks if {@code port} is 0. */
  int listen(String host, int port, Acceptor acceptor) throws IOException {
    var server =
        new AtomicReference<>(
            serverContext(SslContextBuilder.forServer(key).trustManager(credentials.authority)));
    var callers = new AtomicLong();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(IoThreads.GROUP)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (callers.incrementAndGet() == MANY_CALLERS) {
                      IoThreads.HANDSHAKES.execute(() -> checkNatively(server));
                    }
                    channel
                        .pipeline()
                        .addLast(new Guard(Objects.requireNonNull(server.get()), acceptor));
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "can't listen on " + host + ":" + port + ": " + describe(bound.cause()), bound.cause());
    }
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
    channels.close().awaitUninterruptibly(1_000);
  }

  private void checkNatively(AtomicReference<SslContext> server) {
    try {
      server.set(
          serverContext(
              SslContextBuilder.forServer(key)
                  .trustManager(NativeTrust.in(credentials.authority))));
    } catch (SSLException | GeneralSecurityException e) {
      log.warn("Certificates will go on being checked slowly", e);
    }
  }

  private SslContext serverContext(SslContextBuilder builder) throws SSLException {
    return context(builder.clientAuth(ClientAuth.REQUIRE), Protocol.CONTROL.id, Protocol.BULK.id);
  }

  private SslContext context(SslContextBuilder builder, String... protocols) throws SSLException {
    return builder
        .protocols("TLSv1.3")
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                protocols))
        .build();
  }

  static void loadLibrary() {
    var _ = OpenSsl.isAvailable();
  }

  private static String describe(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  private record Shown(Identity identity, X509Certificate certificate) {}

  /** Last in each pipeline: admits the other end after the handshake, and closes on any error. */
  private final class Guard extends ChannelInboundHandlerAdapter {
    private final SslContext tls;
    private final Acceptor acceptor;
    private volatile @Nullable Shown shown;
    private volatile String reason = "the connection closed";

    Guard(SslContext tls, Acceptor acceptor) {
      this.tls = tls;
      this.acceptor = acceptor;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      Channel channel = context.channel();
      channels.add(channel);
      // Large reads are cheap for bulk data; few in a row let the thread's other connections in.
      channel
          .config()
          .setRecvByteBufAllocator(
              new AdaptiveRecvByteBufAllocator(256, 2048, 256 * 1024).maxMessagesPerRead(2));
      SslHandler handler =
          tls.isServer()
              ? tls.newHandler(context.alloc(), IoThreads.HANDSHAKES)
              : tls.newHandler(context.alloc());
      handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
      handler.setCloseNotifyFlushTimeoutMillis(500);
      // Frames are already the right size, so TLS needn't copy them into 16 KB pieces.
      handler.setWrapDataSize(0);
      channel.pipeline().addFirst(handler);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
        return;
      }
      if (!handshake.isSuccess()) {
        exceptionCaught(context, handshake.cause());
        return;
      }
      try {
        SslHandler handler = context.pipeline().get(SslHandler.class);
        var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
        Identity remote = Credentials.identityOf(certificate);
        if (remote.role() == Identity.Role.ADMIN) {
          // The issuer's key is on the seats' disks, so it is not enough to make an administrator.
          certificate.verify(credentials.authority.getPublicKey());
        }
        if (Credentials.isSeatless(certificate)) {
          context.channel().attr(Seatless.MARK).set(true);
        }
        Protocol protocol = protocolOf(handler);
        // Set before the check, so that a revocation which comes in between finds it.
        shown = new Shown(remote, certificate);
        if (isRevoked()) {
          turnAway(context, protocol);
        } else {
          context.pipeline().addBefore(context.name(), null, acceptor.accept(protocol, remote));
        }
      } catch (IOException | GeneralSecurityException e) {
        exceptionCaught(context, e);
      }
    }

    /** Drops what arrives while no handler has been admitted. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ReferenceCountUtil.release(bytes);
    }

    boolean isRevoked() {
      Shown remote = shown;
      return remote != null && revocations.bars(remote.identity, remote.certificate);
    }

    /** Shows the other end the signed list, and gives it a moment to read why it is refused. */
    private void turnAway(ChannelHandlerContext context, Protocol protocol) throws IOException {
      reason = "it has been revoked";
      if (protocol == Protocol.BULK) {
        throw new IOException(reason);
      }
      Message list = Message.newBuilder().setRevocations(revocations.signed()).build();
      var _ = context.writeAndFlush(ControlLink.encode(context.channel(), list));
      Runnable close = () -> exceptionCaught(context, new IOException(reason));
      var _ = context.executor().schedule(close, 500, TimeUnit.MILLISECONDS);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      reason = describe(failure);
      // PCs vanish all day, so only what isn't the network's doing deserves a warning.
      if (failure instanceof IOException) {
        log.debug("Closing {}: {}", context.channel(), reason);
      } else {
        log.warn("Closing {}: {}", context.channel(), failure.toString());
      }
      var _ = context.close();
    }

    private static Protocol protocolOf(SslHandler handler) throws IOException {
      for (Protocol protocol : Protocol.values()) {
        if (protocol.id.equals(handler.applicationProtocol())) {
          return protocol;
        }
      }
      throw new IOException("it speaks another version of the protocol");
    }
  }
}
