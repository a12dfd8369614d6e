package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Starts a script with this process's rights, or with {@link Hermetic fewer}. */
public interface ScriptStarter extends AutoCloseable {
  ScriptStarter PLAIN = new ScriptStarter() {};

  /** A {@link Platform#shortName} that the script can use until this is closed. */
  default Alias shortName(Path folder) throws IOException {
    return Platform.CURRENT.shortName(folder);
  }

  default ProcessFamily start(ProcessBuilder script, Path folder) throws IOException {
    return new ProcessFamily(script, folder);
  }

  default Platform.Denials denials() {
    return Optional::empty;
  }

  @Override
  default void close() {}
}
