package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The folders of this PC at which a file system is mounted. */
public final class MountPoints {
  /** Only Linux's table shows a folder that is bound to another of its own disk. */
  private final @Nullable Set<String> listed;

  public MountPoints() {
    listed = Platform.LINUX ? Mounts.points() : null;
  }

  /** Takes a path without links. No root counts, since nothing lies hidden beneath one. */
  public boolean has(Path real) throws IOException {
    Path parent = real.getParent();
    return parent != null
        && (listed != null
            ? listed.contains(real.toString())
            : !Files.getFileStore(real).equals(Files.getFileStore(parent)));
  }
}
