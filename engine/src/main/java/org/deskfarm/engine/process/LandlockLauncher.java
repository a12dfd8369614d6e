package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts processes in an enclosure, through a {@link LandlockStarter}. */
record LandlockLauncher(Platform.Enclosure enclosure) implements Launcher {
  @Override
  public Process start(ProcessBuilder builder) throws IOException {
    List<String> wanted = builder.command();
    // The starter reads its arguments in the locale's encoding.
    builder.environment().put("LC_ALL", "C.UTF-8");
    try {
      return builder.command(LandlockStarter.command(enclosure, wanted)).start();
    } finally {
      builder.command(wanted);
    }
  }

  @Override
  public boolean keepsUsersApart() {
    return true;
  }

  @Override
  public Launcher forUser(String user) {
    List<Path> own = enclosure.writable().stream().map(folder -> partOf(folder, user)).toList();
    return new LandlockLauncher(
        new Platform.Enclosure(enclosure.closed(), enclosure.readable(), own));
  }

  /** A user's name may not be fit for a folder. */
  @Override
  public Path partOf(Path writable, String user) {
    return writable.resolve(ShortNames.of(user));
  }
}
