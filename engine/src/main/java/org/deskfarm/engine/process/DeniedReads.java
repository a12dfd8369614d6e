package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.Seccomp.Match;

/**
 * Notices that {@link Hermetic} code was denied an outside file, even if it carries on without. The
 * tracer leaves the file's name in a folder, where the worker finds it.
 */
final class DeniedReads implements Platform.Denials {
  static final List<Match> CALLS = List.of(Match.all(Tracee.OPEN), Match.all(Tracee.OPEN_AT));

  /** Libraries look for the system's state, and for their own settings and caches, unasked. */
  private static final Pattern NO_TABLE = Pattern.compile("^/(var/(lib|cache|db)|run)/|/\\.[^./]");

  private static final int AT_FDCWD = -100;
  private static final int ACCESS_MODE = 3;
  private static final int O_WRONLY = 1;
  private static final int EACCES = 13;
  private static final int PATH_MAX = 4096;

  private final Path note;

  DeniedReads(Path folder) {
    note = folder.resolve("denied");
  }

  @Override
  public Optional<String> any() throws IOException {
    return Files.exists(note) ? Optional.of(Files.readString(note)) : Optional.empty();
  }

  /** In the tracer, with the registers of a call that has just ended. */
  void note(Tracee tracee, long[] registers) {
    long number = registers[Tracee.NUMBER];
    int first = number == Tracee.OPEN_AT ? 1 : 0;
    if (registers[Tracee.RESULT] != -EACCES
        || (number != Tracee.OPEN && number != Tracee.OPEN_AT)
        || (registers[Tracee.ARGUMENTS.get(first + 1)] & ACCESS_MODE) == O_WRONLY) {
      return;
    }
    int folder = first == 0 ? AT_FDCWD : (int) registers[Tracee.ARGUMENTS.getFirst()];
    String name = tracee.text(registers[Tracee.ARGUMENTS.get(first)], PATH_MAX);
    Path file =
        Path.of("/proc/" + tracee.thread(), folder == AT_FDCWD ? "cwd" : "fd/" + folder)
            .resolve(new String(name.getBytes(ISO_8859_1), UTF_8));
    try {
      if (plainRunCanRead(file) && !NO_TABLE.matcher(file.toRealPath().toString()).find()) {
        Files.writeString(note, file.toRealPath().toString());
      }
    } catch (IOException goneOrFull) {
      // The check is then only as good as it is with no tracer.
    }
  }

  /** Only an open asks Landlock. */
  private static boolean plainRunCanRead(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (var _ = Files.newByteChannel(file)) {
      return true;
    } catch (IOException deniedThereToo) {
      return false;
    }
  }
}
