package org.deskfarm.net;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.deskfarm.net.Connector.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * A process's settings for TLS 1.3, with a certificate from each end. BoringSSL does the work where
 * Netty has a build of it for the platform, and the JDK elsewhere.
 */
final class Tls {
  final OneKey key;
  private final TrustManagerFactory trust;
  private final Map<Protocol, SslContext> clients = new ConcurrentHashMap<>();
  private volatile @Nullable SslContext server;

  Tls(Credentials credentials, SignatureChecker signatures) throws SSLException {
    key = new OneKey(credentials);
    try {
      trust = signatures.trust();
    } catch (GeneralSecurityException e) {
      throw new SSLException(e);
    }
    clients.put(Protocol.CONTROL, client(Protocol.CONTROL));
    clients.put(Protocol.BULK, client(Protocol.BULK));
  }

  /** Only seats ever probe, and seldom, so no command's start pays for that context. */
  SslContext toCall(Protocol protocol) {
    return clients.computeIfAbsent(protocol, this::client);
  }

  private SslContext client(Protocol protocol) {
    try {
      return context(
          SslContextBuilder.forClient()
              .keyManager(key)
              .trustManager(trust)
              // A PC is known by the name in its certificate, whatever its address.
              .endpointIdentificationAlgorithm(null),
          protocol.id);
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Must come before the first caller. A process that never listens is spared it. */
  void prepareToAnswer() throws SSLException {
    server =
        context(
            SslContextBuilder.forServer(key).trustManager(trust).clientAuth(ClientAuth.REQUIRE),
            Protocol.CONTROL.id,
            Protocol.BULK.id,
            Protocol.PROBE.id);
  }

  SslContext toAnswerCaller() {
    return Objects.requireNonNull(server);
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
