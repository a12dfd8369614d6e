package org.deskfarm.engine.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A script and all that it starts, even what it puts in the background and abandons. It has a
 * session of its own. A process may leave that, drop a variable or close a pipe, so a member is
 * known by any one of the three.
 */
public final class ProcessFamily implements Closeable {
  private static final String VARIABLE = "DESKFARM_SCRIPT";
  private static final AtomicLong STARTED = new AtomicLong();

  static {
    Platform.CURRENT.adoptOrphans();
  }

  private final Process head;
  private final String mark;
  private final Optional<String> input;
  private final OutputPipe output;
  private final OutputPipe errors;

  public ProcessFamily(ProcessBuilder builder) throws IOException {
    String number = Long.toString(STARTED.incrementAndGet());
    builder.environment().put(VARIABLE, number);
    mark = VARIABLE + "=" + number;
    output = Platform.CURRENT.pipeFrom(builder::redirectOutput);
    errors = Platform.CURRENT.pipeFrom(builder::redirectError);
    try {
      head = builder.command(Platform.CURRENT.inOwnSession(builder.command())).start();
    } catch (IOException | RuntimeException e) {
      closePipes();
      throw e;
    }
    Platform.CURRENT.endWithThisProcess(head.pid(), true);
    input = Platform.CURRENT.inputPipe(head.toHandle());
  }

  /** What the members write to their standard output. */
  public InputStream output() {
    return output.readingEnd(head.getInputStream());
  }

  public InputStream errors() {
    return errors.readingEnd(head.getErrorStream());
  }

  /** Closes those two, once the members have ended. */
  @Override
  public void close() throws IOException {
    Platform.CURRENT.endWithThisProcess(head.pid(), false);
    closePipes();
  }

  private void closePipes() throws IOException {
    try (errors) {
      output.close();
    }
  }

  public Process head() {
    return head;
  }

  /** The members that have outlived their parents, and hold the standard output. */
  public List<ProcessHandle> orphanedWriters() {
    return Platform.CURRENT.children(ProcessHandle.current()).stream()
        .filter(child -> child.pid() != head.pid() && output.isHeldBy(child))
        .toList();
  }

  /** Whether it reads what another member writes, as in {@code exec > >(sort)}. */
  public boolean isFilter(ProcessHandle member) {
    Optional<String> its = Platform.CURRENT.inputPipe(member);
    return its.isPresent() && !its.equals(input);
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
      if (isMember(child)) {
        members.add(child);
        members.addAll(ProcessTree.descendants(child));
      }
    }
    return members;
  }

  private boolean isMember(ProcessHandle child) {
    return child.pid() == head.pid()
        || Platform.CURRENT.isInSession(child, head.pid())
        || Platform.CURRENT.hasVariable(child, mark)
        || output.isHeldBy(child)
        || errors.isHeldBy(child);
  }
}
