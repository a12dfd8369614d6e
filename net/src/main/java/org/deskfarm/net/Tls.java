package org.deskfarm.net;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.deskfarm.net.Connector.Protocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's settings for TLS 1.3, with a certificate from each end. BoringSSL does the work where
 * Netty has a build of it for the platform, and the JDK elsewhere.
 */
final class Tls {
  /** By then, the JDK's checks have cost more than loading {@link NativeTrust} does. */
  static final int MANY_HANDSHAKES = 32;

  private static final Logger log = LoggerFactory.getLogger(Tls.class);

  final OneKey key;
  private final X509Certificate authority;
  private final Map<Protocol, SslContext> clients = new ConcurrentHashMap<>();
  private final AtomicLong handshakes = new AtomicLong();
  private volatile @Nullable SslContext server;
  private volatile @Nullable TrustManagerFactory nativeTrust;

  Tls(Credentials credentials) {
    key = new OneKey(credentials);
    authority = credentials.authority;
    clients.put(Protocol.CONTROL, client(Protocol.CONTROL));
    clients.put(Protocol.BULK, client(Protocol.BULK));
  }

  /** Only seats ever probe, and seldom, so no command's start pays for that context. */
  SslContext toCall(Protocol protocol) {
    countHandshake();
    return clients.computeIfAbsent(protocol, this::client);
  }

  private SslContext client(Protocol protocol) {
    TrustManagerFactory trust = nativeTrust;
    SslContextBuilder builder = SslContextBuilder.forClient().keyManager(key);
    try {
      return context(
          (trust == null ? builder.trustManager(authority) : builder.trustManager(trust))
              // A PC is known by the name in its certificate, whatever its address.
              .endpointIdentificationAlgorithm(null),
          protocol.id);
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Must come before the first caller. A process that never listens is spared it. */
  void prepareToAnswer() throws SSLException {
    answerWith(SslContextBuilder.forServer(key).trustManager(authority));
  }

  SslContext toAnswerCaller() {
    countHandshake();
    return Objects.requireNonNull(server);
  }

  private void countHandshake() {
    if (handshakes.incrementAndGet() == MANY_HANDSHAKES) {
      IoThreads.HANDSHAKES.execute(this::checkNatively);
    }
  }

  /** Returns false if certificates go on being checked as before. */
  boolean checkNatively() {
    try {
      TrustManagerFactory trust = NativeTrust.in(authority);
      if (server != null) {
        answerWith(SslContextBuilder.forServer(key).trustManager(trust));
      }
      nativeTrust = trust;
      clients.replaceAll((protocol, _) -> client(protocol));
      return true;
    } catch (SSLException | GeneralSecurityException | RuntimeException | LinkageError e) {
      log.warn("Certificates will go on being checked slowly", e);
      return false;
    }
  }

  private void answerWith(SslContextBuilder builder) throws SSLException {
    server =
        context(
            builder.clientAuth(ClientAuth.REQUIRE),
            Protocol.CONTROL.id,
            Protocol.BULK.id,
            Protocol.PROBE.id);
  }

  private static SslContext context(SslContextBuilder builder, String... protocols)
      throws SSLException {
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
}
