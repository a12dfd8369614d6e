package org.deskfarm.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.deskfarm.client.Connection;
import org.deskfarm.net.FirstHandshake;
import org.jspecify.annotations.Nullable;

/**
 * Connects while the command line is still being parsed, since each takes a cold JVM a while. The
 * profile is only guessed; if parsing then names another, the guess is dropped.
 */
public final class EarlyConnection implements AutoCloseable {
  private String guess = "";
  private @Nullable CompletableFuture<@Nullable Connection> opening;

  public void start(List<String> arguments) {
    guess = Root.defaultProfile();
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i).startsWith("--profile=")) {
        guess = arguments.get(i).substring("--profile=".length());
      } else if (i > 0 && arguments.get(i - 1).equals("--profile")) {
        guess = arguments.get(i);
      }
    }
    if (!guess.isEmpty()) {
      opening = CompletableFuture.supplyAsync(this::tryGuess, Thread.ofPlatform().daemon()::start);
    }
  }

  private @Nullable Connection tryGuess() {
    try {
      FirstHandshake.prepare();
      return new Connection(Path.of(guess));
    } catch (IOException _) {
      // If this is the profile, take() tries again and says what is wrong.
      return null;
    }
  }

  /** The caller closes it. */
  Connection take(Path profile) throws IOException {
    Connection early = opening != null && profile.equals(Path.of(guess)) ? finishOpening() : null;
    return early != null ? early : new Connection(profile);
  }

  private @Nullable Connection finishOpening() {
    Connection opened = opening == null ? null : opening.join();
    opening = null;
    return opened;
  }

  @Override
  public void close() {
    Connection unused = finishOpening();
    if (unused != null) {
      unused.close();
    }
  }
}
