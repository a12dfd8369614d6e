package org.deskfarm.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import org.deskfarm.client.Secrets;
import org.deskfarm.core.env.Refused;

/**
 * Serves the page to this PC alone. It holds the user's credentials, so other accounts on the PC
 * are kept out by the secret in the link, and web sites that point a name at 127.0.0.1 by the Host
 * header. Nothing here changes the cluster.
 */
final class Server implements AutoCloseable {
  /** What the page asks for. */
  interface Source {
    JsonElement office() throws IOException, InterruptedException;

    JsonElement data() throws IOException, InterruptedException;

    JsonElement timeline(long job) throws IOException, InterruptedException;

    JsonElement story(long job) throws IOException, InterruptedException;

    byte[] metrics() throws IOException, InterruptedException;
  }

  private static final String LOOPBACK = "127.0.0.1";
  private static final String TIMELINE = "timeline/";
  private static final String STORY = "story/";
  private static final List<String> SCRIPTS =
      List.of("page.js", "text.js", "floors.js", "phases.js", "timeline.js");
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
                  + " img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'",
          "Referrer-Policy", "no-referrer",
          "X-Content-Type-Options", "nosniff",
          "Cache-Control", "no-store");

  private final Source source;
  private final HttpServer http;
  private final String root = "/" + HexFormat.of().formatHex(Secrets.newKey().toByteArray()) + "/";

  /** With port 0, the system picks one. */
  Server(int port, Source source) throws IOException {
    this.source = source;
    try {
      http = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port), 0);
    } catch (BindException e) {
      throw new IOException("can't listen on port " + port + ": " + e.getMessage(), e);
    }
    http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    http.createContext("/", this::handle);
    http.start();
  }

  String link() {
    return "http://" + LOOPBACK + ":" + http.getAddress().getPort() + root;
  }

  @Override
  public void close() {
    http.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getRawPath();
      if (!namesThisPc(exchange) || !hasSecret(path)) {
        refuse(exchange, 403, "Use the link that `deskfarm dashboard` printed.");
      } else if (!exchange.getRequestMethod().equals("GET")) {
        refuse(exchange, 405, "The dashboard only reads.");
      } else {
        answer(exchange, path.substring(root.length()));
      }
    }
  }

  /** Any port will do, so that an SSH tunnel works. */
  private static boolean namesThisPc(HttpExchange exchange) {
    String host = exchange.getRequestHeaders().getFirst("Host");
    return host != null && host.matches("(127\\.0\\.0\\.1|localhost)(:\\d+)?");
  }

  private boolean hasSecret(String path) {
    String start = path.substring(0, Math.min(path.length(), root.length()));
    return MessageDigest.isEqual(root.getBytes(UTF_8), start.getBytes(UTF_8));
  }

  private void answer(HttpExchange exchange, String name) throws IOException {
    try {
      switch (name) {
        case "" -> sendFile(exchange, "text/html", "index.html");
        case "page.css" -> sendFile(exchange, "text/css", name);
        case "office" -> send(exchange, source.office());
        case "data" -> send(exchange, source.data());
        case "metrics" -> send(exchange, 200, Metrics.CONTENT_TYPE, source.metrics());
        case String _ when SCRIPTS.contains(name) -> sendFile(exchange, "text/javascript", name);
        case String _ when name.matches(TIMELINE + "\\d{1,18}") ->
            send(exchange, source.timeline(Long.parseLong(name.substring(TIMELINE.length()))));
        case String _ when name.matches(STORY + "\\d{1,18}") ->
            send(exchange, source.story(Long.parseLong(name.substring(STORY.length()))));
        default -> refuse(exchange, 404, "There is no such page.");
      }
    } catch (Refused | IOException | InterruptedException e) {
      refuse(exchange, 503, String.valueOf(e.getMessage()));
    }
  }

  private static void sendFile(HttpExchange exchange, String type, String name) throws IOException {
    try (InputStream file = Objects.requireNonNull(Server.class.getResourceAsStream(name))) {
      send(exchange, 200, type + "; charset=utf-8", file.readAllBytes());
    }
  }

  private static void refuse(HttpExchange exchange, int status, String why) throws IOException {
    send(exchange, status, "text/plain; charset=utf-8", (why + "\n").getBytes(UTF_8));
  }

  private static void send(HttpExchange exchange, JsonElement json) throws IOException {
    send(exchange, 200, "application/json", json.toString().getBytes(UTF_8));
  }

  private static void send(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    HEADERS.forEach(exchange.getResponseHeaders()::set);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
