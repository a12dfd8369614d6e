package org.deskfarm.core.store.leader;

/** Whether one more job fits in the memory of every seat. */
public interface JobMemoryLimit {
  /**
   * Refuses unless the job can wait now, and run once the others have ended.
   *
   * @param workBytes what it adds once it has begun
   */
  void checkJob(long waitingBytes, long workBytes);

  /** Whether {@link #checkJob} would pass. */
  boolean holdsJob(long waitingBytes, long workBytes);
}
