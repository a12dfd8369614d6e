package org.deskfarm.net;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.deskfarm.core.env.Identity;

/**
 * A cluster's certificate authority. Whoever holds its file can admit peers and users. Only this
 * class uses BouncyCastle, so that peers and everyday commands never load it.
 */
public final class Authority {
  /** Certificates are dated this far back, for PCs whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(366);

  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  private final PrivateKey key;
  private final X509Certificate certificate;

  private Authority(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** The authority of a new cluster. */
  public static Authority create() {
    KeyPair keys = newKeys();
    var name = new X500Principal("CN=deskfarm " + UUID.randomUUID());
    return new Authority(keys.getPrivate(), sign(name, keys.getPrivate(), name, keys.getPublic()));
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

  /**
   * Makes a new key, and certifies that its holder is {@code identity}.
   *
   * @throws IllegalArgumentException if the name is not 1 to 64 letters, digits and {@code ._@-}
   */
  public Credentials issue(Identity identity) {
    var subject = new X500Principal(Credentials.subjectOf(identity));
    KeyPair keys = newKeys();
    X509Certificate issued =
        sign(certificate.getSubjectX500Principal(), key, subject, keys.getPublic());
    try {
      return new Credentials(keys.getPrivate(), issued, certificate);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("issued a certificate that can't be read back", e);
    }
  }

  private static KeyPair newKeys() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't make P-256 keys", e);
    }
  }

  private static X509Certificate sign(
      X500Principal issuer, PrivateKey issuerKey, X500Principal subject, PublicKey subjectKey) {
    boolean isAuthority = issuer.equals(subject);
    Instant now = Instant.now();
    try {
      return Pem.certificate(
          new JcaX509v3CertificateBuilder(
                  issuer,
                  new BigInteger(127, new SecureRandom()),
                  Date.from(now.minus(BACKDATING)),
                  Date.from(now.plus(LIFETIME)),
                  subject,
                  subjectKey)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
              .getEncoded());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("can't sign a certificate for " + subject, e);
    }
  }
}
