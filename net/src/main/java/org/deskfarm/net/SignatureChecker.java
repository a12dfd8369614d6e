package org.deskfarm.net;

import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import org.deskfarm.format.object.NativeCrypto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks what a cluster's authority backs, with Conscrypt's BoringSSL for the arithmetic. In a new
 * JVM the JDK's first signature takes longer than loading that library, and each later one most of
 * a handshake's time.
 */
final class SignatureChecker {
  private static final Logger log = LoggerFactory.getLogger(SignatureChecker.class);

  private final X509Certificate authority;

  /** Null leaves it to the JDK. */
  private final @Nullable Provider provider;

  SignatureChecker(X509Certificate authority) {
    this(authority, NativeCrypto.PROVIDER);
  }

  SignatureChecker(X509Certificate authority, @Nullable Provider provider) {
    this.authority = authority;
    this.provider = provider != null && works(provider, authority) ? provider : null;
  }

  /** A library that loads but can't check a signature would shut every caller out. */
  private static boolean works(Provider provider, X509Certificate authority) {
    try {
      authority.verify(authority.getPublicKey(), provider);
      // A chain's checker can be given it only by name. It goes last, so nothing else changes.
      Security.addProvider(provider);
      return true;
    } catch (GeneralSecurityException | RuntimeException | LinkageError e) {
      log.warn("Certificates will be checked slowly", e);
      return false;
    }
  }

  /** Throws unless the authority itself signed the certificate. */
  void requireFromAuthority(X509Certificate certificate) throws GeneralSecurityException {
    certificate.verify(authority.getPublicKey(), provider);
  }

  Signature newSignature() throws GeneralSecurityException {
    return provider == null
        ? Signature.getInstance(Keys.SIGNATURE)
        : Signature.getInstance(Keys.SIGNATURE, provider);
  }

  /** The JDK's check of a chain of certificates. */
  TrustManagerFactory trust() throws GeneralSecurityException {
    var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
    // The cluster keeps its own list.
    parameters.setRevocationEnabled(false);
    parameters.setSigProvider(provider == null ? null : provider.getName());
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory;
  }
}
