package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.deskfarm.format.object.NativeCrypto;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Sealed;
import org.deskfarm.format.wire.SealingKey;

/**
 * Encrypts pieces of the catalogue, which holds every file's key, to the cluster's authority. Only
 * the holder of the authority's file can open them, with a {@link SealOpener}.
 *
 * <p>A process draws one key and signs it as its peer. ECDH between that key and the authority's,
 * then HKDF-SHA256 with a new salt, gives each piece an AES-256-GCM key of its own.
 */
public final class CatalogueSeal {
  static final byte[] PURPOSE = "deskfarm catalogue copy 2".getBytes(UTF_8);
  static final int NONCE_BYTES = 12;

  private final SecureRandom random = new SecureRandom();
  private final SealingKey key;
  private final byte[] secret;

  public CatalogueSeal(Credentials peer) {
    try {
      KeyPair own = Keys.generate();
      secret = agree(own.getPrivate(), peer.authority.getPublicKey());
      var signature = Signature.getInstance(Keys.SIGNATURE);
      signature.initSign(peer.key);
      signature.update(PURPOSE);
      signature.update(own.getPublic().getEncoded());
      key =
          SealingKey.newBuilder()
              .setPublicKey(Keys.publicPart(own))
              .setSignature(ByteString.copyFrom(signature.sign()))
              .addAllCertificates(Stream.of(peer.chain()).map(Pem::der).toList())
              .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't seal the catalogue", e);
    }
  }

  public CopyPiece seal(CopyLabel label, ByteString content) {
    byte[] salt = new byte[16];
    random.nextBytes(salt);
    try {
      Cipher cipher =
          cipher(Cipher.ENCRYPT_MODE, derive(secret, salt, PURPOSE), new byte[NONCE_BYTES]);
      cipher.updateAAD(label.toByteArray());
      var sealed =
          Sealed.newBuilder()
              .setKey(key)
              .setSalt(ByteString.copyFrom(salt))
              .setCiphertext(
                  UnsafeByteOperations.unsafeWrap(cipher.doFinal(content.toByteArray())));
      return CopyPiece.newBuilder().setLabel(label).setContent(sealed).build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't seal the catalogue", e);
    }
  }

  static byte[] agree(PrivateKey own, PublicKey other) throws GeneralSecurityException {
    var agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(own);
    agreement.doPhase(other, true);
    return agreement.generateSecret();
  }

  static SecretKey derive(byte[] secret, byte[] salt, byte[] purpose)
      throws GeneralSecurityException {
    var derivation =
        HKDFParameterSpec.ofExtract().addIKM(secret).addSalt(salt).thenExpand(purpose, 32);
    return KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation);
  }

  static Cipher cipher(int mode, SecretKey key, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = NativeCrypto.aesGcm();
    cipher.init(mode, key, new GCMParameterSpec(128, nonce));
    return cipher;
  }
}
