package org.deskfarm.engine.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Little but what the JDK can do: orphans aren't found, and only Windows measures memory. */
final class OtherPlatform implements Platform {
  /** macOS has no setsid, but comes with Perl. */
  private static final List<String> IN_OWN_GROUP =
      List.of("/usr/bin/perl", "-e", "setpgrp; exec {$ARGV[0]} @ARGV; exit 127", "--");

  @Override
  public Optional<Launcher> confining(Enclosure enclosure) {
    return Optional.empty();
  }

  @Override
  public boolean canBeHermetic() {
    return false;
  }

  @Override
  public Denials makeThreadHermetic(List<Path> readable, Path scratch) {
    return Optional::empty;
  }

  @Override
  public void provideSharedMemory(Path folder) {}

  @Override
  public void freeSharedMemory() {}

  /** None is found once its task has ended, and on Windows a console's host would be. */
  @Override
  public List<ProcessHandle> taskProcesses() {
    return List.of();
  }

  @Override
  public void hideMemory() {}

  @Override
  public boolean runsAsLocalSystem() {
    return WINDOWS && WindowsAccount.isLocalSystem();
  }

  @Override
  public List<String> atLowPriority(List<String> command) {
    // Windows has no nice. A worker there has the priority that the peer was started with.
    return WINDOWS
        ? command
        : Stream.concat(Stream.of("nice", "-n", "10"), command.stream()).toList();
  }

  @Override
  public void uncache(Path file) {}

  @Override
  public void prefetch(Path file, long position, long length) {}

  @Override
  public List<String> jvmFlags() {
    // Without it, Java on Windows passes on a script's arguments with their quotes unescaped.
    return List.of("-Djdk.lang.Process.allowAmbiguousCommands=false");
  }

  @Override
  public List<String> threadPriorityFlags() {
    return List.of();
  }

  @Override
  public InputPipe pipeInto(ProcessBuilder reader) throws IOException {
    return WINDOWS ? new WindowsPipe(reader) : new UnixPipe(reader);
  }

  @Override
  public OutputPipe pipeFrom(Consumer<File> redirection) {
    return new OutputPipe() {};
  }

  @Override
  public List<String> inOwnSession(List<String> command) {
    return WINDOWS || !Files.isExecutable(Path.of(IN_OWN_GROUP.getFirst()))
        ? command
        : Stream.concat(IN_OWN_GROUP.stream(), command.stream()).toList();
  }

  @Override
  public boolean isInSession(ProcessHandle descendant, long leader) {
    return false;
  }

  @Override
  public void leaveProcessGroup() {
    if (!WINDOWS) {
      CLibrary.call(CLibrary.SETPGID, 0, 0);
    }
  }

  @Override
  public void adoptOrphans() {
    if (WINDOWS) {
      WindowsJob.enter();
    }
  }

  @Override
  public void endWithThisProcess(long leader, boolean wanted) {}

  @Override
  public Alias shortName(Path folder) {
    return new Alias(folder, () -> {});
  }

  @Override
  public Optional<Alias> hold(Path folder) {
    return Optional.of(folder).filter(Folders::isRealFolder).map(this::shortName);
  }

  @Override
  public void reap(ProcessHandle orphan) {}

  @Override
  public OptionalInt exitStatus(ProcessHandle orphan) {
    return OptionalInt.empty();
  }

  @Override
  public Optional<String> pipeAt(ProcessHandle process, int descriptor) {
    return Optional.empty();
  }

  @Override
  public String programName(ProcessHandle process) {
    return "";
  }

  @Override
  public long outOfMemoryKills() {
    return 0;
  }

  @Override
  public BooleanSupplier watchForFreeze() {
    return () -> false;
  }

  @Override
  public boolean stop(ProcessHandle process) {
    return false;
  }

  @Override
  public boolean isStopped(ProcessHandle process) {
    return false;
  }

  @Override
  public OptionalLong endedChildren() {
    return OptionalLong.empty();
  }

  @Override
  public List<ProcessHandle> children(ProcessHandle parent) {
    return parent.children().toList();
  }

  @Override
  public ThreadStates otherThreads(List<ProcessHandle> descendants, int enough) {
    return new ThreadStates(enough, 0);
  }

  @Override
  public long cpuMicros(List<ProcessHandle> descendants) {
    return Stream.concat(descendants.stream(), Stream.of(ProcessHandle.current()))
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(TimeUnit.MICROSECONDS::convert)
        .sum();
  }

  @Override
  public boolean hasVariable(ProcessHandle descendant, String assignment) {
    return false;
  }

  @Override
  public MemoryMeter meter(
      Supplier<List<ProcessHandle>> processes, List<Path> folders, boolean withAllShared) {
    return bytes ->
        WINDOWS && processes.get().stream().mapToLong(WindowsMemory::residentBytes).sum() > bytes;
  }
}
