package org.deskfarm.net;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Message;
import org.deskfarm.net.Connector.Acceptor;
import org.deskfarm.net.Connector.Protocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Last in each pipeline: admits the other end after the handshake, and closes on any error. */
final class Guard extends ChannelInboundHandlerAdapter {
  private record Shown(Identity identity, X509Certificate certificate) {}

  private static final Logger log = LoggerFactory.getLogger(Guard.class);
  private static final int HANDSHAKE_MILLIS = 15_000;

  private final SslContext tls;
  private final SignatureChecker signatures;
  private final RevocationList revocations;
  private final Acceptor acceptor;
  private volatile @Nullable Shown shown;
  private volatile String reason = "the connection closed";

  Guard(
      SslContext tls, SignatureChecker signatures, RevocationList revocations, Acceptor acceptor) {
    this.tls = tls;
    this.signatures = signatures;
    this.revocations = revocations;
    this.acceptor = acceptor;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    // Large reads are cheap for bulk data; few in a row let the thread's other connections in.
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(256, 2048, 512 * 1024).maxMessagesPerRead(2));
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
        signatures.requireFromAuthority(certificate);
      }
      if (Credentials.isSeatless(certificate)) {
        context.channel().attr(Seatless.MARK).set(true);
      }
      context.channel().attr(ControlLink.GENERATION).set(Credentials.generationOf(certificate));
      context
          .channel()
          .attr(ControlLink.EXPIRY)
          .set(certificate.getNotAfter().toInstant().toEpochMilli());
      Protocol protocol = Protocol.of(handler.applicationProtocol());
      // Set before the check, so that a revocation which comes in between finds it.
      shown = new Shown(remote, certificate);
      if (isRevoked()) {
        turnAway(context, protocol);
      } else {
        context.pipeline().addBefore(context.name(), null, new Isolation(remote));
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

  /** Why the connection closed. */
  String reason() {
    return reason;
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
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateNotYetValidException
          || cause instanceof CertificateExpiredException) {
        reason = "a certificate is out of date by this PC's clock (" + cause.getMessage() + ")";
        log.warn("Closing {}: {}", context.channel(), reason);
        var _ = context.close();
        return;
      }
    }
    // PCs vanish all day, so only what isn't the network's doing deserves a warning.
    if (failure instanceof IOException) {
      log.debug("Closing {}: {}", context.channel(), reason);
    } else {
      log.warn("Closing {}: {}", context.channel(), failure.toString());
    }
    var _ = context.close();
  }

  static String describe(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
