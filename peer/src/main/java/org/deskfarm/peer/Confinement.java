package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;

/** Keeps jobs from the peer's key and settings, and from its seat's log. */
public final class Confinement {
  /** What the log and the commands say of a PC that must confine jobs and can't. */
  public static final String UNAVAILABLE =
      "This system can't keep jobs from the peer's key (that takes Linux 5.19 with Landlock), so"
          + " this PC stores data but runs no tasks. See `--unconfined` in `peer join --help`.";

  private static final String SETTING = "confine_jobs";

  private Confinement() {}

  /** Whether the peer in this folder may run tasks on this system. */
  public static boolean allowsTasks(Path folder) throws IOException {
    return of(folder).isPresent();
  }

  /** How to start workers. Empty if they must be confined, and can't be. */
  static Optional<Launcher> of(Path folder) throws IOException {
    return of(folder, Platform.CURRENT::confining);
  }

  static Optional<Launcher> of(Path folder, Function<Platform.Enclosure, Optional<Launcher>> system)
      throws IOException {
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    if (!settings.has(SETTING) || !settings.flag(SETTING)) {
      return Optional.of(Launcher.PLAIN);
    }
    return system.apply(
        new Platform.Enclosure(
            folder,
            folder.resolve("store"),
            List.of(folder.resolve("workers"), folder.resolve("scratch"))));
  }
}
