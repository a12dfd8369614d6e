package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What Linux says of a file, and the JDK doesn't.
 *
 * @param device as "major:minor"
 * @param bytes that it really takes, without its holes
 * @param bornMillis 0 if the file system doesn't say
 */
record Statx(String device, long number, long bytes, long bornMillis, boolean hasName) {
  private static final long AT_FDCWD = -100;
  private static final long NO_FOLLOW = 0x100;

  /** A file server that hangs is not asked. */
  private static final long DONT_SYNC = 0x4000;

  private static final long USUAL_AND_BIRTH = 0xFFF;
  private static final int STATX_BYTES = 256;
  private static final int LINKS_AT = 16;
  private static final int NUMBER_AT = 32;
  private static final int BLOCKS_AT = 48;
  private static final int BIRTH_AT = 80;
  private static final int DEVICE_AT = 136;

  /** Of a link itself. Empty if there is no such file. */
  static Optional<Statx> of(Path path) {
    return read(path, NO_FOLLOW);
  }

  static Optional<Statx> behind(Path link) {
    return read(link, 0);
  }

  private static Optional<Statx> read(Path path, long flags) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment facts = arena.allocate(STATX_BYTES, Long.BYTES);
      long name = arena.allocateFrom(path.toString()).address();
      if (CLibrary.call(
              CLibrary.STATX, AT_FDCWD, name, flags | DONT_SYNC, USUAL_AND_BIRTH, facts.address())
          < 0) {
        return Optional.empty();
      }
      return Optional.of(
          new Statx(
              facts.get(JAVA_INT, DEVICE_AT) + ":" + facts.get(JAVA_INT, DEVICE_AT + Integer.BYTES),
              facts.get(JAVA_LONG, NUMBER_AT),
              512 * facts.get(JAVA_LONG, BLOCKS_AT),
              1000 * facts.get(JAVA_LONG, BIRTH_AT)
                  + facts.get(JAVA_INT, BIRTH_AT + Long.BYTES) / 1_000_000,
              facts.get(JAVA_INT, LINKS_AT) > 0));
    }
  }
}
