package org.deskfarm.net;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;

/** The one kind of key that a cluster uses: P-256. */
public final class Keys {
  static final String SIGNATURE = "SHA256withECDSA";

  private Keys() {}

  public static KeyPair generate() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK can't make P-256 keys", e);
    }
  }

  /** The keys in that file, which is made if there is none. */
  public static KeyPair keptIn(Path file) throws IOException {
    if (!Files.exists(file)) {
      KeyPair keys = generate();
      PrivateFiles.write(file, Pem.of(keys.getPrivate()) + Pem.of(keys.getPublic()));
    }
    String text = Files.readString(file);
    try {
      return new KeyPair(Pem.publicKey(text), Pem.key(text));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is damaged; delete it", e);
    }
  }

  /** The half that may be sent. */
  public static ByteString publicPart(KeyPair keys) {
    return ByteString.copyFrom(keys.getPublic().getEncoded());
  }

  static PrivateKey decodePrivate(byte[] der) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
  }

  static PublicKey decodePublic(byte[] der) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(der));
  }
}
