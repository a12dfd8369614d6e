package org.deskfarm.cli.gateway;

import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal.Reason;

/**
 * Queries, and the part of S3 that readers use, for this PC alone. It holds the user's credentials,
 * so every request must be signed, which keeps out the PC's other accounts and web sites.
 */
final class Gateway implements AutoCloseable {
  /**
   * Any is accepted. This one never had Signature Version 2, so boto3 signs links with version 4.
   */
  static final String REGION = "us-east-2";

  /** Three times what one put may hold. About 70 MB. */
  static final int PATHS_REMEMBERED = 3_000_000;

  /** Any other parameter asks for something else, such as an object's tags or an old version. */
  private static final Pattern UNDERSTOOD =
      Pattern.compile(
          "(?i)x-.*|response-.*|location|list-type|prefix|delimiter|marker|start-after"
              + "|continuation-token|max-keys|max-buckets|encoding-type|fetch-owner");

  private final Signatures signatures;
  private final Views views;
  private final Consumer<String> log;
  private final Listings listings = new Listings();
  private final ObjectReads reads;
  private final SqlEndpoint sql;
  private final LoopbackServer http;

  /**
   * With port 0, the system picks one.
   *
   * @param log hears of changed files, since an answer to HEAD can't say why it refuses
   */
  Gateway(
      int port,
      Signatures signatures,
      Files files,
      CsvTables tables,
      BareParts bareParts,
      SqlEndpoint sql,
      Consumer<String> log)
      throws IOException {
    this.signatures = signatures;
    this.log = log;
    views = new Views(files, PATHS_REMEMBERED);
    reads = new ObjectReads(files, tables, bareParts);
    this.sql = sql;
    http = new LoopbackServer(port, this::handle);
  }

  String endpoint() {
    return http.endpoint();
  }

  @Override
  public void close() {
    http.close();
  }

  private void handle(Exchange exchange) throws IOException {
    try {
      answer(exchange);
    } catch (S3Exception e) {
      if (e.status == HTTP_PRECON_FAILED) {
        log.accept(String.valueOf(e.getMessage()));
      }
      refuse(exchange, e);
    } catch (NotATable e) {
      log.accept(String.valueOf(e.getMessage()));
      refuse(exchange, S3Exception.invalid(String.valueOf(e.getMessage())));
    } catch (Refused | IOException | InterruptedException e) {
      String why = String.valueOf(e.getMessage());
      refuse(
          exchange,
          e instanceof Refused refused && refused.reason() == Reason.FORBIDDEN
              ? S3Exception.denied(why)
              : new S3Exception(503, "ServiceUnavailable", why));
    }
  }

  private void answer(Exchange exchange) throws IOException, InterruptedException {
    S3Request request = exchange.request();
    if (request.method().equals("POST") && request.path().equals(SqlEndpoint.PATH)) {
      signatures.check(request, exchange.requestBody(), Instant.now());
      sql.answer(request, exchange);
      return;
    }
    signatures.check(request, Instant.now());
    if (!request.isHead() && !request.method().equals("GET")) {
      throw S3Exception.denied("The gateway only reads. Store files with `deskfarm put`.");
    } else if (!request.query().keySet().stream().allMatch(UNDERSTOOD.asMatchPredicate())) {
      throw new S3Exception(501, "NotImplemented", "The gateway only lists and reads files.");
    } else if (request.bucket().isEmpty()) {
      new Xml("ListAllMyBucketsResult")
          .begin("Buckets")
          .begin("Bucket")
          .add("Name", Views.BUCKET)
          .add("CreationDate", Instant.EPOCH)
          .send(exchange, 200);
      return;
    }
    View view = views.named(request.bucket());
    if (!request.key().isEmpty()) {
      reads.answer(view, request, exchange);
    } else if (request.isHead() || request.query().containsKey("location")) {
      exchange.responseHeaders().set("x-amz-bucket-region", REGION);
      new Xml("LocationConstraint").text(REGION).send(exchange, 200);
    } else {
      listings.list(view, request).send(exchange, 200);
    }
  }

  /** Once a body has begun, only a broken connection tells the reader that it is short. */
  private static void refuse(Exchange exchange, S3Exception refusal) throws IOException {
    if (exchange.hasBegun()) {
      throw new IOException(refusal);
    }
    exchange.responseHeaders().clear();
    if (wouldBePassedOver(exchange, refusal)) {
      // Where a date belongs, the message raises a ValueError that quotes it.
      new Xml("ListBucketResult")
          .begin("Contents")
          .add("LastModified", refusal.code + ": " + refusal.getMessage())
          .send(exchange, 200);
      return;
    }
    new Xml("Error")
        .add("Code", refusal.code)
        .add("Message", String.valueOf(refusal.getMessage()))
        .send(exchange, refusal.status);
  }

  /** s3fs's glob and walk take a folder for empty if its listing gets any status of error. */
  private static boolean wouldBePassedOver(Exchange exchange, S3Exception refusal) {
    String agent = exchange.userAgent();
    String query = exchange.target().replaceFirst("[^?]*", "");
    // Its version 0.4, which conda picks beside a recent boto3, lists by folder with botocore
    // itself.
    boolean old = agent.startsWith("Botocore/") && query.contains("delimiter=%2F");
    return (old || agent.contains("aiobotocore"))
        && query.contains("list-type=")
        && (refusal.code.equals(S3Exception.DENIED)
            || refusal.status == HTTP_PRECON_FAILED
            || refusal.status == HTTP_UNAVAILABLE);
  }
}
