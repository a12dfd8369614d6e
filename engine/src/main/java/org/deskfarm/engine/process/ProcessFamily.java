package org.deskfarm.engine.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A script and all that it starts, even what it puts in the background and abandons. It has a
 * session of its own. A process may leave that, drop a variable or close a pipe, so a member is
 * known by any one of the three, or by having been one.
 */
public final class ProcessFamily implements Closeable {
  private static final String VARIABLE = "DESKFARM_SCRIPT";
  private static final AtomicLong STARTED = new AtomicLong();
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_OUTPUT = 1;

  static {
    Platform.CURRENT.adoptOrphans();
  }

  private final Process head;
  private final String mark;
  private final Optional<String> input;
  private final OutputPipe output;
  private final OutputPipe errors;
  private final MemoryMeter memory;
  private List<ProcessHandle> lastMembers = List.of();

  /** The folders are the script's own, and count as its memory if they lie in memory. */
  public ProcessFamily(ProcessBuilder builder, Path... folders) throws IOException {
    String number = Long.toString(STARTED.incrementAndGet());
    builder.environment().put(VARIABLE, number);
    mark = VARIABLE + "=" + number;
    memory = Platform.CURRENT.meter(this::headAndMembers, List.of(folders), false);
    output = Platform.CURRENT.pipeFrom(builder::redirectOutput);
    errors = Platform.CURRENT.pipeFrom(builder::redirectError);
    try {
      head = builder.command(Platform.CURRENT.inOwnSession(builder.command())).start();
    } catch (IOException | RuntimeException e) {
      closePipes();
      throw e;
    }
    Platform.CURRENT.endWithThisProcess(head.pid(), true);
    input = Platform.CURRENT.pipeAt(head.toHandle(), STANDARD_INPUT);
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

  /**
   * The members that have outlived their parents, and hold the standard output or feed a filter
   * that is among these.
   */
  public List<ProcessHandle> orphanedWriters() {
    List<ProcessHandle> orphans =
        new ArrayList<>(Platform.CURRENT.children(ProcessHandle.current()));
    orphans.removeIf(child -> child.pid() == head.pid());
    List<ProcessHandle> writers =
        new ArrayList<>(orphans.stream().filter(output::isHeldBy).toList());
    for (int next = 0; next < writers.size(); next++) {
      orphans.removeAll(writers);
      Optional<String> fed = filtered(writers.get(next));
      if (fed.isPresent()) {
        orphans.stream()
            .filter(orphan -> Platform.CURRENT.pipeAt(orphan, STANDARD_OUTPUT).equals(fed))
            .forEach(writers::add);
      }
    }
    return writers;
  }

  /** Whether it reads what another member writes, as in {@code exec > >(sort)}. */
  public boolean isFilter(ProcessHandle member) {
    return filtered(member).isPresent();
  }

  private Optional<String> filtered(ProcessHandle member) {
    Optional<String> its = Platform.CURRENT.pipeAt(member, STANDARD_INPUT);
    return its.equals(input) ? Optional.empty() : its;
  }

  public boolean holdsMoreThan(long bytes) {
    return memory.exceeds(bytes);
  }

  /** Even a head that has ended, since what it made may last. */
  private List<ProcessHandle> headAndMembers() {
    return Stream.concat(Stream.of(head.toHandle()), members().stream()).distinct().toList();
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

  public void killAllButHead() {
    List<ProcessHandle> killed;
    do {
      killed =
          members().stream()
              .filter(member -> member.pid() != head.pid() && member.destroyForcibly())
              .toList();
      killed.forEach(Platform.CURRENT::reap);
    } while (killed.stream().anyMatch(member -> !member.isAlive()));
  }

  /** Parents come before their children. */
  List<ProcessHandle> members() {
    List<ProcessHandle> members = new ArrayList<>();
    for (ProcessHandle child : Platform.CURRENT.children(ProcessHandle.current())) {
      if (isMember(child)) {
        members.add(child);
        members.addAll(ProcessTree.descendants(child));
      }
    }
    lastMembers = members;
    return members;
  }

  private boolean isMember(ProcessHandle child) {
    return child.pid() == head.pid()
        || lastMembers.contains(child)
        || Platform.CURRENT.isInSession(child, head.pid())
        || Platform.CURRENT.hasVariable(child, mark)
        || output.isHeldBy(child)
        || errors.isHeldBy(child);
  }
}
