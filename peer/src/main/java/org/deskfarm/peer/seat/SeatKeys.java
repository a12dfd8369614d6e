package org.deskfarm.peer.seat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.deskfarm.engine.process.CommandResult;
import org.deskfarm.engine.stream.CommandWords;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.SecretSeal;
import org.deskfarm.net.Settings;

/**
 * The keys that a site's own command gives for a seat's log. The first seals, and the others only
 * open, so that a key can be changed. With none, bytes pass as they are.
 *
 * <p>A key keeps the catalogue from whoever steals the disk. There is none by default, since one
 * that lay on the same disk would protect nothing. Set one on every PC that may hold a seat, unless
 * its disk is encrypted (journal/stolen-desktops.md).
 */
public final class SeatKeys {
  public static final String SETTING = "seat_key_command";
  public static final SeatKeys NONE = new SeatKeys(List.of(), "");

  static final long PATIENCE_MILLIS = 30_000;

  private final List<SecretSeal> keys;

  /** As the command printed them. */
  private final String lines;

  private SeatKeys(List<SecretSeal> keys, String lines) {
    this.keys = keys;
    this.lines = lines;
  }

  /** Runs the command in this peer's settings, if they have one. */
  public static SeatKeys of(Path peerFolder) throws IOException {
    Settings settings = Settings.read(peerFolder.resolve(PeerConfig.FILE));
    return settings.has(SETTING) ? ask(settings.string(SETTING)) : NONE;
  }

  /** No message repeats what the command printed. Its standard error goes to the peer's. */
  public static SeatKeys ask(String command) throws IOException {
    CommandResult result;
    try {
      List<String> words = CommandWords.split(command);
      if (words.isEmpty()) {
        throw new IOException("it is empty");
      }
      var process = new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT);
      result = CommandResult.run(process, PATIENCE_MILLIS);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(SETTING + ": " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(SETTING + " was interrupted", e);
    }
    if (result.status() != 0) {
      throw new IOException(SETTING + " exited with status " + result.status());
    }
    return parse(result.output());
  }

  static SeatKeys parse(String lines) throws IOException {
    if (!lines.matches("\\p{XDigit}{64}(\\R\\p{XDigit}{64})?")) {
      throw new IOException(SETTING + " must print one or two lines of 64 hex digits");
    }
    return new SeatKeys(
        lines.lines().map(HexFormat.of()::parseHex).map(SecretSeal::new).toList(), lines);
  }

  boolean anyIsIn(String text) {
    return lines.lines().anyMatch(text::contains);
  }

  boolean any() {
    return !keys.isEmpty();
  }

  /** Without those that only open. */
  SeatKeys current() {
    return any() ? new SeatKeys(keys.subList(0, 1), lines) : this;
  }

  ByteString seal(ByteString content) {
    return any() ? keys.getFirst().seal(content) : content;
  }

  /** Undoes {@link #seal}. Empty if no key fits. */
  Optional<ByteString> open(ByteString sealed) {
    return any()
        ? keys.stream().flatMap(key -> key.open(sealed).stream()).findFirst()
        : Optional.of(sealed);
  }
}
