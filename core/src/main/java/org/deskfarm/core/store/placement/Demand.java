package org.deskfarm.core.store.placement;

/** How likely an object is to be read before its absent holders return, most likely first. */
public enum Demand {
  /** A running job has written it, and can't commit without it. */
  PART,

  /** A running job reads it. */
  RUNNING_JOB,
  /** Job code, the newest outputs, and what clients have read lately. */
  RESULT,
  /** The newest puts. */
  RECENT_PUT,
  STORED,
  /** Only the trash keeps it. */
  TRASH;

  public boolean ofRunningJob() {
    return this == PART || this == RUNNING_JOB;
  }

  /** Whether repair keeps it readable when most PCs go, as they do on a working morning. */
  public boolean byDay() {
    return this == RESULT || this == RECENT_PUT;
  }
}
