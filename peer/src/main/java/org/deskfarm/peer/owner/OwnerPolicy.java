package org.deskfarm.peer.owner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.engine.stream.CommandWords;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PolicyFile;
import org.deskfarm.net.Settings;

/**
 * What a PC's owner is promised. Each is an optional line of the peer's settings, which comes
 * before the office's policy.
 *
 * @param owned false on a server, which is never given back
 * @param idle how long the PC must have been free before the peer starts
 * @param command if not empty, says by its exit status whether the owner is away
 * @param serveWhileBusy whether stored data stays in reach while the owner is there
 * @param memoryAllowanceBytes what the memory caps of the running tasks may add up to
 */
record OwnerPolicy(
    boolean owned,
    Duration idle,
    List<String> command,
    boolean serveWhileBusy,
    long memoryAllowanceBytes) {

  static OwnerPolicy read(Path folder) throws IOException {
    Path file = folder.resolve(PeerConfig.FILE);
    Settings settings = Settings.read(file);
    OfficePolicy office = PolicyFile.read(folder);
    boolean mayHoldSeat = settings.has("may_hold_seat") && settings.flag("may_hold_seat");
    String owner = settings.has("owner") ? settings.string("owner") : "desktop";
    if (!owner.equals("desktop") && !owner.equals("none")) {
      throw new IOException(file + ": owner must be desktop or none, not \"" + owner + "\"");
    }
    try {
      return new OwnerPolicy(
          owner.equals("desktop"),
          Duration.ofSeconds(
              settings.has("owner_idle_seconds")
                  ? settings.number("owner_idle_seconds", 0, Duration.ofDays(1).toSeconds())
                  : office.idleSeconds()),
          settings.has("owner_command")
              ? CommandWords.split(settings.string("owner_command"))
              : List.of(),
          settings.has("serve_while_busy")
              ? settings.flag("serve_while_busy")
              : office.servesWhileBusy(mayHoldSeat),
          settings.has("memory_allowance_bytes")
              ? settings.number("memory_allowance_bytes", 0, Long.MAX_VALUE)
              : installedMemory() / 2);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": owner_command: " + e.getMessage(), e);
    }
  }

  private static long installedMemory() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
