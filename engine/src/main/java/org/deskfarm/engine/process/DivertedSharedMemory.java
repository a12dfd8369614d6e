package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Seccomp.Call;
import org.deskfarm.engine.process.Seccomp.Match;

/**
 * Stands in for {@link OwnSharedMemory} where there are no namespaces. /dev/shm stays closed, and
 * the calls by which the C library keeps semaphores and shared memory there are carried out in a
 * folder of the worker's own. See journal/bugs/multiprocessing_fails_without_namespaces.md.
 */
final class DivertedSharedMemory {
  private static final Pattern ENTRY =
      Pattern.compile(OwnSharedMemory.FOLDER + "(/(?!\\.\\.?$)[^/]+)");
  private static final int LONGEST_PATH = "/dev/shm/".length() + 255;
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;

  private final SystemCalls table;

  /** A character for each byte, as in the paths of calls. */
  private final String folder;

  private DivertedSharedMemory(SystemCalls table, Path folder) {
    this.table = table;
    this.folder = new String(folder.toString().getBytes(UTF_8), ISO_8859_1);
  }

  /** For this thread and all that it starts from now on. Does nothing if /dev/shm is open. */
  static void divertIfClosed(Path folder) throws IOException {
    SystemCalls table = SystemCalls.ofThisProcessor().orElse(null);
    if (table != null && isClosed()) {
      var diverted = new DivertedSharedMemory(table, Files.createDirectories(folder));
      Seccomp.intercept(table, diverted.matches(), diverted::carryOut);
    }
  }

  /**
   * Only tells of an open in a closed /dev/shm. A signal can fail a call that waits for an answer,
   * and while interpreters repeat an open, they don't repeat an unlink.
   */
  static void watchIfClosed(Runnable wanted) throws IOException {
    SystemCalls table = SystemCalls.ofThisProcessor().orElse(null);
    if (table != null && isClosed()) {
      Seccomp.intercept(
          table,
          opens(table),
          call -> {
            if (entry(call, call.number() == table.openAt() ? 1 : 0).matches()) {
              wanted.run();
            }
          });
    }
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

  /** A filter can't read paths. By their flags it at least lets most opens pass at full speed. */
  private static List<Match> opens(SystemCalls table) {
    int flags = O_RDWR | table.noFollowFlag();
    return List.of(new Match(table.open(), 1, flags), new Match(table.openAt(), 2, flags));
  }

  private List<Match> matches() {
    Stream<Match> others =
        Stream.of(table.link(), table.linkAt(), table.unlink(), table.unlinkAt())
            .map(number -> new Match(number, 0, 0));
    return Stream.concat(opens(table).stream(), others).toList();
  }

  private static Matcher entry(Call call, int argument) {
    return ENTRY.matcher(call.text(argument, LONGEST_PATH));
  }

  private void carryOut(Call call) {
    int number = call.number();
    // In the newer calls a folder's descriptor comes before each path. A full path ignores it.
    int first = List.of(table.openAt(), table.linkAt(), table.unlinkAt()).contains(number) ? 1 : 0;
    try (Arena arena = Arena.ofConfined()) {
      long path = diverted(call, first, arena);
      if (path == 0) {
        return;
      }
      if (number == table.open() || number == table.openAt()) {
        open(call, path, (int) call.argument(first + 1), call.argument(first + 2));
      } else if (number == table.link() || number == table.linkAt()) {
        long newPath = diverted(call, 2 * first + 1, arena);
        if (newPath != 0) {
          call.answer(CheckedCall.LINK.call(path, newPath, 0));
        }
      } else {
        call.answer(CheckedCall.UNLINK.call(path, 0, 0));
      }
    }
  }

  private static void open(Call call, long path, int flags, long mode) {
    int file = CheckedCall.OPEN.call(path, flags | O_CLOEXEC, mode);
    if (file < 0) {
      call.answer(file);
    } else {
      call.answerWithFile(file, flags & O_CLOEXEC);
    }
  }

  /** The address of the path that takes an argument's place; 0 unless that lies in /dev/shm. */
  private long diverted(Call call, int argument, Arena arena) {
    Matcher entry = entry(call, argument);
    return entry.matches() ? arena.allocateFrom(folder + entry.group(1), ISO_8859_1).address() : 0;
  }
}
