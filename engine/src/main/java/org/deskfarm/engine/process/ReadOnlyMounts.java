package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/**
 * Landlock has no say over a file's mode, times or attributes, and a job's account owns the peer's
 * files. A mount that is read-only refuses such changes too.
 */
final class ReadOnlyMounts {
  private static final MethodHandle CHDIR = CLibrary.function("chdir", CLibrary.WORDS);
  private static final long MOUNT_SETATTR = 442;
  private static final long AT_FDCWD = -100;
  private static final long AT_RECURSIVE = 0x8000;
  private static final long BIND_ALL = 4096 | 16384;
  private static final long READ_ONLY = 1;

  private ReadOnlyMounts() {}

  /** For a process with mounts of its own. If the system refuses, all stays as it was. */
  static void allBut(List<Path> writable) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      if (!change(arena, Path.of("/"), AT_RECURSIVE, READ_ONLY, 0)) {
        return;
      }
      var _ = change(arena, Path.of("/proc"), 0, 0, READ_ONLY);
      for (Path folder : writable) {
        long name = arena.allocateFrom(folder.toString()).address();
        if (CLibrary.call(CLibrary.MOUNT, name, name, 0, BIND_ALL) < 0
            || !change(arena, folder, 0, 0, READ_ONLY)) {
          throw new IOException(folder + " could not be made writable");
        }
      }
      // The working folder was entered before its mount was made.
      CLibrary.call(CHDIR, arena.allocateFrom(Path.of("").toAbsolutePath().toString()).address());
    }
  }

  private static boolean change(Arena arena, Path mount, long flags, long set, long clear) {
    MemorySegment attributes = arena.allocateFrom(JAVA_LONG, set, clear, 0, 0);
    long name = arena.allocateFrom(mount.toString()).address();
    return CLibrary.call(
            CLibrary.SYSCALL,
            MOUNT_SETATTR,
            AT_FDCWD,
            name,
            flags,
            attributes.address(),
            attributes.byteSize())
        == 0;
  }
}
