package org.deskfarm.testing;

/** How bad a bug is, worst first. Each comment is a heading in docs/known-issues.md. */
public enum Rank {
  /** Confirmed data is lost. */
  LOST_DATA,
  /** One request or one PC takes the office down. */
  OUTAGE,
  /** A job commits a wrong answer. */
  WRONG_ANSWER,
  /** Input is misread in silence. */
  MISREAD_INPUT,
  /** A client is told something false. */
  FALSE_REPORT,
  /** Security holes. */
  SECURITY,
  /** Hangs and crashes. */
  HANG_OR_CRASH,
  /** Other broken promises. */
  BROKEN_PROMISE
}
