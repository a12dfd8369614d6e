package org.deskfarm.net;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;

/** Keys and certificates as PEM text (RFC 7468). Text around the blocks is ignored. */
final class Pem {
  private static final String KEY = "PRIVATE KEY";
  private static final String PUBLIC_KEY = "PUBLIC KEY";
  private static final String CERTIFICATE = "CERTIFICATE";

  private Pem() {}

  static String of(PrivateKey key) {
    return encode(KEY, key.getEncoded());
  }

  static String of(PublicKey key) {
    return encode(PUBLIC_KEY, key.getEncoded());
  }

  static String of(X509Certificate certificate) {
    return encode(CERTIFICATE, der(certificate).toByteArray());
  }

  static int countCertificates(String text) {
    return text.split("-----BEGIN " + CERTIFICATE + "-----", -1).length - 1;
  }

  static ByteString der(X509Certificate certificate) {
    try {
      return ByteString.copyFrom(certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a certificate that was parsed can be encoded", e);
    }
  }

  static PrivateKey key(String text) throws GeneralSecurityException {
    return Keys.decodePrivate(decode(text, KEY, 0));
  }

  static PublicKey publicKey(String text) throws GeneralSecurityException {
    return Keys.decodePublic(decode(text, PUBLIC_KEY, 0));
  }

  /** The certificate at a position, counting from 0. */
  static X509Certificate certificate(String text, int position) throws GeneralSecurityException {
    return certificate(decode(text, CERTIFICATE, position));
  }

  static X509Certificate certificate(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  private static String encode(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static byte[] decode(String text, String label, int position)
      throws GeneralSecurityException {
    String[] blocks = text.split("-----BEGIN " + label + "-----", -1);
    int end = position + 1 < blocks.length ? blocks[position + 1].indexOf("-----END") : -1;
    if (end < 0) {
      throw new GeneralSecurityException("a " + label + " block is missing");
    }
    try {
      return Base64.getMimeDecoder().decode(blocks[position + 1].substring(0, end));
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("a " + label + " block is damaged", e);
    }
  }
}
