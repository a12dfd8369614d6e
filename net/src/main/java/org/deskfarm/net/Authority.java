package org.deskfarm.net;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Notary.Validity;
import org.deskfarm.format.wire.Issuer;

/**
 * A key that signs certificates: the cluster's own, which is kept offline, or the issuer that it
 * appoints, which lives in the catalogue. Only this class uses BouncyCastle, so that everyday
 * commands never load it.
 */
public final class Authority {
  /** The file's usual name, beside an administrator's profile. */
  public static final String FILE = "authority.pem";

  /** Certificates are dated this far back, for PCs whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(366);

  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  final PrivateKey key;
  final X509Certificate certificate;

  private Authority(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** The authority of a new cluster. */
  public static Authority create() {
    KeyPair keys = Keys.generate();
    var name = new X500Principal("CN=deskfarm " + UUID.randomUUID());
    var terms = new Terms(name, keys.getPublic(), 0, lasting(), new BasicConstraints(true));
    return new Authority(keys.getPrivate(), sign(name, keys.getPrivate(), terms));
  }

  static Authority of(Issuer issuer) throws GeneralSecurityException {
    return new Authority(
        Keys.decodePrivate(issuer.getKey().toByteArray()),
        Pem.certificate(issuer.getCertificate().toByteArray()));
  }

  public static Authority read(Path file) throws IOException {
    String pem = Files.readString(file);
    try {
      return new Authority(Pem.key(pem), Pem.certificate(pem, 0));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " holds no usable authority: " + e.getMessage(), e);
    }
  }

  public void write(Path file) throws IOException {
    PrivateFiles.write(file, Pem.of(key) + Pem.of(certificate));
  }

  public boolean vouchesFor(Credentials credentials) {
    return certificate.equals(credentials.authority);
  }

  /**
   * Makes a new key, and certifies for 20 years that its holder is {@code identity}.
   *
   * @throws IllegalArgumentException if the name is not 1 to 64 letters, digits and {@code ._@-}
   */
  public Credentials issue(Identity identity) {
    return issue(identity, Keys.generate(), 0);
  }

  /** Likewise, for keys that the register has admitted in this generation. */
  public Credentials issue(Identity identity, KeyPair keys, long generation) {
    try {
      X509Certificate issued =
          certify(Credentials.subjectOf(identity), keys.getPublic(), generation, lasting());
      return new Credentials(keys.getPrivate(), List.of(issued, certificate));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("issued a certificate that can't be read back", e);
    }
  }

  /** Makes a key that can certify peers, users and guests, but no further issuer. */
  public Issuer appoint() {
    KeyPair keys = Keys.generate();
    var name = new X500Principal("CN=issuer");
    var terms = new Terms(name, keys.getPublic(), 0, lasting(), new BasicConstraints(0));
    return Issuer.newBuilder()
        .setKey(ByteString.copyFrom(keys.getPrivate().getEncoded()))
        .setCertificate(Pem.der(sign(certificate.getSubjectX500Principal(), key, terms)))
        .build();
  }

  X509Certificate certify(String subject, PublicKey held, long generation, Validity validity) {
    var terms =
        new Terms(
            new X500Principal(subject), held, generation, validity, new BasicConstraints(false));
    return sign(certificate.getSubjectX500Principal(), key, terms);
  }

  private static Validity lasting() {
    Instant now = Instant.now();
    return new Validity(now, now.plus(LIFETIME));
  }

  private record Terms(
      X500Principal subject,
      PublicKey key,
      long generation,
      Validity validity,
      BasicConstraints rights) {}

  private static X509Certificate sign(X500Principal issuer, PrivateKey issuerKey, Terms terms) {
    BigInteger serial =
        BigInteger.valueOf(terms.generation)
            .shiftLeft(Credentials.GENERATION_SHIFT)
            .add(new BigInteger(Credentials.GENERATION_SHIFT, new SecureRandom()));
    int usage = terms.rights.isCA() ? KeyUsage.keyCertSign : KeyUsage.digitalSignature;
    try {
      return Pem.certificate(
          new JcaX509v3CertificateBuilder(
                  issuer,
                  serial,
                  Date.from(terms.validity.issued().minus(BACKDATING)),
                  Date.from(terms.validity.expires()),
                  terms.subject,
                  terms.key)
              .addExtension(Extension.basicConstraints, true, terms.rights)
              .addExtension(Extension.keyUsage, true, new KeyUsage(usage))
              .build(new JcaContentSignerBuilder(Keys.SIGNATURE).build(issuerKey))
              .getEncoded());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("can't sign a certificate for " + terms.subject, e);
    }
  }
}
