package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Tells apart bytes that differ by accident, or by a pattern that a CRC is blind to, several times
 * as fast as SHA-256. It is no defence against someone who seeks a collision.
 */
public final class QuickDigest {
  private static final int PIECE_BYTES = 64 << 10;

  /** It keeps no secret, and the shortest key is the quickest. */
  private static final int KEY_BYTES = 16;

  private QuickDigest() {}

  /** Adds each piece's AES-GCM tag to a SHA-256 digest, under what that has had as the key. */
  public static void update(MessageDigest sha256, byte[] bytes, int length) {
    int whole = length - length % PIECE_BYTES;
    if (whole > 0) {
      byte[] before = sha256.digest();
      sha256.update(before);
      var key = new SecretKeySpec(before, 0, KEY_BYTES, "AES");
      // Conscrypt copies what isn't in a direct buffer, and all that it is only to authenticate.
      ByteBuffer piece = ByteBuffer.allocateDirect(PIECE_BYTES);
      ByteBuffer sealed = ByteBuffer.allocateDirect(PIECE_BYTES + FrameCipher.TAG_BYTES);
      try {
        Cipher cipher = NativeCrypto.aesGcm();
        for (int at = 0; at < whole; at += PIECE_BYTES) {
          byte[] nonce = ByteBuffer.allocate(12).putInt(at).array();
          cipher.init(
              Cipher.ENCRYPT_MODE,
              key,
              new GCMParameterSpec(FrameCipher.TAG_BYTES * Byte.SIZE, nonce));
          cipher.doFinal(piece.clear().put(bytes, at, PIECE_BYTES).flip(), sealed.clear());
          sha256.update(sealed.position(PIECE_BYTES));
        }
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-GCM is missing", e);
      }
    }
    sha256.update(bytes, whole, length - whole);
  }
}
