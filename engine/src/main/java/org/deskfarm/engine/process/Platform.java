package org.deskfarm.engine.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** What running other people's programs needs from the operating system. */
public interface Platform {
  boolean WINDOWS = File.separatorChar == '\\';
  boolean LINUX = System.getProperty("os.name").equals("Linux");

  Platform CURRENT = LINUX ? new LinuxPlatform() : new OtherPlatform();

  /**
   * Whether this is a pipe, socket or device. On Windows the JDK calls every reparse point "other",
   * and deduplicated and cloud files are those.
   */
  static boolean isSpecialFile(BasicFileAttributes attributes) {
    return attributes.isOther() && !WINDOWS;
  }

  /** A command that runs the given one, and whatever it starts, below the owner's programs. */
  List<String> atLowPriority(List<String> command);

  /** A folder that is closed to a process, but for some parts. It may change no other folder. */
  record Enclosure(Path closed, List<Path> readable, List<Path> writable) {}

  /** Empty if this system can't keep a process out of a folder of its own account. */
  Optional<Launcher> confining(Enclosure enclosure);

  boolean canBeHermetic();

  /**
   * For good, this thread and all that it starts read files only in these places, and make no TCP
   * connection. Does nothing on a system that can't see to that.
   */
  Denials makeThreadHermetic(List<Path> readable, Path scratch) throws IOException;

  /** The outside files that a hermetic thread, or what it started, has tried to read. */
  interface Denials {
    /** Empty if there are none, or if that can't be told. */
    Optional<String> any() throws IOException;

    /** Code that carried on without a table may have needed it only for other records. */
    default void requireNone() throws IOException {
      Optional<String> file = any();
      if (file.isPresent()) {
        throw new TaskException(Blame.PROGRAM, "it tried to read " + file.get());
      }
    }
  }

  /**
   * If confinement has closed the system's place for semaphores and shared memory, this thread and
   * all that it starts from now on keep theirs in the given folder. Call it once.
   */
  void provideSharedMemory(Path folder) throws IOException;

  /** Frees the shared memory that tasks have left. None may be running. */
  void freeSharedMemory();

  /** All that tasks have started, abandoned or not; empty if that can't be told. */
  List<ProcessHandle> taskProcesses();

  /** Closes the memory of this process to others of its account, and keeps it out of core dumps. */
  void hideMemory();

  /** Whether this is Windows's LocalSystem, which a service gets when its account is left out. */
  boolean runsAsLocalSystem();

  /**
   * A hint that the file won't be read again soon, so that the system needn't keep it in memory.
   */
  void uncache(Path file);

  /** A hint that these bytes will be read soon. It doesn't wait for them. */
  void prefetch(Path file, long position, long length);

  /** Flags that make a worker's JVM faster here. */
  List<String> jvmFlags();

  /**
   * For a JVM that runs {@link #atLowPriority}: flags that make its threads of the least priority
   * give way to its compilers.
   */
  List<String> threadPriorityFlags();

  /** The standard input of a process that is about to be started. */
  InputPipe pipeInto(ProcessBuilder reader) throws IOException;

  /** An output of a process that is about to be started, which is redirected if need be. */
  OutputPipe pipeFrom(Consumer<File> redirection) throws IOException;

  /**
   * A command that becomes the given one, in a new session or group: a signal to that stays there.
   */
  List<String> inOwnSession(List<String> command);

  /** Whether a descendant is in the session that another began; false if that can't be told. */
  boolean isInSession(ProcessHandle descendant, long leader);

  /**
   * From now on, what this process and its children send to their group spares its parent. On Linux
   * the group ends with it.
   */
  void leaveProcessGroup();

  /**
   * From now on, a descendant whose parent ends becomes a child of this process. On Windows it only
   * ends when this process does.
   */
  void adoptOrphans();

  /** Whether the session or group that this leader began is killed once this process has ended. */
  void endWithThisProcess(long leader, boolean wanted);

  /**
   * A name under which programs have room for a socket's, whose path may have only 107 bytes. It
   * lasts no longer than this thread.
   */
  Alias shortName(Path folder);

  /**
   * A name that leads to this very folder, whatever takes its place meanwhile. Empty if there is a
   * link in its place, or no folder. Only Linux has such names, and only there are jobs confined.
   */
  Optional<Alias> hold(Path folder);

  /** Waits for a killed process to end and clears it away, if it is an adopted child. */
  void reap(ProcessHandle orphan);

  /**
   * Clears away an adopted child that has ended, and gives its status as a shell would. Empty if it
   * still runs, or if that can't be told.
   */
  OptionalInt exitStatus(ProcessHandle orphan);

  /** What tells the pipe at one of a process's descriptors from others; empty if none is known. */
  Optional<String> pipeAt(ProcessHandle process, int descriptor);

  /** The name of the program that a process runs, until it is cleared away; empty if not known. */
  String programName(ProcessHandle process);

  /** Rises when the system kills a process that may be a task's, for lack of memory. */
  long outOfMemoryKills();

  /**
   * Starts a watch, which ends when it is asked whether this process has been frozen in a way that
   * cuts programs' writes short. Ask it once.
   */
  BooleanSupplier watchForFreeze();

  /** Keeps a process from starting more. False if this system can't. */
  boolean stop(ProcessHandle process);

  /** Whether a signal has stopped it; false if that can't be told. */
  boolean isStopped(ProcessHandle process);

  /** Rises whenever a child of this process is cleared away; empty if that can't be told. */
  OptionalLong endedChildren();

  List<ProcessHandle> children(ProcessHandle parent);

  /**
   * Of the threads of this process and of these, but for the caller. Counting ends once {@code
   * enough} are running, and that many are if it can't be told.
   */
  ThreadStates otherThreads(List<ProcessHandle> descendants, int enough);

  /**
   * The CPU time of this process and of these; where that is known, with their ended children's.
   */
  long cpuMicros(List<ProcessHandle> descendants);

  /** Whether a descendant was started with this NAME=value; false if that can't be told. */
  boolean hasVariable(ProcessHandle descendant, String assignment);

  /**
   * For processes that have yet to start.
   *
   * @param folders theirs, which count if they are in memory
   * @param withAllShared also counts all that {@link #freeSharedMemory} would free
   */
  MemoryMeter meter(
      Supplier<List<ProcessHandle>> processes, List<Path> folders, boolean withAllShared);
}
