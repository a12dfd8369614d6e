package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/**
 * Does side by side two slow things that a command would otherwise do in turn: loading the TLS
 * library, and having the JDK build its tables for checking signatures.
 */
public final class FirstHandshake {
  private FirstHandshake() {}

  /** Returns once the library is loaded. */
  public static void prepare(Path profile) {
    Thread.ofPlatform().daemon().start(() -> checkOwnCertificate(profile));
    Connector.loadLibrary();
  }

  private static void checkOwnCertificate(Path profile) {
    try {
      Credentials credentials = Profile.read(profile).credentials();
      credentials.certificate.verify(credentials.authority.getPublicKey());
    } catch (IOException | GeneralSecurityException _) {
      // Connecting meets the same trouble, and reports it.
    }
  }
}
