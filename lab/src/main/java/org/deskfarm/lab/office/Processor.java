package org.deskfarm.lab.office;

/**
 * What each PC computes with.
 *
 * @param cores what it gives to jobs; less than one where peers share a machine
 * @param speed of one core, where 1 is the core that {@link Prices} are stated for
 * @param networkSecondsPerGigabyte CPU time that a tunnel or the like adds, at both ends together
 */
public record Processor(double cores, double speed, double networkSecondsPerGigabyte) {
  public int slots() {
    return (int) Math.ceil(cores);
  }
}
