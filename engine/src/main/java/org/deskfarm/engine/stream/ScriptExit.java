package org.deskfarm.engine.stream;

import java.util.Set;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** How a script, or a process of its own, ended, as a shell would put it. */
public record ScriptExit(int value) {
  /** "Can't execute" and "not found" from a shell, the same from cmd.exe, and "DLL not found". */
  private static final Set<Integer> NOT_FOUND = Set.of(126, 127, 9009, 0xC0000135);

  private static final int KILLED_BY_SIGNAL = 128;
  private static final int SIGPIPE = 13;

  /** A job may excuse what its script says, but not a script that was killed or could not run. */
  boolean isFailure(StreamingSettings settings) {
    return settings.badExitFails
        ? value != 0
        : NOT_FOUND.contains(value)
            || ProcessTree.wasTerminated(value)
            || (isSignal() && !isBrokenPipe());
  }

  boolean isSignal() {
    return value > KILLED_BY_SIGNAL && value < KILLED_BY_SIGNAL + 32;
  }

  /** What a shell makes of {@code sort | head}, under pipefail. */
  boolean isBrokenPipe() {
    return value == KILLED_BY_SIGNAL + SIGPIPE;
  }

  public TaskException failure(String subject, String advice) throws InterruptedException {
    ProcessTree.allowForDeparture(value);
    String message = subject + " exited with status " + value;
    if (NOT_FOUND.contains(value)) {
      return new TaskException(
          Blame.HOST,
          message + ": a program that it calls is missing here, or can't be run." + advice);
    }
    return new TaskException(
        Blame.PROGRAM,
        message + (isSignal() ? " (signal " + (value - KILLED_BY_SIGNAL) + ")." : ".") + advice);
  }
}
