package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.deskfarm.format.object.NativeCrypto;

/**
 * Encrypts copies of the catalogue, which holds every file's key, to the cluster's authority. Any
 * peer can seal one, but only the holder of the authority's file can open it.
 *
 * <p>The first sealed part is a public key drawn for this copy. ECDH between it and the authority's
 * key, then HKDF-SHA256, gives the AES-256-GCM key of the other parts.
 */
public final class CatalogueSeal {
  private static final byte[] PURPOSE = "deskfarm catalogue copy 1".getBytes(UTF_8);

  private CatalogueSeal() {}

  public static List<ByteString> seal(Credentials cluster, List<ByteString> parts) {
    try {
      KeyPair own = Keys.generate();
      byte[] head = own.getPublic().getEncoded();
      SecretKey key = derive(own.getPrivate(), cluster.authority.getPublicKey(), head);
      List<ByteString> sealed = new ArrayList<>(List.of(ByteString.copyFrom(head)));
      sealed.addAll(transform(Cipher.ENCRYPT_MODE, key, parts));
      return sealed;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't seal the catalogue", e);
    }
  }

  public static List<ByteString> open(Path authority, List<ByteString> sealed) throws IOException {
    try {
      byte[] head = sealed.getFirst().toByteArray();
      PublicKey sender = Keys.decodePublic(head);
      SecretKey key = derive(Pem.key(Files.readString(authority)), sender, head);
      return transform(Cipher.DECRYPT_MODE, key, sealed.subList(1, sealed.size()));
    } catch (GeneralSecurityException e) {
      throw new IOException(authority + " doesn't open this cluster's copy of the catalogue", e);
    }
  }

  private static SecretKey derive(PrivateKey own, PublicKey other, byte[] salt)
      throws GeneralSecurityException {
    var agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(own);
    agreement.doPhase(other, true);
    var derivation =
        HKDFParameterSpec.ofExtract()
            .addIKM(agreement.generateSecret())
            .addSalt(salt)
            .thenExpand(PURPOSE, 32);
    return KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation);
  }

  private static List<ByteString> transform(int mode, SecretKey key, List<ByteString> parts)
      throws GeneralSecurityException {
    Cipher cipher = NativeCrypto.aesGcm();
    List<ByteString> result = new ArrayList<>();
    for (ByteString part : parts) {
      // With the part's number and the count in its nonce, none can be moved or left off.
      byte[] nonce = ByteBuffer.allocate(12).putInt(result.size()).putInt(parts.size()).array();
      cipher.init(mode, key, new GCMParameterSpec(128, nonce));
      result.add(UnsafeByteOperations.unsafeWrap(cipher.doFinal(part.toByteArray())));
    }
    return result;
  }
}
