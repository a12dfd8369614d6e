package org.deskfarm.engine.process;

import java.io.File;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the JDK alone can do: orphans escape, and a script's memory isn't measured. */
final class OtherPlatform implements Platform {
  @Override
  public Optional<Launcher> confining(Enclosure enclosure) {
    return Optional.empty();
  }

  @Override
  public List<String> atLowPriority(List<String> command) {
    boolean windows = File.separatorChar == '\\';
    // Windows has no nice. A worker there has the priority that the peer was started with.
    return windows
        ? command
        : Stream.concat(Stream.of("nice", "-n", "10"), command.stream()).toList();
  }

  @Override
  public List<String> jvmFlags() {
    return List.of();
  }

  @Override
  public InputPipe pipeInto(ProcessBuilder reader) {
    return new InputPipe() {};
  }

  @Override
  public void adoptOrphans() {}

  @Override
  public void reap(ProcessHandle orphan) {}

  @Override
  public List<ProcessHandle> children(ProcessHandle parent) {
    return parent.children().toList();
  }

  @Override
  public boolean hasVariable(ProcessHandle descendant, String assignment) {
    return false;
  }

  @Override
  public boolean holdMoreThan(List<ProcessHandle> processes, long bytes) {
    return false;
  }
}
