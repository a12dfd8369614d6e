package org.deskfarm.lab.sim.trial;

import org.deskfarm.format.wire.LogRecord;

/** The highest priority that the simulated user may give a job. */
final class Grants {
  private int highest;
  private int highestEver;

  void granted(int priority) {
    highest = priority;
    highestEver = Math.max(highestEver, priority);
  }

  boolean allow(LogRecord record, int priority) {
    return record.getAdmin() || priority <= highest;
  }

  boolean everAllowed(LogRecord record, int priority) {
    return record.getAdmin() || priority <= highestEver;
  }
}
