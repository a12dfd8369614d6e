package org.deskfarm.cli.gateway;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal.Reason;

/**
 * The part of S3 that readers use, for this PC alone. It holds the user's credentials, so every
 * request must be signed, which keeps out the PC's other accounts and web sites.
 */
final class Gateway implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Duration QUIET = Duration.ofSeconds(3);
  private static final int BACKLOG = 256;

  /** Any other parameter asks for something else, such as an object's tags or an old version. */
  private static final Pattern UNDERSTOOD =
      Pattern.compile(
          "(?i)x-.*|response-.*|location|list-type|prefix|delimiter|marker|start-after"
              + "|continuation-token|max-keys|max-buckets|encoding-type|fetch-owner");

  private final Signatures signatures;
  private final Listings listings;
  private final Reads reads;
  private final HttpServer http;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** With port 0, the system picks one. */
  Gateway(int port, Signatures signatures, Files files) throws IOException {
    this(port, signatures, files, QUIET);
  }

  Gateway(int port, Signatures signatures, Files files, Duration quiet) throws IOException {
    this.signatures = signatures;
    var versions = new Versions(files, quiet);
    listings = new Listings(files, versions);
    reads = new Reads(files, versions);
    // Otherwise each small answer waits 40 ms for the acknowledgement of its headers.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try {
      http =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port), BACKLOG);
    } catch (BindException e) {
      throw new IOException("can't listen on port " + port + ": " + e.getMessage(), e);
    }
    http.setExecutor(threads);
    http.createContext("/", this::handle);
    http.start();
  }

  String endpoint() {
    return "http://" + LOOPBACK + ":" + http.getAddress().getPort();
  }

  @Override
  public void close() {
    http.stop(0);
    threads.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        answer(exchange);
      } catch (S3Exception e) {
        refuse(exchange, e);
      } catch (Refused | IOException | InterruptedException e) {
        String why = String.valueOf(e.getMessage());
        refuse(
            exchange,
            e instanceof Refused refused && refused.reason() == Reason.FORBIDDEN
                ? S3Exception.denied(why)
                : new S3Exception(503, "ServiceUnavailable", why));
      }
    }
  }

  private void answer(HttpExchange exchange) throws IOException, InterruptedException {
    var request =
        S3Request.of(
            exchange.getRequestMethod(), exchange.getRequestURI(), exchange.getRequestHeaders());
    signatures.check(request, Instant.now());
    if (!request.isHead() && !request.method().equals("GET")) {
      throw S3Exception.denied("The gateway only reads. Store files with `deskfarm put`.");
    } else if (!request.query().keySet().stream().allMatch(UNDERSTOOD.asMatchPredicate())) {
      throw new S3Exception(501, "NotImplemented", "The gateway only lists and reads files.");
    } else if (request.bucket().isEmpty()) {
      new Xml("ListAllMyBucketsResult")
          .begin("Buckets")
          .begin("Bucket")
          .add("Name", Bucket.NAME)
          .add("CreationDate", Instant.EPOCH)
          .send(exchange, 200);
      return;
    }
    Bucket bucket = Bucket.named(request.bucket());
    if (!request.key().isEmpty()) {
      reads.answer(bucket, request, exchange);
    } else if (request.isHead() || request.query().containsKey("location")) {
      exchange.getResponseHeaders().set("x-amz-bucket-region", "us-east-1");
      new Xml("LocationConstraint").send(exchange, 200);
    } else {
      listings.list(bucket, request).send(exchange, 200);
    }
  }

  /** Once a body has begun, only a broken connection tells the reader that it is short. */
  private static void refuse(HttpExchange exchange, S3Exception refusal) throws IOException {
    if (exchange.getResponseCode() >= 0) {
      throw new IOException(refusal);
    }
    exchange.getResponseHeaders().clear();
    new Xml("Error")
        .add("Code", refusal.code)
        .add("Message", String.valueOf(refusal.getMessage()))
        .send(exchange, refusal.status);
  }
}
