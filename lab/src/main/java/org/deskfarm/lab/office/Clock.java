package org.deskfarm.lab.office;

/** Spans and times of day, in milliseconds. The model starts at midnight. */
final class Clock {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;
  static final long MORNING = 8 * HOUR;
  static final long NOON = 12 * HOUR;
  static final long JOB_START = 18 * HOUR;

  /** From the job's start until 07:00. */
  static final long NIGHT = 13 * HOUR;

  private Clock() {}
}
