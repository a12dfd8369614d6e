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
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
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
 * Every revocation that a process has seen. The issuer signs each list, so it can be taken from
 * anyone. One list has them all, unless two histories have met and no leader has signed since. Any
 * thread may call any method.
 */
final class RevocationList {
  private static final Logger log = LoggerFactory.getLogger(RevocationList.class);
  private static final String VERSION = "deskfarm-revocations-1\n";
  private static final byte[] PURPOSE = VERSION.getBytes(UTF_8);

  private record Signed(SignedRevocations message, List<Revocation> revocations) {}

  private record Held(
      List<Signed> lists, SignedRevocations signed, Map<String, Revocation> bySubject) {}

  private final SignatureChecker signatures;
  private final Object saving = new Object();
  private volatile Held held =
      new Held(List.of(), SignedRevocations.getDefaultInstance(), Map.of());

  RevocationList(SignatureChecker signatures) {
    this.signatures = signatures;
  }

  SignedRevocations signed() {
    return held.signed;
  }

  boolean bars(Identity identity, X509Certificate certificate) {
    long barred = barredBelow(identity);
    return barred > 0 && Credentials.generationOf(certificate) < barred;
  }

  long barredBelow(Identity identity) {
    Revocation revocation = held.bySubject.get(subject(identity.role().name(), identity.name()));
    return revocation == null ? 0 : revocation.getGeneration();
  }

  /** Takes those lists that bar more and that the cluster's issuer signed. False if none does. */
  synchronized boolean adopt(SignedRevocations offered) {
    Held before = held;
    List<SignedRevocations> lists = new ArrayList<>(offered.getOthersList());
    lists.addFirst(offered);
    try {
      for (SignedRevocations each : lists) {
        var list =
            new Signed(
                each.toBuilder().clearOthers().build(),
                Revocations.parseFrom(each.getList()).getRevocationsList());
        if (each.getVersion() > held.signed.getVersion() || adds(list, held.bySubject)) {
          verify(list);
          held = merge(Stream.concat(held.lists.stream(), Stream.of(list)));
        }
      }
    } catch (GeneralSecurityException | InvalidProtocolBufferException e) {
      log.debug("Ignoring a list of revocations: {}", e.toString());
    }
    return !held.equals(before);
  }

  private void verify(Signed list) throws GeneralSecurityException {
    X509Certificate issuer = Pem.certificate(list.message.getIssuer().toByteArray());
    signatures.requireFromAuthority(issuer);
    Signature signature = signatures.newSignature();
    signature.initVerify(issuer.getPublicKey());
    signature.update(PURPOSE);
    signature.update(list.message.getList().toByteArray());
    if (issuer.getBasicConstraints() < 0
        || !signature.verify(list.message.getSignature().toByteArray())
        || list.message.getVersion() != versionOf(list.revocations)) {
      throw new GeneralSecurityException("the issuer did not sign it");
    }
  }

  /** Keeps the list of the highest version, and each other that adds to those before it. */
  private static Held merge(Stream<Signed> lists) {
    List<Signed> kept = new ArrayList<>();
    Map<String, Revocation> all = Map.of();
    for (Signed list :
        lists.sorted(Comparator.comparingLong(each -> -each.message.getVersion())).toList()) {
      if (kept.isEmpty() || adds(list, all)) {
        kept.add(list);
        all = newestOf(Stream.concat(all.values().stream(), list.revocations.stream()));
      }
    }
    SignedRevocations.Builder signed = kept.getFirst().message.toBuilder();
    kept.stream().skip(1).forEach(other -> signed.addOthers(other.message));
    return new Held(kept, signed.build(), all);
  }

  private static boolean adds(Signed list, Map<String, Revocation> known) {
    return list.revocations.stream()
        .anyMatch(
            revocation -> {
              Revocation same = known.get(subject(revocation.getRole(), revocation.getName()));
              return same == null || same.getGeneration() < revocation.getGeneration();
            });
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
