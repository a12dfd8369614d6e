package org.deskfarm.engine.process;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the processes that Linux has killed for lack of memory, in the narrowest control group
 * that holds this one. The owner's programs and containers are in others.
 */
final class OutOfMemoryKills {
  static final OutOfMemoryKills NEAR_THIS_PROCESS = new OutOfMemoryKills(Path.of("/"));

  private final Path counter;

  /** Takes the root of the file system. */
  OutOfMemoryKills(Path root) {
    Path groups = root.resolve("sys/fs/cgroup");
    List<Path> counters = new ArrayList<>();
    for (String line : KernelFiles.read(root.resolve("proc/self/cgroup")).lines().toList()) {
      String[] fields = line.split(":", 3);
      boolean unified = fields[1].isEmpty();
      if (unified || fields[1].equals("memory")) {
        // A group with no memory controller is counted in the nearest above it that has one.
        for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
          counters.add(
              unified
                  ? groups.resolve("." + group, "memory.events.local")
                  : groups.resolve("memory" + group, "memory.oom_control"));
        }
      }
    }
    counter =
        counters.stream().filter(Files::isReadable).findFirst().orElse(root.resolve("proc/vmstat"));
  }

  long count() {
    return KernelFiles.sum(KernelFiles.read(counter), "oom_kill");
  }
}
