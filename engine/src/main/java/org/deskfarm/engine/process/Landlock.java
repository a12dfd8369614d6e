package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;
import static org.deskfarm.engine.process.CLibrary.CLOSE;
import static org.deskfarm.engine.process.CLibrary.OPEN;
import static org.deskfarm.engine.process.CLibrary.PRCTL;
import static org.deskfarm.engine.process.CLibrary.SYSCALL;
import static org.deskfarm.engine.process.CLibrary.call;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Starts processes that can't open what is in one folder, nor look into other processes' memory.
 * Linux's Landlock needs no root rights and no second account. It binds the thread that asks for it
 * and all that this starts, for good, so each process is started by a thread of its own.
 */
final class Landlock implements Launcher {
  // These numbers are the same on x86-64 and AArch64.
  private static final long CREATE_RULESET = 444;
  private static final long ADD_RULE = 445;
  private static final long RESTRICT_SELF = 446;
  private static final long ASK_VERSION = 1;
  private static final long RULE_PATH_BENEATH = 1;
  private static final long PR_SET_NO_NEW_PRIVS = 38;
  private static final long O_PATH_CLOEXEC = 0x200000 | 0x80000;

  private static final long EXECUTE = 1;
  private static final long WRITE_FILE = 1 << 1;
  private static final long READ_FILE = 1 << 2;
  private static final long READ_FOLDER = 1 << 3;
  private static final long TRUNCATE = 1 << 14;
  private static final long FILE_RIGHTS = EXECUTE | WRITE_FILE | READ_FILE | TRUNCATE;
  private static final long ALL_RIGHTS = (TRUNCATE << 1) - 1;

  /** Before this version, a file couldn't be moved between folders at all. */
  private static final int LEAST_VERSION = 2;

  private final Platform.Enclosure enclosure;
  private final long handled;

  private Landlock(Platform.Enclosure enclosure, long handled) {
    this.enclosure = enclosure;
    this.handled = handled;
  }

  static Optional<Launcher> ifAvailable(Platform.Enclosure enclosure) {
    int version = call(SYSCALL, CREATE_RULESET, 0, 0, ASK_VERSION);
    long handled = version == LEAST_VERSION ? ALL_RIGHTS & ~TRUNCATE : ALL_RIGHTS;
    return version < LEAST_VERSION
        ? Optional.empty()
        : Optional.of(new Landlock(enclosure, handled));
  }

  @Override
  public Process start(ProcessBuilder command) throws IOException {
    var start =
        new FutureTask<>(
            () -> {
              restrictThisThread();
              return command.start();
            });
    Thread.ofPlatform().name("landlock").start(start);
    boolean interrupted = false;
    try {
      // A process that nobody waits for would run on unowned.
      while (true) {
        try {
          return start.get();
        } catch (InterruptedException _) {
          interrupted = true;
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e.getCause());
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void restrictThisThread() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int rules =
          call(
              SYSCALL,
              CREATE_RULESET,
              arena.allocateFrom(JAVA_LONG, handled).address(),
              Long.BYTES);
      try {
        // Landlock can only allow, so one folder is closed by opening all that is beside its path.
        Path step = enclosure.closed().toRealPath();
        allow(arena, rules, requireNonNull(step.getRoot()), READ_FOLDER);
        for (Path parent = step.getParent();
            parent != null;
            step = parent, parent = step.getParent()) {
          for (File sibling :
              Objects.requireNonNullElse(parent.toFile().listFiles(), new File[0])) {
            if (!sibling.toPath().equals(step) && !Files.isSymbolicLink(sibling.toPath())) {
              allow(arena, rules, sibling.toPath(), ALL_RIGHTS);
            }
          }
        }
        allow(arena, rules, enclosure.readable(), READ_FILE);
        for (Path folder : enclosure.writable()) {
          allow(arena, rules, Files.createDirectories(folder), ALL_RIGHTS);
        }
        if (call(PRCTL, PR_SET_NO_NEW_PRIVS, 1) < 0 || call(SYSCALL, RESTRICT_SELF, rules) < 0) {
          throw new IOException("the kernel refused to confine it");
        }
      } finally {
        call(CLOSE, rules);
      }
    }
  }

  /** What can't be opened here is simply not allowed. */
  private void allow(Arena arena, int rules, Path path, long rights) {
    int file = call(OPEN, arena.allocateFrom(path.toString()).address(), O_PATH_CLOEXEC);
    if (file >= 0) {
      long allowed = rights & handled & (Files.isDirectory(path) ? ALL_RIGHTS : FILE_RIGHTS);
      MemorySegment rule = arena.allocate(Long.BYTES + Integer.BYTES, Long.BYTES);
      rule.set(JAVA_LONG, 0, allowed);
      rule.set(JAVA_INT, Long.BYTES, file);
      call(SYSCALL, ADD_RULE, rules, RULE_PATH_BENEATH, rule.address());
      call(CLOSE, file);
    }
  }
}
