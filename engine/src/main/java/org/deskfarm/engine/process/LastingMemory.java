package org.deskfarm.engine.process;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The entries of /dev/shm and the System V segments that this process's tasks have made, which
 * outlast their makers. With {@link OwnSharedMemory} that is all of them. Otherwise it is those
 * that a {@link LinuxMemoryMeter} has seen being made.
 */
final class LastingMemory {
  private final Set<Path> entries = ConcurrentHashMap.newKeySet();
  private final Set<Long> segments = ConcurrentHashMap.newKeySet();

  /** Only the file, since other workers' tasks may be using its folder too. */
  void claim(Path file) {
    entries.add(file);
  }

  void claim(SystemVSegment segment) {
    segments.add(segment.id());
  }

  List<Path> entries() {
    if (!OwnSharedMemory.isMounted()) {
      return List.copyOf(entries);
    }
    // The peer's folder of pieces is mounted there from another device.
    Optional<String> own = Statx.of(OwnSharedMemory.FOLDER).map(Statx::device);
    return KernelFiles.list(OwnSharedMemory.FOLDER).stream()
        .filter(entry -> Statx.of(entry).map(Statx::device).equals(own))
        .toList();
  }

  boolean has(SystemVSegment segment) {
    return OwnSharedMemory.isMounted() || segments.contains(segment.id());
  }

  /** No task may be running, since one may use what another has made. */
  void free() {
    entries().forEach(Folders::delete);
    entries.forEach(LastingMemory::removeEmptyFoldersAbove);
    SystemVSegment.all().stream().filter(this::has).forEach(SystemVSegment::remove);
    entries.clear();
    segments.clear();
  }

  private static void removeEmptyFoldersAbove(Path file) {
    for (int depth = file.getNameCount() - 1;
        depth > OwnSharedMemory.FOLDER.getNameCount();
        depth--) {
      // This fails for a folder that holds anything.
      var _ = new File("/" + file.subpath(0, depth)).delete();
    }
  }
}
