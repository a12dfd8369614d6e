package org.deskfarm.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.stream.Collectors;

/**
 * Results go to standard output, and messages and progress to standard error: always in UTF-8, and
 * always with control characters escaped.
 */
public final class Terminal {
  private static final String ERASE_LINE = "\r\033[K";
  private static final int LIVE_LINE_WIDTH = 79;

  private final OutputStream out;
  private final PrintStream err;
  private final boolean live;
  private boolean liveLineShown;

  /** With {@code live}, a person is watching {@code err}, so a line on it can be redrawn. */
  public Terminal(OutputStream out, OutputStream err, boolean live) {
    this.out = out;
    this.err = new PrintStream(new BufferedOutputStream(err), false, UTF_8);
    this.live = live;
  }

  /** Java can't tell whether standard error is a terminal, so the launcher says. */
  public static Terminal standard() {
    return new Terminal(
        new FileOutputStream(FileDescriptor.out),
        new FileOutputStream(FileDescriptor.err),
        Boolean.getBoolean("deskfarm.terminal"));
  }

  /** Standard output, for a file's own bytes. */
  public OutputStream bytes() {
    return out;
  }

  /** A result that can't be written is a failure, unless its reader just didn't want the rest. */
  public void result(Object text) throws IOException {
    eraseLiveLine();
    try {
      out.write(printable(text.toString()).getBytes(UTF_8));
    } catch (IOException e) {
      if (!Causes.isClosedPipe(e)) {
        throw e;
      }
    }
  }

  public void json(JsonElement document) throws IOException {
    result(toJson(document));
  }

  /** The coordinator's, which is empty if it has nothing to say. */
  public void notice(String text) {
    if (!text.isEmpty()) {
      message(text);
    }
  }

  public synchronized void message(String text) {
    eraseLiveLine();
    err.print(printable(text));
    err.flush();
  }

  /** The escapes that make text safe for a terminal are also JSON's. */
  public static String toJson(JsonElement document) {
    var gson = new GsonBuilder().setPrettyPrinting().serializeNulls().disableHtmlEscaping();
    return gson.create()
        .toJson(document)
        .lines()
        .map(Escapes::line)
        .collect(Collectors.joining("\n"));
  }

  boolean isLive() {
    return live;
  }

  /** A line that wrapped could not be erased, so it is cut short. */
  synchronized void showLiveLine(String text) {
    String line = Escapes.line(text);
    err.print(ERASE_LINE + line.substring(0, Math.min(line.length(), LIVE_LINE_WIDTH)));
    err.flush();
    liveLineShown = true;
  }

  synchronized void eraseLiveLine() {
    if (liveLineShown) {
      err.print(ERASE_LINE);
      err.flush();
      liveLineShown = false;
    }
  }

  private static String printable(String text) {
    return text.isEmpty() ? "" : Escapes.lines(text) + "\n";
  }
}
