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

  /** Clears away an adopted child that has been killed. */
  void reap(ProcessHandle orphan);

  List<ProcessHandle> children(ProcessHandle parent);

  /** The memory that only this process holds, or 0 if that can't be told. */
  long privateBytes(ProcessHandle process);
}
