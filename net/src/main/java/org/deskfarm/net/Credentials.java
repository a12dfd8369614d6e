package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Request;

/** Proof of who a process is: its key, its certificate, and the cluster's own certificate. */
public final class Credentials {
  /** The file's name in a peer's folder. */
  public static final String FILE = "credentials.pem";

  /** A certificate's serial number is its holder's generation, then this many random bits. */
  static final int GENERATION_SHIFT = 64;

  /** Ends the subject of a peer that may never hold a seat. */
  static final String SEATLESS = ",OU=SEATLESS";

  private static final Pattern SUBJECT =
      Pattern.compile(
          "CN=(" + Identity.NAME + "),OU=(PEER|USER|ADMIN|MONITOR|GUEST)(?:" + SEATLESS + ")?");

  /** A certificate lasts a year, so a PC can be off for nine months and still renew. */
  private static final Duration RENEWAL_MARGIN = Duration.ofDays(275);

  final PrivateKey key;
  final X509Certificate certificate;
  final X509Certificate authority;

  /** Its own, the authority's, and then the issuer's unless the authority signed. */
  final List<X509Certificate> certificates;

  private final Identity identity;

  Credentials(PrivateKey key, List<X509Certificate> certificates) throws CertificateException {
    if (certificates.size() < 2) {
      throw new CertificateException("a CERTIFICATE block is missing");
    }
    this.key = key;
    this.certificates = List.copyOf(certificates);
    certificate = certificates.get(0);
    authority = certificates.get(1);
    identity = identityOf(certificate);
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

  public boolean hasKeyOf(Credentials other) {
    return certificate.getPublicKey().equals(other.certificate.getPublicKey());
  }

  public boolean sharesClusterWith(Credentials other) {
    return authority.equals(other.authority);
  }

  /** Tells this cluster from every other: the start of the SHA-256 of its authority's key. */
  public String cluster() {
    byte[] digest = Digests.sha256().digest(authority.getPublicKey().getEncoded());
    return HexFormat.of().formatHex(digest, 0, Long.BYTES);
  }

  public Instant expires() {
    return certificate.getNotAfter().toInstant();
  }

  public Instant authorityExpires() {
    return authority.getNotAfter().toInstant();
  }

  /** Others would only hang up, so this is where the holder learns why. */
  public void requireUnexpired() throws IOException {
    if (Instant.now().isAfter(expires())) {
      throw new IOException(
          "%s expired at %s; ask an administrator for another, or check this PC's clock"
              .formatted(
                  identity.role() == Identity.Role.GUEST
                      ? "the token"
                      : "the certificate of " + identity.name(),
                  expires()));
    }
  }

  /** Throws if this PC's clock is before the certificate's start, where it would trust no other. */
  public void requireBegun() throws IOException {
    Instant begins = certificate.getNotBefore().toInstant();
    if (Instant.now().isBefore(begins)) {
      throw new IOException(
          "this PC's clock says %s, but its certificate is valid only from %s; set the clock"
              .formatted(Instant.now(), begins));
    }
  }

  /** Credentials in the same cluster, for a key that its leader has just certified. */
  public Credentials granted(PrivateKey own, AccessReply grant) throws IOException {
    try {
      return new Credentials(
          own,
          List.of(
              Pem.certificate(grant.getCertificate().toByteArray()),
              authority,
              Pem.certificate(grant.getIssuer().toByteArray())));
    } catch (GeneralSecurityException e) {
      throw new IOException("the leader sent a certificate that can't be read", e);
    }
  }

  public boolean isDueForRenewal() {
    return Instant.now().plus(RENEWAL_MARGIN).isAfter(expires());
  }

  /**
   * The same key, with a new certificate from the leader.
   *
   * @throws IOException also if that would be worse than this one, which a wrong clock can cause
   */
  public Credentials renewed(Requests requests) throws IOException, InterruptedException {
    var renew = AccessRequest.newBuilder().setRenew(true);
    Credentials renewed =
        granted(key, requests.ask(Request.newBuilder().setAccess(renew)).getAccess());
    renewed.requireToSucceed(this);
    renewed.requireBegun();
    if (!renewed.expires().isAfter(expires())) {
      throw new IOException(
          "the leader offered one that ends %s; check the seats' clocks"
              .formatted(renewed.expires()));
    }
    return renewed;
  }

  /** It will overwrite the only copy of a certificate that works. */
  private void requireToSucceed(Credentials old) throws IOException {
    try {
      X509Certificate issuer = certificates.getLast();
      issuer.verify(authority.getPublicKey());
      certificate.verify(issuer.getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new IOException("the leader offered one that the cluster's authority doesn't back", e);
    }
    if (!identity.equals(old.identity)
        || !certificate.getPublicKey().equals(old.certificate.getPublicKey())) {
      throw new IOException("the leader offered one for another name or key");
    }
  }

  /** What it shows in a handshake. */
  X509Certificate[] chain() {
    return Stream.concat(Stream.of(certificate), certificates.stream().skip(2))
        .toArray(X509Certificate[]::new);
  }

  String toPem() {
    return Pem.of(key) + certificates.stream().map(Pem::of).collect(Collectors.joining());
  }

  static Credentials parse(String pem, Path source) throws IOException {
    try {
      List<X509Certificate> certificates = new ArrayList<>();
      for (int position = 0; position < Pem.countCertificates(pem); position++) {
        certificates.add(Pem.certificate(pem, position));
      }
      return new Credentials(Pem.key(pem), certificates);
    } catch (GeneralSecurityException e) {
      throw new IOException(source + " holds no usable credentials: " + e.getMessage(), e);
    }
  }

  static String subjectOf(Identity identity) {
    if (!Identity.NAME.matcher(identity.name()).matches()) {
      throw new IllegalArgumentException(
          "a name is 1 to 64 letters, digits and . _ @ -, unlike \"" + identity.name() + "\"");
    }
    return "CN=" + identity.name() + ",OU=" + identity.role();
  }

  static long generationOf(X509Certificate certificate) {
    return certificate.getSerialNumber().shiftRight(GENERATION_SHIFT).longValue();
  }

  static boolean isSeatless(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().endsWith(SEATLESS);
  }

  static Identity identityOf(X509Certificate certificate) throws CertificateException {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new CertificateException("the certificate states no role and name");
    }
    return new Identity(Identity.Role.valueOf(subject.group(2)), subject.group(1));
  }
}
