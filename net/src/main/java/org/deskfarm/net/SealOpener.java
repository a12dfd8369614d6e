package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Sealed;
import org.deskfarm.format.wire.SealingKey;

/** Opens sealed copies of the catalogue with the authority's key. See {@link CatalogueSeal}. */
public final class SealOpener {
  private static final byte[] FORMAT_1 = "deskfarm catalogue copy 1".getBytes(UTF_8);

  private final Authority authority;
  private final Identity.Role sealers;
  private final Predicate<ByteString> revoked;
  private final Map<SealingKey, byte[]> secrets = new HashMap<>();

  /** What a PC sealed before its revocation can't be told from what a thief has sealed since. */
  public static final class RevokedSealer extends IOException {
    RevokedSealer(String peer) {
      super(
          "it was sealed by peer %s, which has been revoked. If that PC was only retired, add --trust-revoked"
              .formatted(peer));
    }
  }

  /** {@code revoked} is asked about certificates. */
  public SealOpener(Authority authority, Predicate<ByteString> revoked) {
    this(authority, revoked, Identity.Role.PEER);
  }

  private SealOpener(Authority authority, Predicate<ByteString> revoked, Identity.Role sealers) {
    this.sealers = sealers;
    this.revoked = revoked;
    this.authority = authority;
  }

  /** For what an administrator has sealed. */
  public static SealOpener ofBackups(Authority authority) {
    return new SealOpener(authority, _ -> false, Identity.Role.ADMIN);
  }

  /** Throws if the copy is damaged, or was not sealed by a peer that may hold a seat. */
  public CatalogueCopy open(CatalogueCopy sealed) throws IOException {
    return sealed.getHead().getInPieces()
        ? SealedCopy.open(sealed, this::openPiece)
        : openFormat1(sealed);
  }

  /** A piece of a copy, or a tag. */
  public ByteString openPiece(CopyPiece piece) throws IOException {
    Sealed sealed = piece.getContent();
    try {
      SecretKey key =
          CatalogueSeal.derive(
              secret(sealed.getKey()), sealed.getSalt().toByteArray(), CatalogueSeal.PURPOSE);
      Cipher cipher =
          CatalogueSeal.cipher(Cipher.DECRYPT_MODE, key, new byte[CatalogueSeal.NONCE_BYTES]);
      cipher.updateAAD(piece.getLabel().toByteArray());
      return UnsafeByteOperations.unsafeWrap(cipher.doFinal(sealed.getCiphertext().toByteArray()));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("a piece of it is damaged, or was sealed by no leader", e);
    }
  }

  private byte[] secret(SealingKey key) throws GeneralSecurityException, RevokedSealer {
    byte[] secret = secrets.get(key);
    if (secret == null) {
      var signature = Signature.getInstance(Keys.SIGNATURE);
      X509Certificate sealer = sealer(key.getCertificatesList());
      signature.initVerify(sealer.getPublicKey());
      signature.update(CatalogueSeal.PURPOSE);
      signature.update(key.getPublicKey().toByteArray());
      if (!signature.verify(key.getSignature().toByteArray())) {
        throw new GeneralSecurityException("the signature is wrong");
      }
      if (revoked.test(key.getCertificates(0))) {
        throw new RevokedSealer(Credentials.identityOf(sealer).name());
      }
      secret =
          CatalogueSeal.agree(authority.key, Keys.decodePublic(key.getPublicKey().toByteArray()));
      secrets.put(key, secret);
    }
    return secret;
  }

  /** Dates are not checked: a copy outlasts the certificate of the leader that sealed it. */
  private X509Certificate sealer(List<ByteString> chain) throws GeneralSecurityException {
    X509Certificate signer = authority.certificate;
    for (ByteString encoded : chain.reversed()) {
      X509Certificate next = Pem.certificate(encoded.toByteArray());
      next.verify(signer.getPublicKey());
      if (signer.getBasicConstraints() < 0) {
        throw new CertificateException("its signer may not certify");
      }
      signer = next;
    }
    if (Credentials.identityOf(signer).role() != sealers || Credentials.isSeatless(signer)) {
      throw new CertificateException("its holder can't have led");
    }
    return signer;
  }

  /** The first part is a key drawn for the copy. A part's nonce has its number and their count. */
  private CatalogueCopy openFormat1(CatalogueCopy sealed) throws IOException {
    try {
      byte[] drawn = sealed.getParts(0).toByteArray();
      SecretKey key =
          CatalogueSeal.derive(
              CatalogueSeal.agree(authority.key, Keys.decodePublic(drawn)), drawn, FORMAT_1);
      var opened = CatalogueCopy.newBuilder().setHead(sealed.getHead());
      int count = sealed.getPartsCount() - 1;
      for (int number = 0; number < count; number++) {
        byte[] nonce =
            ByteBuffer.allocate(CatalogueSeal.NONCE_BYTES).putInt(number).putInt(count).array();
        Cipher cipher = CatalogueSeal.cipher(Cipher.DECRYPT_MODE, key, nonce);
        opened.addParts(
            UnsafeByteOperations.unsafeWrap(
                cipher.doFinal(sealed.getParts(number + 1).toByteArray())));
      }
      return opened.build();
    } catch (GeneralSecurityException e) {
      throw new IOException("it is damaged", e);
    }
  }
}
