package org.deskfarm.format.object;

import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/**
 * Conscrypt's BoringSSL, which is fast from the first byte. The JDK's own AES-GCM runs at 35 MB/s
 * until the optimising compiler gets to it, and a peer has no such compiler.
 */
public final class NativeCrypto {
  /** Null on a platform that Conscrypt has no library for. */
  public static final @Nullable Provider PROVIDER =
      Conscrypt.isAvailable() ? Conscrypt.newProvider() : null;

  private static final String CIPHER = "AES/GCM/NoPadding";

  private NativeCrypto() {}

  /** Does now what the first use would. */
  public static void load() {}

  /** The JDK's own, if there is no other. */
  public static Cipher aesGcm() throws GeneralSecurityException {
    return PROVIDER == null ? Cipher.getInstance(CIPHER) : Cipher.getInstance(CIPHER, PROVIDER);
  }
}
