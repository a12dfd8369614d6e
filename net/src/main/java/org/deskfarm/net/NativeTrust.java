package org.deskfarm.net;

import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import org.deskfarm.format.object.NativeCrypto;

/**
 * The JDK's check of a certificate chain, with Conscrypt's BoringSSL for the signatures. Under the
 * quick compiler, the JDK's own take most of a handshake's time.
 */
final class NativeTrust {
  private NativeTrust() {}

  static TrustManagerFactory in(X509Certificate authority) throws GeneralSecurityException {
    var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
    // The cluster keeps its own list.
    parameters.setRevocationEnabled(false);
    Provider provider = NativeCrypto.PROVIDER;
    if (provider != null) {
      // A library that loads but can't check a signature would shut every caller out.
      authority.verify(authority.getPublicKey(), provider);
      // It can be chosen only by name. It goes last, so nothing else changes provider.
      Security.addProvider(provider);
      parameters.setSigProvider(provider.getName());
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory;
  }
}
