package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.core.env.Identity;

/** Proof of who a process is: its key, its certificate, and the cluster's own certificate. */
public final class Credentials {
  /** The file's name in a peer's folder. */
  public static final String FILE = "credentials.pem";

  /** Names need no escaping in a certificate, a path or a list. */
  static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._@-]{0,63}");

  private static final Pattern SUBJECT = Pattern.compile("CN=(" + NAME + "),OU=(PEER|USER|ADMIN)");

  final PrivateKey key;
  final X509Certificate certificate;
  final X509Certificate authority;
  private final Identity identity;

  Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority)
      throws CertificateException {
    this.key = key;
    this.certificate = certificate;
    this.authority = authority;
    this.identity = identityOf(certificate);
  }

  /** Reads the credentials in a peer's folder. */
  public static Credentials read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return parse(Files.readString(file), file);
  }

  /** Writes them into a peer's folder. */
  public void write(Path folder) throws IOException {
    PrivateFiles.write(folder.resolve(FILE), toPem());
  }

  public Identity identity() {
    return identity;
  }

  String toPem() {
    return Pem.of(key) + Pem.of(certificate) + Pem.of(authority);
  }

  static Credentials parse(String pem, Path source) throws IOException {
    try {
      return new Credentials(Pem.key(pem), Pem.certificate(pem, 0), Pem.certificate(pem, 1));
    } catch (GeneralSecurityException e) {
      throw new IOException(source + " holds no usable credentials: " + e.getMessage(), e);
    }
  }

  static String subjectOf(Identity identity) {
    if (!NAME.matcher(identity.name()).matches()) {
      throw new IllegalArgumentException(
          "a name is 1 to 64 letters, digits and . _ @ -, unlike \"" + identity.name() + "\"");
    }
    return "CN=" + identity.name() + ",OU=" + identity.role();
  }

  static Identity identityOf(X509Certificate certificate) throws CertificateException {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new CertificateException("the certificate states no role and name");
    }
    return new Identity(Identity.Role.valueOf(subject.group(2)), subject.group(1));
  }
}
