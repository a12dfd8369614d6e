package org.deskfarm.net;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.deskfarm.format.wire.Token;

/**
 * An invitation as one word that can be pasted. It is a guest's whole profile, so the PC that joins
 * checks the cluster, and the cluster checks it, in the ordinary handshake.
 */
public final class Tokens {
  private static final String PREFIX = "deskfarm-";
  private static final int VERSION = 1;
  private static final int MOST_BYTES = 16_384;

  private Tokens() {}

  public static String encode(Profile guest) throws IOException {
    Credentials credentials = guest.credentials();
    var token =
        Token.newBuilder()
            .setVersion(VERSION)
            .addAllPeers(guest.peers())
            .setKey(ByteString.copyFrom(credentials.key.getEncoded()))
            .addAllCertificates(credentials.certificates.stream().map(Pem::der).toList());
    var packed = new ByteArrayOutputStream();
    // Besides shortening it, this adds a checksum.
    try (var out = new DeflaterOutputStream(packed)) {
      token.build().writeTo(out);
    }
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(packed.toByteArray());
  }

  /**
   * White space is ignored, since mail and chat programs break long lines. So are a byte order mark
   * and zeros, since PowerShell saves a token in UTF-16.
   */
  public static Profile decode(String text) throws IOException {
    String word = text.replaceAll("[\\s\\x00\\x{FEFF}\\x{FFFD}]", "");
    if (!word.startsWith(PREFIX)) {
      throw new IOException("that is not a token: one starts with " + PREFIX);
    }
    try (var in =
        new InflaterInputStream(
            new ByteArrayInputStream(
                Base64.getUrlDecoder().decode(word.substring(PREFIX.length()))))) {
      Token token = Token.parseFrom(in.readNBytes(MOST_BYTES));
      if (token.getVersion() != VERSION) {
        throw new IOException("unknown version");
      }
      List<X509Certificate> certificates = new ArrayList<>();
      for (ByteString certificate : token.getCertificatesList()) {
        certificates.add(Pem.certificate(certificate.toByteArray()));
      }
      PrivateKey key = Keys.decodePrivate(token.getKey().toByteArray());
      return new Profile(new Credentials(key, certificates), token.getPeersList());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("the token is cut short, damaged, or from another release", e);
    }
  }
}
