package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.deskfarm.engine.process.ConfinementProbe;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.OwnSharedMemory;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;
import org.deskfarm.peer.seat.KeySources;
import org.deskfarm.peer.seat.SeatKeys;
import org.deskfarm.peer.tasks.PieceMemory;
import org.deskfarm.peer.tasks.Tools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps jobs from the peer's key and settings, from its seat's log, and from other users' tasks.
 */
public final class Confinement {
  /** What the log and the commands say of a PC that must confine jobs and can't. */
  public static final String UNAVAILABLE =
      "This system can't keep jobs from the peer's key (that takes Linux 6.2 with Landlock), so"
          + " this PC stores data but runs no tasks. See `--unconfined` in `peer join --help`.";

  private static final Logger log = LoggerFactory.getLogger(Confinement.class);
  private static final String SETTING = "confine_jobs";

  private Confinement() {}

  /** Whether the peer in this folder may run tasks on this system. */
  public static boolean allowsTasks(Path folder) throws IOException {
    return of(folder, Platform.CURRENT::confining).isPresent();
  }

  /**
   * How to start workers. Empty if they must be confined, and trials don't show that they are, and
   * that they can't get the seat's keys.
   */
  static Optional<Launcher> guarding(Path folder, SeatKeys keys)
      throws IOException, InterruptedException {
    Optional<Launcher> launcher = on(Platform.CURRENT, folder);
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    if (launcher.isEmpty()) {
      log.warn(UNAVAILABLE);
    } else if (launcher.get().keepsApart() && settings.has(SeatKeys.SETTING)) {
      try {
        return Optional.of(
            KeySources.hiddenBy(launcher.get(), settings.string(SeatKeys.SETTING), keys));
      } catch (IOException e) {
        log.warn(
            "This PC runs no tasks, since a job might get the seat's key: {}. Have {} depend on a"
                + " secret in {}",
            e.getMessage(),
            SeatKeys.SETTING,
            folder);
        return Optional.empty();
      }
    }
    return launcher;
  }

  static Optional<Launcher> on(Platform platform, Path folder) throws IOException {
    Optional<Launcher> launcher = of(folder, platform::confining);
    if (platform.runsAsLocalSystem()) {
      log.warn("As LocalSystem, a job could do anything to this PC. Use `deskfarm peer install`.");
      return Optional.empty();
    }
    if (!launcher.equals(Optional.of(Launcher.PLAIN))) {
      platform.hideMemory();
      if (launcher.isPresent() && !OwnSharedMemory.isAvailable()) {
        log.info(
            "This account may not make user namespaces, so a job's /dev/shm takes only semaphores"
                + " and shared memory, which are kept on the disk. See docs/security.md.");
      }
    }
    return launcher;
  }

  static Optional<Launcher> of(Path folder, Function<Platform.Enclosure, Optional<Launcher>> system)
      throws IOException {
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    if (!settings.has(SETTING) || !settings.flag(SETTING)) {
      return Optional.of(Launcher.PLAIN);
    }
    var enclosure =
        new Platform.Enclosure(
            folder,
            List.of(
                folder.resolve("store"),
                Tools.sealedPart(folder.resolve(Peer.SCRATCH)),
                PieceMemory.OWN_FOLDER),
            List.of(folder.resolve(Peer.SCRATCH)));
    Optional<Launcher> launcher = system.apply(enclosure);
    if (launcher.isPresent()) {
      Optional<String> objection =
          ConfinementProbe.objectionUnlessProved(launcher.get(), enclosure);
      if (objection.isPresent()) {
        log.warn("The test of confinement failed: {}", objection.get());
        return Optional.empty();
      }
    }
    return launcher;
  }
}
