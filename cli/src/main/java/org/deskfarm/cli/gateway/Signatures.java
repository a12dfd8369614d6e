package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.client.Secrets;
import org.deskfarm.client.s3.SignatureV4;
import org.deskfarm.format.Digests;

/** Checks AWS Signature Version 4, in a header or in a presigned link, for any region. */
record Signatures(String accessKey, String secretKey) {
  private static final Pattern HEADER =
      Pattern.compile(
          SignatureV4.ALGORITHM
              + " +Credential=([^,]+), *SignedHeaders=([^,]+), *Signature=(\\p{XDigit}+)");
  private static final Duration SKEW = Duration.ofMinutes(15);
  private static final HexFormat HEX = HexFormat.of();

  private record Claim(
      String credential,
      String headers,
      String signature,
      String time,
      Duration life,
      String payloadHash) {}

  static Signatures withNewKeys() {
    return new Signatures(
        HEX.withUpperCase().formatHex(Secrets.newKey().toByteArray(), 0, 10),
        HEX.formatHex(Secrets.newKey().toByteArray(), 0, 20));
  }

  void check(S3Request request, Instant now) {
    verify(request, claim(request, SignatureV4.NO_PAYLOAD), now);
  }

  /** The signature must cover the body too. */
  void check(S3Request request, byte[] body, Instant now) {
    String bodyHash = HEX.formatHex(Digests.sha256().digest(body));
    Claim claim = claim(request, bodyHash);
    verify(request, claim, now);
    if (!claim.payloadHash.equals(bodyHash)) {
      throw S3Exception.denied("The signature must cover the request's body.");
    }
  }

  private void verify(S3Request request, Claim claim, Instant now) {
    String[] credential = claim.credential.split("/", 2);
    if (credential.length < 2 || !credential[0].equals(accessKey)) {
      throw new S3Exception(
          403,
          "InvalidAccessKeyId",
          "Unknown key. The gateway prints new ones whenever it starts.");
    }
    byte[] expected =
        signed(request, claim).sign(secretKey, credential[1], claim.time).getBytes(UTF_8);
    if (!MessageDigest.isEqual(expected, claim.signature.getBytes(UTF_8))) {
      throw new S3Exception(403, "SignatureDoesNotMatch", "The signature is not the secret key's.");
    }
    Instant time = parse(claim.time);
    if (now.isBefore(time.minus(SKEW)) || now.isAfter(time.plus(claim.life))) {
      throw S3Exception.denied("The request has expired, or is dated ahead.");
    }
  }

  private static Claim claim(S3Request request, String bodyHash) {
    Matcher header = HEADER.matcher(request.header("Authorization"));
    if (header.matches()) {
      String payloadHash = request.header("x-amz-content-sha256");
      return new Claim(
          header.group(1),
          header.group(2),
          header.group(3),
          request.header("x-amz-date"),
          SKEW,
          payloadHash.isEmpty() ? bodyHash : payloadHash);
    } else if (request.parameter("X-Amz-Algorithm").equals(SignatureV4.ALGORITHM)
        && request.parameter("X-Amz-Expires").matches("\\d{1,6}")) {
      return new Claim(
          request.parameter("X-Amz-Credential"),
          request.parameter("X-Amz-SignedHeaders"),
          request.parameter("X-Amz-Signature"),
          request.parameter("X-Amz-Date"),
          Duration.ofSeconds(Long.parseLong(request.parameter("X-Amz-Expires"))),
          "UNSIGNED-PAYLOAD");
    }
    throw S3Exception.denied(
        "Sign requests with version 4, and the keys that the gateway printed.");
  }

  private static SignatureV4 signed(S3Request request, Claim claim) {
    Map<String, String> query = new TreeMap<>(request.query());
    query.remove("X-Amz-Signature");
    Map<String, String> headers = new LinkedHashMap<>();
    for (String name : claim.headers.split(";", -1)) {
      headers.put(
          name,
          request.headers().getOrDefault(name, List.of()).stream()
              .map(value -> value.strip().replaceAll(" +", " "))
              .collect(joining(",")));
    }
    return new SignatureV4(request.method(), request.path(), query, headers, claim.payloadHash);
  }

  private static Instant parse(String time) {
    try {
      return SignatureV4.TIME.parse(time, Instant::from);
    } catch (DateTimeParseException e) {
      throw S3Exception.denied("The request has no x-amz-date.");
    }
  }
}
