package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code sync} from an imitation of S3 on loopback, which does what MinIO can't be made to. */
@SuppressWarnings("NullAway.Init")
final class OddBucketsIT extends InOwnFolders {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

  private final Map<String, Listed> bucket = new ConcurrentSkipListMap<>();
  private final Queue<Map.Entry<Integer, String>> refusals = new ConcurrentLinkedQueue<>();
  private HttpServer server;

  /** An object whose text is longer than its size is one that the server unpacks as it sends. */
  private record Listed(String text, int size) {
    Listed(String text) {
      this(text, text.length());
    }
  }

  @BeforeEach
  void serve() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::respond);
    server.start();
  }

  @AfterEach
  void stopServing() {
    server.stop(0);
  }

  @Test
  void anObjectThatIsLongerThanListedIsNotStoredCut() throws Exception {
    String text = "policy,premium\n" + lines(400, row -> "P" + row + ",640");
    bucket.put("policies/2023-03-01.csv", new Listed(text, text.indexOf("P50,")));
    Deskfarm.Result sync = sync();
    if (sync.status() == 0) {
      assertAnswer("SELECT count(*) FROM '~/t'", "400");
    } else {
      assertThat(sync.expect(1).err()).contains("2023-03-01.csv");
    }
  }

  @Test
  void anEmptyObjectWithAFoldersNameIsThatFolder() throws Exception {
    bucket.put("policies/bath", new Listed(""));
    bucket.put("policies/bath/2023-03-01.csv", new Listed("policy,premium\nP1,640\n"));
    bucket.put("policies/hull/2023-03-01.csv", new Listed("policy,premium\nP2,85\n"));
    sync().expect(0);
    assertAnswer("SELECT sum(premium) FROM '~/t'", "725");
  }

  @Test
  void aServerThatIsBusyForSomeSecondsIsWaitedFor() throws Exception {
    bucket.put("policies/2023-03-01.csv", new Listed("policy,premium\nP1,640\n"));
    refusals.add(Map.entry(400, "RequestTimeout"));
    refusals.addAll(Collections.nCopies(4, Map.entry(503, "SlowDown")));
    sync().expect(0);
    assertAnswer("SELECT sum(premium) FROM '~/t'", "640");
  }

  private Deskfarm.Result sync() throws Exception {
    var variables =
        Map.of(
            "DESKFARM_PROFILE",
            farm.profile().toString(),
            "AWS_ENDPOINT_URL_S3",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "AWS_ACCESS_KEY_ID",
            "any",
            "AWS_SECRET_ACCESS_KEY",
            "any",
            "AWS_SESSION_TOKEN",
            "",
            "AWS_EC2_METADATA_DISABLED",
            "true");
    return new Deskfarm(
            folder, variables, "sync", "s3://extracts/policies", "/" + own + "/t", "--settle=0s")
        .await();
  }

  private void respond(HttpExchange exchange) throws IOException {
    try (exchange) {
      Map.Entry<Integer, String> refusal = refusals.poll();
      if (refusal != null) {
        send(exchange, refusal.getKey(), "<Error><Code>" + refusal.getValue() + "</Code></Error>");
        return;
      } else if (exchange.getRequestURI().toString().contains("list-type")) {
        send(exchange, 200, listing());
        return;
      }
      Listed object = bucket.get(exchange.getRequestURI().getPath().replace("/extracts/", ""));
      Matcher range = RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
      exchange.getResponseHeaders().set("ETag", "\"same\"");
      if (object == null) {
        send(exchange, 404, "");
      } else if (range.matches() && object.size() == object.text().length()) {
        int from = Integer.parseInt(range.group(1));
        int end = Math.min(object.size(), Integer.parseInt(range.group(2)) + 1);
        exchange
            .getResponseHeaders()
            .set("Content-Range", "bytes %d-%d/%d".formatted(from, end - 1, object.size()));
        send(exchange, 206, object.text().substring(from, end));
      } else {
        send(exchange, 200, object.text());
      }
    }
  }

  private String listing() {
    var xml = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    bucket.forEach(
        (key, object) ->
            xml.append("<Contents><Key>%s</Key><Size>%d</Size>".formatted(key, object.size()))
                .append("<LastModified>2023-03-02T01:00:00.000Z</LastModified>")
                .append("<ETag>\"same\"</ETag></Contents>"));
    return xml + "</ListBucketResult>";
  }

  /** In chunks, so that no header gives the length. */
  private static void send(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
