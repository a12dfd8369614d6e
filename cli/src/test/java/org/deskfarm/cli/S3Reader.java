package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.deskfarm.format.Digests;

/** The least of an S3 client, for a running {@code deskfarm gateway --json}. */
final class S3Reader {
  private static final Pattern KEY = Pattern.compile("<Key>(.*?)</Key>");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final JsonObject keys;

  S3Reader(Deskfarm gateway) throws Exception {
    Farm.eventually("the gateway is up", () -> gateway.out().endsWith("\n"));
    keys = JsonParser.parseString(gateway.out()).getAsJsonObject();
  }

  /** A signed GET that is yet to be sent. The query must be encoded, and in order. */
  HttpURLConnection request(String target) throws Exception {
    URI uri = URI.create(keys.get("endpoint").getAsString() + target);
    String time = TIME.format(Instant.now());
    String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
    String canonical =
        String.join(
            "\n",
            "GET",
            uri.getRawPath(),
            Objects.toString(uri.getRawQuery(), ""),
            "x-amz-date:" + time,
            "",
            "x-amz-date",
            hash(""));
    byte[] signature = ("AWS4" + keys.get("secret_key").getAsString()).getBytes(UTF_8);
    for (String part : scope.split("/", -1)) {
      signature = hmac(signature, part);
    }
    signature =
        hmac(signature, String.join("\n", "AWS4-HMAC-SHA256", time, scope, hash(canonical)));
    var request = (HttpURLConnection) uri.toURL().openConnection(java.net.Proxy.NO_PROXY);
    request.setReadTimeout(10_000);
    request.setRequestProperty("x-amz-date", time);
    request.setRequestProperty(
        "Authorization",
        "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=x-amz-date, Signature=%s"
            .formatted(
                keys.get("access_key").getAsString(), scope, HexFormat.of().formatHex(signature)));
    return request;
  }

  /** For other clients. */
  Map<String, String> variables() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        keys.get("endpoint").getAsString(),
        "AWS_ACCESS_KEY_ID",
        keys.get("access_key").getAsString(),
        "AWS_SECRET_ACCESS_KEY",
        keys.get("secret_key").getAsString(),
        "AWS_DEFAULT_REGION",
        keys.get("region").getAsString());
  }

  String read(String target) throws Exception {
    try (InputStream body = request(target).getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  /** Every key under a folder of the root. */
  List<String> keys(String folder) throws Exception {
    return KEY.matcher(read("/deskfarm?list-type=2&prefix=" + folder + "%2F"))
        .results()
        .map(key -> key.group(1))
        .toList();
  }

  private static String hash(String text) {
    return HexFormat.of().formatHex(Digests.sha256().digest(text.getBytes(UTF_8)));
  }

  private static byte[] hmac(byte[] key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(text.getBytes(UTF_8));
  }
}
