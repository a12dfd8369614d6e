package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.deskfarm.format.Digests;

/**
 * SCRAM-SHA-256, of RFC 7677. The password outlasts the gateway, so it must not be sent to whoever
 * has the port meanwhile.
 */
final class Scram {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final int ROUNDS = 4_096;
  private static final int MOST_BYTES = 2_000;
  private static final int ASK = 10;
  private static final int CHALLENGE = 11;
  private static final int PROVE = 12;
  private static final Pattern FIRST = Pattern.compile("([ny],[^,]*,)(n=[^,]*,r=([^,]+))");
  private static final Pattern LAST =
      Pattern.compile("(c=([^,]+),r=([^,]+)),p=([A-Za-z0-9+/]{43}=)");

  private final SecureRandom random = new SecureRandom();
  private final byte[] salt = randomBytes();
  private final byte[] clientKey;
  private final byte[] serverKey;

  Scram(String password) {
    try {
      byte[] salted =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(password.toCharArray(), salt, ROUNDS, 256))
              .getEncoded();
      clientKey = hmac(salted, "Client Key");
      serverKey = hmac(salted, "Server Key");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Throws a {@link PgError} unless the client knows the password. */
  void authenticate(DataInputStream in, PgWriter out) throws IOException {
    out.int32(ASK).string(MECHANISM).int8(0).send('R');
    PgMessage opening = answer(in, out);
    byte[] initial = opening.string().equals(MECHANISM) ? opening.value() : null;
    Matcher first = parse(FIRST, initial == null ? new byte[0] : initial);

    String nonce = first.group(3) + encoded(randomBytes());
    String challenge = "r=%s,s=%s,i=%d".formatted(nonce, encoded(salt), ROUNDS);
    out.int32(CHALLENGE).bytes(challenge.getBytes(UTF_8)).send('R');
    Matcher last = parse(LAST, answer(in, out).rest());

    String exchange = String.join(",", first.group(2), challenge, last.group(1));
    byte[] proof = hmac(Digests.sha256().digest(clientKey), exchange);
    for (int at = 0; at < proof.length; at++) {
      proof[at] ^= clientKey[at];
    }
    if (!MessageDigest.isEqual(proof, Base64.getDecoder().decode(last.group(4)))
        || !last.group(2).equals(encoded(first.group(1).getBytes(UTF_8)))
        || !last.group(3).equals(nonce)) {
      throw new PgError(
          PgError.BAD_PASSWORD,
          "password authentication failed; use the one that the gateway printed");
    }
    out.int32(PROVE).bytes(("v=" + encoded(hmac(serverKey, exchange))).getBytes(UTF_8)).send('R');
  }

  private static PgMessage answer(DataInputStream in, PgWriter out) throws IOException {
    out.flush();
    PgMessage message = PgMessage.read(in, MOST_BYTES);
    if (message.kind != 'p') {
      throw PgMessage.malformed("a password was expected");
    }
    return message;
  }

  private static Matcher parse(Pattern form, byte[] message) {
    Matcher fields = form.matcher(new String(message, UTF_8));
    if (!fields.matches()) {
      throw PgMessage.malformed("that is no message of " + MECHANISM);
    }
    return fields;
  }

  private byte[] randomBytes() {
    byte[] bytes = new byte[18];
    random.nextBytes(bytes);
    return bytes;
  }

  private static String encoded(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
