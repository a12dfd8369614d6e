package org.deskfarm.format.object;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The contexts and the buffer that coding one frame takes. They are borrowed for that frame alone,
 * so a process has as many as it has busy threads, however many readers and writers are open.
 */
final class Workspace implements AutoCloseable {
  static final int TAG_BYTES = 16;

  private static final Deque<Workspace> IDLE = new ConcurrentLinkedDeque<>();

  final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

  private final Cipher cipher;
  private final Mac mac;
  private byte[] buffer = new byte[0];

  private Workspace() {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      mac = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM and HMAC-SHA-256", e);
    }
  }

  static Workspace borrow() {
    Workspace idle = IDLE.pollFirst();
    return idle != null ? idle : new Workspace();
  }

  @Override
  public void close() {
    IDLE.addFirst(this);
  }

  byte[] buffer(int atLeast) {
    if (buffer.length < atLeast) {
      buffer = new byte[atLeast + atLeast / 4];
    }
    return buffer;
  }

  /** Each object has its own key, so that a frame's place in it is a nonce that never repeats. */
  SecretKey objectKey(byte[] key, long id) {
    try {
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return new SecretKeySpec(mac.doFinal(ByteBuffer.allocate(8).putLong(id).array()), "AES");
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not a usable key", e);
    }
  }

  /** Encrypts in place the body of the frame whose header lies at {@code offset}. */
  void seal(SecretKey key, Frame frame, int number, byte[] bytes, int offset) {
    int body = offset + Frame.HEADER_BYTES;
    try {
      start(Cipher.ENCRYPT_MODE, key, frame, number, bytes, offset);
      cipher.doFinal(bytes, body, frame.storedLength() - TAG_BYTES, bytes, body);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("could not seal a frame", e);
    }
  }

  /** Decrypts the body of the frame at the start of {@code bytes}; false if it isn't genuine. */
  boolean open(SecretKey key, Frame frame, int number, byte[] bytes, byte[] into, int offset) {
    try {
      start(Cipher.DECRYPT_MODE, key, frame, number, bytes, 0);
      cipher.doFinal(bytes, Frame.HEADER_BYTES, frame.storedLength(), into, offset);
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
}
