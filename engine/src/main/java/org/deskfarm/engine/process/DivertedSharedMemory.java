package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.deskfarm.engine.process.Tracee.OPEN;
import static org.deskfarm.engine.process.Tracee.OPEN_AT;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.Seccomp.Match;

/**
 * Stands in for {@link OwnSharedMemory} where there are no namespaces. /dev/shm stays closed, and
 * the calls by which the C library keeps semaphores and shared memory there are sent to a folder of
 * the worker's own. See journal/diverting-shared-memory.md.
 */
final class DivertedSharedMemory {
  private static final String PREFIX = "/dev/shm/";
  private static final Pattern ENTRY = Pattern.compile(PREFIX + "((?!\\.\\.?$)[^/]+)");
  private static final int LONGEST_PATH = PREFIX.length() + 255;

  private static final int LINK = 86;
  private static final int UNLINK = 87;
  private static final int UNLINK_AT = 263;
  private static final int LINK_AT = 265;
  private static final int O_RDWR_OR_NOFOLLOW = 2 | 0x20000;

  /** A filter can't read paths. By their flags it at least lets most opens pass at full speed. */
  private static final List<Match> CALLS =
      List.of(
          Match.anyBit(OPEN, 1, O_RDWR_OR_NOFOLLOW),
          Match.anyBit(OPEN_AT, 2, O_RDWR_OR_NOFOLLOW),
          Match.all(LINK),
          Match.all(LINK_AT),
          Match.all(UNLINK),
          Match.all(UNLINK_AT));

  /** So much below its stack pointer is still a function's own. */
  private static final int RED_ZONE = 128;

  /** A character for each byte, as in the paths of calls. */
  private final String folder;

  DivertedSharedMemory(Path tracersFolder) {
    folder = new String(placeIn(tracersFolder).toString().getBytes(UTF_8), ISO_8859_1);
  }

  static Path placeIn(Path tracersFolder) {
    return tracersFolder.resolve("shm");
  }

  /** For this thread and all that it starts from now on. False if /dev/shm is open. */
  static boolean divertIfClosed(Path tracersFolder) throws IOException {
    if (!isClosed()) {
      return false;
    }
    Files.createDirectories(placeIn(tracersFolder));
    if (!TracingProcess.traceThisThread(tracersFolder)) {
      throw new IOException("a worker can't be traced on this system");
    }
    Seccomp.stopAt(CALLS, /* wantsResult= */ false);
    return true;
  }

  private static boolean isClosed() {
    Path trial = OwnSharedMemory.FOLDER.resolve("deskfarm-trial-" + UUID.randomUUID());
    try {
      Files.newByteChannel(trial, CREATE_NEW, WRITE, DELETE_ON_CLOSE).close();
      return false;
    } catch (IOException e) {
      return e instanceof AccessDeniedException;
    }
  }

  /** In the tracer, with the registers of a call that is about to be made. */
  void divert(Tracee tracee, long[] registers) {
    // In the newer calls a folder's descriptor comes before each path. A full path ignores it.
    List<Integer> paths =
        switch ((int) registers[Tracee.NUMBER]) {
          case OPEN, UNLINK -> List.of(0);
          case LINK -> List.of(0, 1);
          case LINK_AT -> List.of(1, 3);
          default -> List.of(1);
        };
    long free = registers[Tracee.STACK] - RED_ZONE;
    for (int argument : paths) {
      int register = Tracee.ARGUMENTS.get(argument);
      if (tracee.text(registers[register], PREFIX.length()).equals(PREFIX)) {
        Matcher entry = ENTRY.matcher(tracee.text(registers[register], LONGEST_PATH + 1));
        if (entry.matches()) {
          free = tracee.writeBelow(free, folder + "/" + entry.group(1));
          registers[register] = free;
        }
      }
    }
  }
}
