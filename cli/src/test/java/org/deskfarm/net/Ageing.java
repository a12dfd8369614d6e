package org.deskfarm.net;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.deskfarm.core.env.Notary;

/** Makes months pass for one certificate. */
public final class Ageing {
  private Ageing() {}

  public static Credentials nearlyExpired(Credentials fresh, Authority authority) throws Exception {
    X509Certificate old =
        authority.certify(
            fresh.certificate.getSubjectX500Principal().getName(),
            fresh.certificate.getPublicKey(),
            Credentials.generationOf(fresh.certificate),
            new Notary.Validity(Instant.now(), Instant.now().plus(Duration.ofDays(10))));
    return new Credentials(fresh.key, List.of(old, fresh.authority));
  }
}
