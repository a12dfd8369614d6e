package org.deskfarm.lab.night;

/** A PC's cores, a disk, or one direction of a link: something that {@link Flows} share. */
final class Resource {
  /** For each second. */
  double capacity;

  /** Its PC is off or asleep, so no flow that uses it moves. */
  boolean down;

  /** Totals so far: what it has carried, and for how long it had nothing to spare. */
  double carried;

  long fullMillis;

  /** Whether it had nothing to spare in the last step. */
  boolean full;

  // The state of the search for fair shares. The level is the most that one flow may use.
  double level;
  double load;
  double largestUse;
  int users;

  Resource(double capacity) {
    this.capacity = capacity;
    level = capacity;
  }
}
