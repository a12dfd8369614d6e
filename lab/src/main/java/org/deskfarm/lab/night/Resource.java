package org.deskfarm.lab.night;

/** A PC's cores, a disk, or one direction of a link: something that {@link Flows} share. */
record Resource(FairShares shares, int number) {
  /** For each second. */
  double capacity() {
    return shares.capacity(number);
  }

  void setCapacity(double capacity) {
    shares.setCapacity(number, capacity);
  }

  /** While its PC is off or asleep, no flow that uses it moves. */
  void setDown(boolean down) {
    shares.down.set(number, down);
  }

  /** So far. */
  double carried() {
    return shares.carried[number];
  }

  /** For how long so far it had nothing to spare. */
  long fullMillis() {
    return shares.fullSteps[number] * Flows.STEP_MILLIS;
  }

  /** Whether it had nothing to spare in the last step. */
  boolean full() {
    return shares.full.get(number);
  }
}
