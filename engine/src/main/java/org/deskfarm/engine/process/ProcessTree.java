package org.deskfarm.engine.process;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A process together with everything that it started. */
public final class ProcessTree {
  /** The status after SIGTERM, and those with which Windows ends processes as it shuts down. */
  private static final Set<Integer> TERMINATED =
      Set.of(128 + 15, 0xC000013A, 0xC000026B, 0x40010004);

  private static final long DEPARTURE_MILLIS = 3000;

  private ProcessTree() {}

  /** Parents come before their children. This process's tracer, which ends with it, is left out. */
  public static List<ProcessHandle> descendants(ProcessHandle root) {
    List<ProcessHandle> found = new ArrayList<>(Platform.CURRENT.children(root));
    found.removeIf(TracingProcess::is);
    for (int next = 0; next < found.size(); next++) {
      found.addAll(Platform.CURRENT.children(found.get(next)));
    }
    return found;
  }

  /**
   * Each process is stopped before its children are killed, and dies after them. So it starts no
   * more, and a worker still adopts any that were on their way.
   */
  public static void kill(ProcessHandle root) {
    // An ended process's id may be another's by now, whose children must be left alone.
    if (!root.isAlive()) {
      return;
    }
    Set<ProcessHandle> killed = new HashSet<>();
    if (Platform.CURRENT.stop(root)) {
      try {
        killChildren(root, killed);
      } finally {
        root.destroyForcibly();
      }
      killChildren(root, killed);
    } else {
      List<ProcessHandle> descendants = descendants(root);
      root.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static void killChildren(ProcessHandle parent, Set<ProcessHandle> killed) {
    List<ProcessHandle> more;
    do {
      more = Platform.CURRENT.children(parent).stream().filter(killed::add).toList();
      more.forEach(ProcessTree::kill);
    } while (!more.isEmpty());
  }

  /** Kills all that this process started. Several rounds, as they may be starting more. */
  public static void killDescendants() {
    for (int round = 0; round < 3; round++) {
      descendants(ProcessHandle.current()).forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** The same for {@link Platform#taskProcesses}, in a process that lives on. */
  public static void killTaskProcesses() {
    List<ProcessHandle> killed;
    do {
      killed =
          Platform.CURRENT.taskProcesses().stream().filter(ProcessHandle::destroyForcibly).toList();
      killed.forEach(Platform.CURRENT::reap);
    } while (!killed.isEmpty());
  }

  /** Whether a process that ended so was told to by the system. */
  public static boolean wasTerminated(int exitStatus) {
    return TERMINATED.contains(exitStatus);
  }

  /**
   * A leaving PC sends SIGTERM to the peer and its tasks at once, and that is no failure of theirs.
   * So before a terminated process is blamed, the peer gets time to go, or to cancel the task.
   */
  public static void allowForDeparture(int exitStatus) throws InterruptedException {
    if (wasTerminated(exitStatus)) {
      Thread.sleep(DEPARTURE_MILLIS);
    }
  }
}
