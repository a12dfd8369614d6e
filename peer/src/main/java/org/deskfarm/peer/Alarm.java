package org.deskfarm.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.deskfarm.engine.stream.CommandWords;
import org.deskfarm.format.wire.WakeCall;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PolicyFile;
import org.deskfarm.net.Settings;
import org.deskfarm.net.WakeOnLan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes other PCs for the leader, by a packet or by the site's own command. That is in this PC's
 * own settings, since the policy must not be able to run programs.
 */
final class Alarm {
  private static final Logger log = LoggerFactory.getLogger(Alarm.class);
  private static final int AT_ONCE = 8;
  private static final int PATIENCE_SECONDS = 30;

  private final Path folder;
  private final List<String> command;
  private final Semaphore turns = new Semaphore(AT_ONCE, true);

  Alarm(Path folder) throws IOException {
    this.folder = folder;
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    try {
      command =
          settings.has("wake_command")
              ? CommandWords.split(settings.string("wake_command"))
              : List.of();
    } catch (IllegalArgumentException e) {
      throw new IOException("wake_command in " + PeerConfig.FILE + ": " + e.getMessage(), e);
    }
  }

  boolean hasCommand() {
    return !command.isEmpty();
  }

  /** Never blocks. In its own working hours it wakes nobody, whatever other sites' are. */
  void ring(WakeCall call) {
    Thread.startVirtualThread(
        () -> {
          turns.acquireUninterruptibly();
          try {
            if (PolicyFile.read(folder).inWorkingHours(LocalDateTime.now(ZoneId.systemDefault()))) {
              log.debug("Not waking {} in working hours", call.getPeer().getName());
            } else if (hasCommand()) {
              run(call);
            } else {
              WakeOnLan.send(call);
            }
          } catch (IOException | InterruptedException e) {
            log.warn("Can't wake {}: {}", call.getPeer().getName(), e.getMessage());
          } finally {
            turns.release();
          }
        });
  }

  private void run(WakeCall call) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("DESKFARM_WAKE_NAME", call.getPeer().getName());
    builder.environment().put("DESKFARM_WAKE_HOST", call.getPeer().getHost());
    builder
        .environment()
        .put(
            "DESKFARM_WAKE_MAC",
            HexFormat.ofDelimiter(":").formatHex(call.getNetworkCard().toByteArray()));
    Process process = builder.start();
    try {
      if (!process.waitFor(PATIENCE_SECONDS, SECONDS)) {
        throw new IOException("wake_command took over " + PATIENCE_SECONDS + " s");
      } else if (process.exitValue() != 0) {
        throw new IOException("wake_command exited with status " + process.exitValue());
      }
    } finally {
      process.destroyForcibly();
    }
  }
}
