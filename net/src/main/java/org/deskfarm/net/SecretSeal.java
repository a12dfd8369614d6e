package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;

/**
 * Encrypts under a secret that many PCs may share for years. Random nonces would be safe for only
 * 2^32 messages, so each message has an AES-256-GCM key of its own, from a salt that precedes it.
 */
public final class SecretSeal {
  private static final byte[] PURPOSE = "deskfarm seat log 2".getBytes(UTF_8);
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecureRandom random = new SecureRandom();
  private final byte[] secret;

  public SecretSeal(byte[] secret) {
    this.secret = secret.clone();
  }

  public ByteString seal(ByteString content) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    try {
      return ByteString.copyFrom(salt).concat(run(Cipher.ENCRYPT_MODE, salt, content));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't encrypt", e);
    }
  }

  /** Empty if it was sealed under another secret, or has changed. */
  public Optional<ByteString> open(ByteString sealed) {
    if (sealed.size() < SALT_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      byte[] salt = sealed.substring(0, SALT_BYTES).toByteArray();
      return Optional.of(run(Cipher.DECRYPT_MODE, salt, sealed.substring(SALT_BYTES)));
    } catch (BadPaddingException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't decrypt", e);
    }
  }

  private ByteString run(int mode, byte[] salt, ByteString input) throws GeneralSecurityException {
    Cipher cipher =
        CatalogueSeal.cipher(
            mode, CatalogueSeal.derive(secret, salt, PURPOSE), new byte[NONCE_BYTES]);
    return UnsafeByteOperations.unsafeWrap(cipher.doFinal(input.toByteArray()));
  }
}
