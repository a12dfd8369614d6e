package org.deskfarm.format.object;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES-256-GCM on frames. */
final class FrameCipher {
  static final int TAG_BYTES = 16;

  private static final String MAC = "HmacSHA256";

  private final Cipher cipher;
  private final Mac mac;

  /** A reduce derives thousands of keys from one. */
  private byte @Nullable [] macKey;

  // Derived from that. The files of a pack ask for one object's key in turn.
  private long lastObject;
  private @Nullable SecretKey lastObjectKey;

  // Given an array, Conscrypt copies all of it, however small a part is meant.
  private ByteBuffer input = ByteBuffer.allocateDirect(0);
  private ByteBuffer output = ByteBuffer.allocateDirect(0);

  FrameCipher() {
    try {
      cipher = NativeCrypto.aesGcm();
      // For so few bytes the JDK's is quicker than a native call, and leaves nothing to finalize.
      mac = Mac.getInstance(MAC);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM or HMAC-SHA-256 is missing", e);
    }
  }

  /** Each object has its own key, so that a frame's place in it is a nonce that never repeats. */
  SecretKey objectKey(byte[] key, long id) {
    if (lastObjectKey == null || id != lastObject || !Arrays.equals(key, macKey)) {
      lastObjectKey = derive(key, ByteBuffer.allocate(8).putLong(id).array());
      lastObject = id;
    }
    return lastObjectKey;
  }

  /** It comes from the put's key, since the readers of the file's neighbours have the object's. */
  SecretKey enclosureKey(byte[] key, long id, int bodyStart) {
    return derive(key, ByteBuffer.allocate(12).putLong(id).putInt(bodyStart).array());
  }

  private SecretKey derive(byte[] key, byte[] place) {
    try {
      if (!Arrays.equals(key, macKey)) {
        mac.init(new SecretKeySpec(key, MAC));
        macKey = key.clone();
        lastObjectKey = null;
      }
      return new SecretKeySpec(mac.doFinal(place), "AES");
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not a usable key", e);
    }
  }

  /** Encrypts in place the body of the frame whose header lies at {@code offset}. */
  void seal(SecretKey key, Frame frame, int number, byte[] bytes, int offset) {
    int body = offset + Frame.HEADER_BYTES;
    try {
      start(Cipher.ENCRYPT_MODE, key, frame, number, bytes, offset);
      run(bytes, body, frame.storedLength() - TAG_BYTES, bytes, body);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("could not seal a frame; was its object id used twice?", e);
    }
  }

  /** Decrypts the body of the frame at the start of {@code bytes}; false if it isn't genuine. */
  boolean open(SecretKey key, Frame frame, int number, byte[] bytes, byte[] into, int offset) {
    try {
      start(Cipher.DECRYPT_MODE, key, frame, number, bytes, 0);
      run(bytes, Frame.HEADER_BYTES, frame.storedLength(), into, offset);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("could not open a frame", e);
    }
  }

  private void start(int mode, SecretKey key, Frame frame, int number, byte[] bytes, int offset)
      throws GeneralSecurityException {
    byte[] nonce = ByteBuffer.allocate(12).putInt(frame.section()).putLong(number).array();
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    cipher.updateAAD(bytes, offset, Frame.HEADER_BYTES);
  }

  private void run(byte[] from, int start, int length, byte[] into, int offset)
      throws GeneralSecurityException {
    if (input.capacity() < length + TAG_BYTES) {
      int capacity = Math.max(length + TAG_BYTES, 2 * input.capacity());
      input = ByteBuffer.allocateDirect(capacity);
      output = ByteBuffer.allocateDirect(capacity);
    }
    int written = cipher.doFinal(input.clear().put(from, start, length).flip(), output.clear());
    output.get(0, into, offset, written);
  }
}
