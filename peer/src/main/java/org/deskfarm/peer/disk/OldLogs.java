package org.deskfarm.peer.disk;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a seat has set aside at recoveries. It has tasks' messages, which may quote erased rows. */
final class OldLogs {
  private volatile @Nullable Path folder;
  private volatile int count;
  private volatile boolean doomed;

  void lieIn(Path seat) {
    folder = seat;
    look();
  }

  /** As of the last look. */
  int count() {
    return count;
  }

  void deleteAtNextLook() {
    doomed = true;
  }

  /** It waits for the disk. */
  synchronized void look() {
    if (doomed) {
      doomed = false;
      for (File log : list()) {
        var _ = log.delete();
      }
    }
    count = list().size();
  }

  private List<File> list() {
    Path seat = folder;
    File[] found =
        seat == null
            ? null
            : seat.toFile().listFiles((_, name) -> name.matches(".*\\.set-aside-\\d+"));
    return found == null ? List.of() : List.of(found);
  }
}
