package org.deskfarm.lab.sim.trial;

/** The clients that are at work while faults strike. */
interface Users {
  /** They start nothing more. */
  void stop();

  boolean finished();

  /** Once they have finished, and all is mended. */
  default void afterFaults() {}
}
