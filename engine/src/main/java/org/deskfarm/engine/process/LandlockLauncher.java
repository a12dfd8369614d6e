package org.deskfarm.engine.process;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Starts processes in an enclosure, through a {@link LandlockStarter}. */
record LandlockLauncher(Platform.Enclosure enclosure, boolean ownMemory, List<Path> hidden)
    implements Launcher {
  /** Longer than a part can be empty between its making and its use. */
  private static final Duration UNUSED_FOR = Duration.ofMinutes(10);

  LandlockLauncher(Platform.Enclosure enclosure, boolean ownMemory) {
    this(enclosure, ownMemory, List.of());
  }

  @Override
  public Launcher hiding(List<Path> secrets) {
    return new LandlockLauncher(enclosure, ownMemory, secrets);
  }

  @Override
  public Process start(ProcessBuilder builder) throws IOException {
    List<String> wanted = builder.command();
    // The starter reads its arguments in the locale's encoding.
    builder.environment().put("LC_ALL", "C.UTF-8");
    try {
      return builder.command(LandlockStarter.command(enclosure, ownMemory, hidden, wanted)).start();
    } finally {
      builder.command(wanted);
    }
  }

  @Override
  public boolean keepsApart() {
    return true;
  }

  @Override
  public Launcher forOwner(String owner) {
    List<Path> own = enclosure.writable().stream().map(folder -> partOf(folder, owner)).toList();
    return new LandlockLauncher(
        new Platform.Enclosure(enclosure.closed(), enclosure.readable(), own), ownMemory, hidden);
  }

  /** An owner's name may not be fit for a folder. */
  @Override
  public Path partOf(Path writable, String owner) {
    return writable.resolve(ShortNames.of(owner));
  }

  @Override
  public void removeEmptyPartsExcept(Set<String> owners) {
    long before = System.currentTimeMillis() - UNUSED_FOR.toMillis();
    for (Path folder : enclosure.writable()) {
      Set<Path> kept = new HashSet<>(enclosure.readable());
      owners.forEach(owner -> kept.add(partOf(folder, owner)));
      for (File part : requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
        if (!kept.contains(part.toPath()) && part.lastModified() < before) {
          var _ = part.delete();
        }
      }
    }
  }
}
