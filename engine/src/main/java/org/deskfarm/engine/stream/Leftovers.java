package org.deskfarm.engine.stream;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.engine.process.ProcessTree;

/**
 * The processes that a script left with a way to its output. It could not see how they end, so they
 * are judged here.
 *
 * <p>A filter stands between the script and its output, so its status counts as the script's own.
 * Of any other only a death by a signal counts, which is the PC's doing and not the program's.
 */
final class Leftovers {
  private static final long PAUSE_NANOS = 250_000;

  /** These answer "no" with status 1. */
  private static final Set<String> ANSWERING =
      Set.of("grep", "egrep", "fgrep", "zgrep", "rg", "diff", "cmp");

  private static final Set<String> SHELLS = Set.of("sh", "bash", "dash");

  private record Ending(String program, ScriptExit status) {
    boolean isAnswer() {
      return status.value() == 1 && ANSWERING.contains(program);
    }

    /** A subshell passes on such an answer, but also the status of an exception in Python or R. */
    boolean mayBeAnswer() {
      return status.value() == 1 && SHELLS.contains(program);
    }

    TaskException failure(String subject) throws InterruptedException {
      return status.failure(
          subject + " left a process writing its output, which",
          " That was %s. If it does no harm, have the script wait for it.".formatted(program));
    }
  }

  private final ProcessFamily family;
  private final StreamingSettings settings;
  private final Set<ProcessHandle> all = new LinkedHashSet<>();
  private final Set<ProcessHandle> filters = new HashSet<>();

  /** Those that outlasted the first look, as one that the script has just killed does not. */
  private final Set<ProcessHandle> lasting = new HashSet<>();

  /** Takes the first look, as the script ends. */
  Leftovers(ProcessFamily family, StreamingSettings settings) {
    this.family = family;
    this.settings = settings;
    family.orphanedWriters().forEach(this::note);
  }

  void lookAgain() {
    for (ProcessHandle writer : family.orphanedWriters()) {
      note(writer);
      lasting.add(writer);
    }
  }

  private void note(ProcessHandle writer) {
    all.add(writer);
    if (family.isFilter(writer)) {
      filters.add(writer);
    }
  }

  /**
   * Once the output has ended.
   *
   * @param patience for the processes to end after it
   * @param watch throws if the task is no longer wanted
   * @param doubts takes the endings that may be the script's doing or the PC's
   */
  void judge(String subject, Duration patience, Runnable watch, Consumer<String> doubts)
      throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    for (ProcessHandle each : all) {
      boolean filter = filters.contains(each);
      if (!filter && !lasting.contains(each)) {
        continue;
      }
      Ending ending = await(each, deadline);
      ScriptExit status = ending.status();
      if (ProcessTree.wasTerminated(status.value())) {
        // So a script stops a server that it started. But so, too, a PC leaves or frees memory.
        ProcessTree.allowForDeparture(status.value());
        watch.run();
        doubts.accept("a process that was writing the output was terminated");
      } else if ((filter || status.isSignal())
          && status.isFailure(settings)
          && !status.isBrokenPipe()
          && !ending.isAnswer()) {
        if (!ending.mayBeAnswer()) {
          throw ending.failure(subject);
        }
        doubts.accept("a filter of the output exited with status 1");
      }
    }
  }

  private static Ending await(ProcessHandle process, long deadline) {
    while (true) {
      String program = Platform.CURRENT.programName(process);
      OptionalInt ended = Platform.CURRENT.exitStatus(process);
      if (ended.isPresent() || !process.isAlive() || System.nanoTime() - deadline >= 0) {
        return new Ending(program, new ScriptExit(ended.orElse(0)));
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
