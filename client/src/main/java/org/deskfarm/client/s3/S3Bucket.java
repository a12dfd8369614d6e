package org.deskfarm.client.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;

/**
 * Reads from one bucket. All that it knows comes from AWS's usual variables: it asks no other
 * service for credentials, and follows no redirection.
 */
final class S3Bucket {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int MOST_TRIES = 5;

  /** About 50 s. A server that asks to be spared takes longer to recover than a connection. */
  private static final int MOST_TRIES_IF_BUSY = 9;

  private static final long FIRST_PAUSE_MILLIS = 200;
  private static final int ERROR_BYTES = 4_000;
  private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)");

  /** An answer that trying again wouldn't change. */
  static final class Denial extends IOException {
    private static final long serialVersionUID = 1;

    Denial(String message) {
      super(message);
    }
  }

  private static final class Busy extends IOException {
    private static final long serialVersionUID = 1;

    Busy(String message) {
      super(message);
    }
  }

  final String name;
  private final Map<String, String> environment;
  private final String accessKey;
  private final String secretKey;
  private final String region;

  /** Of the bucket, without a slash at its end. */
  private final URI address;

  S3Bucket(String name, Map<String, String> environment) {
    this.name = name;
    this.environment = environment;
    accessKey = variable("AWS_ACCESS_KEY_ID").orElse("");
    secretKey = variable("AWS_SECRET_ACCESS_KEY").orElse("");
    region = variable("AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1");
    if (accessKey.isEmpty() || secretKey.isEmpty()) {
      throw new IllegalArgumentException(
          "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to read from S3");
    } else if (!region.matches("[\\w-]+")) {
      throw new IllegalArgumentException("AWS_REGION must be a name such as eu-central-1");
    }
    String amazon = "s3." + region + ".amazonaws.com";
    // Amazon's certificate covers no name with more dots.
    address =
        URI.create(
            variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                .map(endpoint -> endpoint.replaceAll("/+$", "") + "/" + name)
                .orElse(
                    "https://"
                        + (name.matches("[a-z0-9-]+")
                            ? name + "." + amazon
                            : amazon + "/" + name)));
    if (address.getHost() == null || !String.valueOf(address.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "AWS_ENDPOINT_URL must be such as https://s3.example.com:9000");
    }
  }

  /** Repeats what fails through the network's or the server's passing fault. */
  static <T> T patiently(IOSupplier<T> call) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return call.get();
      } catch (IOException e) {
        if (e instanceof Denial || tries >= (e instanceof Busy ? MOST_TRIES_IF_BUSY : MOST_TRIES)) {
          throw e;
        }
      }
      try {
        Thread.sleep(FIRST_PAUSE_MILLIS << (tries - 1));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
  }

  /** One try. The body may end early without an error, so the caller must know its end. */
  InputStream get(String key, Map<String, String> query, Map<String, String> conditions)
      throws IOException {
    HttpURLConnection connection = signed(key, query);
    conditions.forEach(connection::setRequestProperty);
    int status;
    try {
      status = connection.getResponseCode();
    } catch (IOException e) {
      throw new IOException(
          "%s: no answer from %s: %s"
              .formatted(origin(key), address.getAuthority(), e.getMessage()),
          e);
    }
    if (status
        == (conditions.containsKey("Range")
            ? HttpURLConnection.HTTP_PARTIAL
            : HttpURLConnection.HTTP_OK)) {
      return connection.getInputStream();
    } else if (status == HttpURLConnection.HTTP_PRECON_FAILED) {
      throw new Denial(origin(key) + " changed while it was being read");
    }
    String error = errorOf(connection);
    String message =
        "%s: the server answered %d. %s"
            .formatted(origin(key), status, explanation(connection, error))
            .strip();
    if (status == HttpURLConnection.HTTP_UNAVAILABLE || status == 429) {
      throw new Busy(message);
    }
    boolean passing =
        status >= HttpURLConnection.HTTP_INTERNAL_ERROR
            || error.contains("<Code>RequestTimeout</Code>");
    throw passing ? new IOException(message) : new Denial(message);
  }

  String origin(String key) {
    return S3Folder.SCHEME + name + "/" + key;
  }

  private HttpURLConnection signed(String key, Map<String, String> query) throws IOException {
    String time = SignatureV4.TIME.format(Instant.now());
    boolean usualPort =
        address.getPort() < 0 || address.getPort() == address.toURL().getDefaultPort();
    Map<String, String> headers = new TreeMap<>();
    headers.put("host", address.getHost() + (usualPort ? "" : ":" + address.getPort()));
    headers.put("x-amz-content-sha256", SignatureV4.NO_PAYLOAD);
    headers.put("x-amz-date", time);
    variable("AWS_SESSION_TOKEN").ifPresent(token -> headers.put("x-amz-security-token", token));
    var request =
        new SignatureV4(
            "GET", address.getPath() + "/" + key, query, headers, SignatureV4.NO_PAYLOAD);
    String target =
        address
            + "/"
            + SignatureV4.encodePath(key)
            + (query.isEmpty() ? "" : "?" + request.encodedQuery());
    var connection = (HttpURLConnection) URI.create(target).toURL().openConnection();
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    headers.forEach(connection::setRequestProperty);
    String scope = time.split("T", 2)[0] + "/" + region + "/s3/aws4_request";
    connection.setRequestProperty(
        "Authorization",
        "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
            .formatted(
                SignatureV4.ALGORITHM,
                accessKey,
                scope,
                request.headerNames(),
                request.sign(secretKey, scope, time)));
    return connection;
  }

  private String explanation(HttpURLConnection failed, String error) {
    String home = failed.getHeaderField("x-amz-bucket-region");
    if (home != null && !home.equals(region)) {
      return "Set AWS_REGION=" + home;
    }
    Matcher message = ERROR_MESSAGE.matcher(error);
    return message.find() ? message.group(1) : "";
  }

  private static String errorOf(HttpURLConnection failed) throws IOException {
    try (InputStream body = failed.getErrorStream()) {
      return body == null ? "" : new String(body.readNBytes(ERROR_BYTES), UTF_8);
    }
  }

  private Optional<String> variable(String... names) {
    return Stream.of(names)
        .map(each -> environment.getOrDefault(each, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
