package org.deskfarm.lab.night;

import java.util.Map;

/**
 * Where the time of a night's maps, or of its reduces, went. Times are seconds from the submit.
 *
 * @param half when half of the PCs that stayed had finished their tasks; {@code most} is for 90%
 * @param shares from the phase before until {@code most}, each from 0 to 1
 */
public record Phase(
    String name, double half, double most, double last, Map<Share, Double> shares, Tail tail) {
  /** The first five make up the time of the slots that were present. */
  public enum Share {
    COMPUTING("slots computing"),
    SLOWED("in a task, waiting for the disk or a core"),
    INPUT("waiting for input"),
    STORING("storing output"),
    IDLE("with no task"),
    CORES("cores busy"),
    DISKS("disks busy"),
    PORTS("ports sending"),
    LEADER("the leader's thread busy");

    public final String words;

    Share(String words) {
      this.words = words;
    }
  }

  /**
   * The last 1% of the tasks.
   *
   * @param began when the middle one did
   * @param longestStep the step on which {@code count} of them, the most, spent longest
   */
  public record Tail(int tasks, double began, String longestStep, int count) {}
}
