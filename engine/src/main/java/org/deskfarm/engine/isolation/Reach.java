package org.deskfarm.engine.isolation;

/**
 * The widest state that some code can change or depend on. A task shares with other tasks only what
 * lies beyond its code's reach, so it can't tell that it is not in a new process.
 */
public enum Reach {
  /** The objects that the task made. Tasks share a worker and the job's compiled classes. */
  INSTANCE,

  /** Static fields. Tasks share a worker, and each has classes that are as good as new. */
  CLASSES,

  /**
   * What can be checked or cleared after a task: files, threads, and reflection that calls no
   * method. A task has its worker to itself, and may leave it to the next.
   */
  WORKER,

  /** Anything else, such as native code or the JDK's registries. The worker ends with the task. */
  PROCESS;

  public boolean exceeds(Reach other) {
    return compareTo(other) > 0;
  }

  Reach or(Reach other) {
    return exceeds(other) ? this : other;
  }
}
