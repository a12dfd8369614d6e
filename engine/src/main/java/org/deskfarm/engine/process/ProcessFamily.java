package org.deskfarm.engine.process;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A script and all that it starts, even what it puts in the background and abandons. Scripts stay
 * in the peer's process group, so a family is known by a variable that its members inherit.
 */
public final class ProcessFamily {
  private static final String VARIABLE = "DESKFARM_SCRIPT";
  private static final AtomicLong STARTED = new AtomicLong();

  static {
    Platform.CURRENT.adoptOrphans();
  }

  private final Process head;
  private final String mark;

  public ProcessFamily(ProcessBuilder builder) throws IOException {
    String number = Long.toString(STARTED.incrementAndGet());
    builder.environment().put(VARIABLE, number);
    mark = VARIABLE + "=" + number;
    head = builder.start();
  }

  public Process head() {
    return head;
  }

  public boolean holdsMoreThan(long bytes) {
    return Platform.CURRENT.holdMoreThan(members(), bytes);
  }

  /** Of the members that are alive. */
  public Duration processorTime() {
    return members().stream()
        .flatMap(member -> member.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Leaves the pipes open, so that last words can still be read. */
  public void kill() {
    // A member may start another while they are being listed.
    for (List<ProcessHandle> members = members(); !members.isEmpty(); members = members()) {
      if (members.stream().filter(ProcessHandle::destroyForcibly).toList().isEmpty()) {
        return;
      }
      head.toHandle().onExit().join();
      members.stream().filter(member -> member.pid() != head.pid()).forEach(Platform.CURRENT::reap);
    }
  }

  /** Parents come before their children. */
  private List<ProcessHandle> members() {
    List<ProcessHandle> members = new ArrayList<>();
    for (ProcessHandle child : Platform.CURRENT.children(ProcessHandle.current())) {
      if (child.pid() == head.pid() || Platform.CURRENT.hasVariable(child, mark)) {
        members.add(child);
        members.addAll(ProcessTree.descendants(child));
      }
    }
    return members;
  }
}
