package org.deskfarm.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard of a large office: who is let in, and what a real browser makes of it. */
class ServerTest {
  private final Server server;
  private final URI link;

  ServerTest() throws IOException {
    server = new Server(0, new BigOffice());
    link = URI.create(server.link());
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyTheWholeLinkOpensIt() throws IOException {
    String root = link.getPath();
    assertThat(ask("GET", root, "localhost:8080")).contains(" 200 ", "default-src 'none'");
    assertThat(ask("GET", root + "office", "intranet.example")).contains(" 403 ");
    assertThat(ask("GET", root + "office", "localhost.example")).contains(" 403 ");
    for (String path : List.of("/", "/metrics", root.substring(0, 60))) {
      assertThat(ask("GET", path, "localhost")).contains(" 403 ").doesNotContain(root);
    }
    assertThat(ask("GET", "/" + "0".repeat(64) + "/office", "localhost")).contains(" 403 ");
    assertThat(ask("POST", root + "office", "localhost")).contains(" 405 ");
    for (String name : List.of("Server.class", "../Main.class", "timeline/x", "timeline/")) {
      assertThat(ask("GET", root + name, "localhost")).contains(" 404 ");
    }
  }

  @Test
  void metricsStayFewAndANameStaysInItsLabel() throws IOException {
    String metrics = ask("GET", link.getPath() + "metrics", "localhost");
    assertThat(metrics)
        .contains("deskfarm_chunks{margin=\"out_of_reach\"} 2.0")
        .contains("name=\"<img src=x onerror=alert(1)>\\\"\\n\"} 0.6");
    assertThat(metrics.lines().filter(line -> line.startsWith("deskfarm_"))).hasSizeLessThan(40);
  }

  @Test
  void aBrowserShowsEveryPcAndNamesStayText(@TempDir Path folder) throws Exception {
    String page = render(folder);
    assertThat(Pattern.compile("class=\"pc ").matcher(page).results()).hasSize(BigOffice.PEERS);
    assertThat(page)
        .contains("20,000 attempts on 4,000 PCs", "headline bad\">Out of reach", "stalled")
        .contains("Task timeline · job 1, &lt;img src=x", "Bring back PCs </b>&lt;img src=x")
        .contains("role=\"alert\" hidden");
    assertThat(page.replaceAll("data-name=\"[^\"]*\"", "")).doesNotContain("<img");
  }

  /** The page after its scripts have run, in a browser that can reach nothing else. */
  private String render(Path folder) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + folder.resolve("browser"),
                "--virtual-time-budget=6000",
                "--dump-dom",
                link.toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Path page = folder.resolve("page");
    Path errors = folder.resolve("errors");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(browser.waitFor(2, MINUTES)).as("the browser ended").isTrue();
      assertThat(browser.exitValue()).as(Files.readString(errors)).isZero();
    } finally {
      browser.destroyForcibly();
    }
    return Files.readString(page);
  }

  /** By hand, because Java's own client won't send another Host. */
  private String ask(String method, String path, String host) throws IOException {
    try (var socket = new Socket(link.getHost(), link.getPort())) {
      String request = method + " " + path + " HTTP/1.0\r\nHost: " + host + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
