package org.deskfarm.client;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;

/** New keys. */
public final class Secrets {
  private static final int KEY_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** A new key for a put or a job. */
  public static ByteString newKey() {
    byte[] key = new byte[KEY_BYTES];
    RANDOM.nextBytes(key);
    return ByteString.copyFrom(key);
  }
}
