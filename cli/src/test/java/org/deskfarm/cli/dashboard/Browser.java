package org.deskfarm.cli.dashboard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** One page in a headless Chromium that can reach nothing else, driven by its DevTools protocol. */
public final class Browser implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 90;

  private final BlockingQueue<JsonObject> messages = new LinkedBlockingQueue<>();
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final Path portFile;
  private final Process process;
  private @Nullable WebSocket socket;
  private @Nullable String session;
  private int calls;

  public Browser(Path folder) throws IOException {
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
                "--remote-debugging-port=0",
                "about:blank"));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    portFile = folder.resolve("browser/DevToolsActivePort");
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("browser.log").toFile())
            .start();
  }

  public void open(URI link) throws Exception {
    await(() -> Files.exists(portFile) && Files.readAllLines(portFile).size() == 2);
    List<String> address = Files.readAllLines(portFile);
    socket =
        http.newWebSocketBuilder()
            .buildAsync(URI.create("ws://127.0.0.1:" + String.join("", address)), new Listener())
            .get(PATIENCE_SECONDS, SECONDS);
    var target = new JsonObject();
    target.addProperty("url", link.toString());
    JsonObject made = call("Target.createTarget", target);
    made.addProperty("flatten", true);
    session = call("Target.attachToTarget", made).get("sessionId").getAsString();
  }

  /** The value of a JavaScript expression, as text. Empty if it throws. */
  public String evaluate(String expression) throws Exception {
    var parameters = new JsonObject();
    parameters.addProperty("expression", "String(" + expression + ")");
    JsonObject result = call("Runtime.evaluate", parameters).getAsJsonObject("result");
    return result != null && result.has("value") ? result.get("value").getAsString() : "";
  }

  /** The text that an element shows; empty if it is hidden. */
  public String text(String id) throws Exception {
    return evaluate("(e => e.hidden ? '' : e.innerText)(document.getElementById('" + id + "'))");
  }

  /** Waits until an element shows all these. */
  public void awaitText(String id, String... parts) throws Exception {
    await(() -> List.of(parts).stream().allMatch(text(id)::contains));
    assertThat(text(id)).contains(parts);
  }

  @Override
  public void close() throws InterruptedException {
    http.shutdownNow();
    List<ProcessHandle> helpers = process.descendants().toList();
    process.destroyForcibly().waitFor();
    helpers.forEach(ProcessHandle::destroyForcibly);
  }

  private JsonObject call(String method, JsonObject parameters) throws Exception {
    var request = new JsonObject();
    request.addProperty("id", ++calls);
    request.addProperty("method", method);
    request.add("params", parameters);
    if (session != null) {
      request.addProperty("sessionId", session);
    }
    Objects.requireNonNull(socket).sendText(request.toString(), true).get();
    while (true) {
      JsonObject answer = messages.poll(PATIENCE_SECONDS, SECONDS);
      if (answer == null) {
        throw new AssertionError("the browser did not answer " + method);
      } else if (answer.has("id") && answer.get("id").getAsInt() == calls) {
        return answer.has("result") ? answer.getAsJsonObject("result") : answer;
      }
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long end = System.nanoTime() + SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.call() && System.nanoTime() < end) {
      Thread.sleep(100);
    }
  }

  private final class Listener implements WebSocket.Listener {
    private final StringBuilder message = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      message.append(part);
      if (last) {
        messages.add(JsonParser.parseString(message.toString()).getAsJsonObject());
        message.setLength(0);
      }
      from.request(1);
      return null;
    }
  }
}
