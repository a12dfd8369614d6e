package org.deskfarm.engine.process;

import java.nio.file.Path;
import java.util.List;

/** Shared memory of the kind that {@code shmget} makes, which outlasts its maker. */
record SystemVSegment(long id, long maker, long bytes) {
  private static final int ID = 1;
  private static final int MAKER = 4;
  private static final int RESIDENT = 14;
  private static final int SWAPPED = 15;
  private static final long IPC_RMID = 0;

  /** Those of this process's namespace. */
  static List<SystemVSegment> all() {
    return KernelFiles.read(Path.of("/proc/sysvipc/shm"))
        .lines()
        .skip(1)
        .map(line -> line.strip().split("\\s+", -1))
        .map(
            fields ->
                new SystemVSegment(
                    Long.parseLong(fields[ID]),
                    Long.parseLong(fields[MAKER]),
                    Long.parseLong(fields[RESIDENT]) + Long.parseLong(fields[SWAPPED])))
        .toList();
  }

  void remove() {
    CLibrary.call(CLibrary.SHMCTL, id, IPC_RMID);
  }
}
