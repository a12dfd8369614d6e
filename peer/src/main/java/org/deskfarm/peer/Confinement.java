package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps jobs from the peer's key and settings, and from its seat's log. */
final class Confinement {
  private static final Logger log = LoggerFactory.getLogger(Confinement.class);
  private static final String SETTING = "confine_jobs";

  private Confinement() {}

  static Launcher of(Path folder) throws IOException {
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    if (!settings.has(SETTING) || !settings.flag(SETTING)) {
      return Launcher.PLAIN;
    }
    var enclosure =
        new Platform.Enclosure(
            folder,
            folder.resolve("store"),
            List.of(folder.resolve("workers"), folder.resolve("scratch")));
    Optional<Launcher> confining = Platform.CURRENT.confining(enclosure);
    if (confining.isEmpty()) {
      log.warn("This system can't confine jobs, so they can read this peer's key and seat");
    }
    return confining.orElse(Launcher.PLAIN);
  }
}
