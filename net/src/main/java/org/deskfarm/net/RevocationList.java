package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.Revocations;
import org.deskfarm.format.wire.SignedRevocations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest list of revocations that a process has seen. The issuer signs it, so it can be taken
 * from anyone. Any thread may call any method.
 */
final class RevocationList {
  private static final Logger log = LoggerFactory.getLogger(RevocationList.class);
  private static final String VERSION = "deskfarm-revocations-1\n";
  private static final byte[] PURPOSE = VERSION.getBytes(UTF_8);

  private record Held(SignedRevocations signed, Map<String, Revocation> bySubject) {}

  private final X509Certificate authority;
  private final Object saving = new Object();
  private volatile Held held = new Held(SignedRevocations.getDefaultInstance(), Map.of());

  RevocationList(X509Certificate authority) {
    this.authority = authority;
  }

  SignedRevocations signed() {
    return held.signed;
  }

  boolean bars(Identity identity, X509Certificate certificate) {
    Revocation revocation = held.bySubject.get(subject(identity.role().name(), identity.name()));
    return revocation != null && Credentials.generationOf(certificate) < revocation.getGeneration();
  }

  /** Takes the list if it is newer and the cluster's issuer signed it, and says whether it did. */
  synchronized boolean adopt(SignedRevocations offered) {
    if (offered.getVersion() <= held.signed.getVersion()) {
      return false;
    }
    try {
      X509Certificate issuer = Pem.certificate(offered.getIssuer().toByteArray());
      issuer.verify(authority.getPublicKey());
      var signature = Signature.getInstance(Keys.SIGNATURE);
      signature.initVerify(issuer.getPublicKey());
      signature.update(PURPOSE);
      signature.update(offered.getList().toByteArray());
      if (issuer.getBasicConstraints() < 0
          || !signature.verify(offered.getSignature().toByteArray())) {
        return false;
      }
      List<Revocation> list = Revocations.parseFrom(offered.getList()).getRevocationsList();
      if (offered.getVersion() != versionOf(list)) {
        return false;
      }
      held = new Held(offered, newestOf(list.stream()));
      return true;
    } catch (GeneralSecurityException | InvalidProtocolBufferException e) {
      log.debug("Ignoring a list of revocations: {}", e.toString());
      return false;
    }
  }

  /** Signs these and those held, since a catalogue recovered from an old copy may lack some. */
  SignedRevocations sign(Issuer issuer, List<Revocation> revocations)
      throws GeneralSecurityException {
    Collection<Revocation> all =
        newestOf(Stream.concat(held.bySubject.values().stream(), revocations.stream())).values();
    ByteString list = Revocations.newBuilder().addAllRevocations(all).build().toByteString();
    var signature = Signature.getInstance(Keys.SIGNATURE);
    signature.initSign(Keys.decodePrivate(issuer.getKey().toByteArray()));
    signature.update(PURPOSE);
    signature.update(list.toByteArray());
    return SignedRevocations.newBuilder()
        .setVersion(versionOf(all))
        .setList(list)
        .setIssuer(issuer.getCertificate())
        .setSignature(ByteString.copyFrom(signature.sign()))
        .build();
  }

  /** A file that is missing or damaged is no error: the next peer that is met has the list. */
  void load(Path file) {
    try {
      if (Files.exists(file)) {
        String content = Files.readString(file).replace(VERSION, "");
        adopt(SignedRevocations.parseFrom(Base64.getDecoder().decode(content)));
      }
    } catch (IOException | IllegalArgumentException e) {
      log.debug("No revocations are remembered in {}", file, e);
    }
  }

  void save(Path file) {
    // Not the lock of adopt, which must never wait for a disk.
    synchronized (saving) {
      try {
        PrivateFiles.write(
            file, VERSION + Base64.getEncoder().encodeToString(signed().toByteArray()));
      } catch (IOException e) {
        log.debug("Can't remember revocations in {}", file, e);
      }
    }
  }

  private static long versionOf(Collection<Revocation> list) {
    return list.stream().mapToLong(Revocation::getGeneration).sum();
  }

  private static Map<String, Revocation> newestOf(Stream<Revocation> revocations) {
    return revocations.collect(
        Collectors.toMap(
            revocation -> subject(revocation.getRole(), revocation.getName()),
            revocation -> revocation,
            (one, other) -> one.getGeneration() > other.getGeneration() ? one : other));
  }

  private static String subject(String role, String name) {
    return role + " " + name;
  }
}
