package org.deskfarm.client.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.deskfarm.format.Digests;

/**
 * One request, as AWS Signature Version 4 sees it.
 *
 * @param path not encoded, like the query
 * @param headers those that are signed, in order, by their names in lower case
 */
public record SignatureV4(
    String method,
    String path,
    Map<String, String> query,
    Map<String, String> headers,
    String payloadHash) {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  public static final String NO_PAYLOAD = hash("");

  /** As S3 signs a query, and as it encodes keys in a listing. */
  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  public static String encodePath(String path) {
    return encode(path).replace("%2F", "/");
  }

  /** In hexadecimal digits. */
  public String sign(String secretKey, String scope, String time) {
    byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
    for (String part : scope.split("/", -1)) {
      key = hmac(key, part);
    }
    var lines = new StringBuilder();
    headers.forEach((name, value) -> lines.append(name).append(':').append(value).append('\n'));
    String canonical =
        String.join(
            "\n", method, encodePath(path), encodedQuery(), lines, headerNames(), payloadHash);
    return HexFormat.of()
        .formatHex(hmac(key, String.join("\n", ALGORITHM, time, scope, hash(canonical))));
  }

  String headerNames() {
    return String.join(";", headers.keySet());
  }

  String encodedQuery() {
    Map<String, String> sorted = new TreeMap<>();
    query.forEach((name, value) -> sorted.put(encode(name), encode(value)));
    return sorted.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + pair.getValue())
        .collect(joining("&"));
  }

  private static String hash(String text) {
    return HexFormat.of().formatHex(Digests.sha256().digest(text.getBytes(UTF_8)));
  }

  private static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform has HmacSHA256", e);
    }
  }
}
