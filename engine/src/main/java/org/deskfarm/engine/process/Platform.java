package org.deskfarm.engine.process;

import java.util.List;

/** What running other people's programs needs from the operating system. */
public interface Platform {
  Platform CURRENT =
      System.getProperty("os.name").equals("Linux") ? new LinuxPlatform() : new OtherPlatform();

  /** A command that runs the given one, and whatever it starts, below the owner's programs. */
  List<String> atLowPriority(List<String> command);

  /** Flags that make a worker's JVM faster here. */
  List<String> jvmFlags();

  /** From now on, a descendant whose parent ends becomes a child of this process. */
  void adoptOrphans();

  /** Waits for a killed process to end and clears it away, if it is an adopted child. */
  void reap(ProcessHandle orphan);

  List<ProcessHandle> children(ProcessHandle parent);

  /** Whether a descendant was started with this NAME=value; false if that can't be told. */
  boolean hasVariable(ProcessHandle descendant, String assignment);

  /** Whether the processes together hold more memory than this; false if that can't be told. */
  boolean holdMoreThan(List<ProcessHandle> processes, long bytes);
}
