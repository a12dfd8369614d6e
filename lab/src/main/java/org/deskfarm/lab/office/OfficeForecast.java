package org.deskfarm.lab.office;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What a run of the model found.
 *
 * @param violations chunks lost, and reads that were sent to a PC that lacked the object
 */
public record OfficeForecast(List<Day> days, long violations) {
  /**
   * From one noon to the next. The three amounts of traffic are bytes read from other PCs.
   *
   * @param jobHours the whole night, if the job was not on time
   * @param bottleneck what the job waited for longest
   * @param copies the most bytes on disk at any hour, over one compressed copy
   * @param historyCopies the same for the history alone, at the day's end
   * @param fullestDisk the share of the fullest disk that is in use at the day's end
   * @param morningBytes the part of the traffic from 08:00 on, when owners sit down
   * @param noon the one that ends the day
   * @param strandedGroups how many parity groups of real chunks may be expected to be out of reach,
   *     even at the night's best hour
   */
  public record Day(
      boolean onTime,
      double jobHours,
      Bottleneck bottleneck,
      double copies,
      double fullestDisk,
      long copyBytes,
      long parityBytes,
      long rebuildBytes,
      long morningBytes,
      Noon noon,
      double strandedGroups,
      double historyCopies) {
    public long backgroundBytes() {
      return copyBytes + parityBytes + rebuildBytes;
    }

    /** In an office that is so many times as large. */
    Day times(double scale) {
      return new Day(
          onTime,
          jobHours,
          bottleneck,
          copies,
          fullestDisk,
          (long) (scale * copyBytes),
          (long) (scale * parityBytes),
          (long) (scale * rebuildBytes),
          (long) (scale * morningBytes),
          new Noon(
              (int) Math.round(scale * noon.peers()),
              (int) Math.round(scale * noon.present()),
              noon.output(),
              noon.history()),
          scale * strandedGroups,
          historyCopies);
    }
  }

  public long nightsOnTime() {
    return days.stream().filter(Day::onTime).count();
  }

  /** How many of the nights that were on time may be expected to be so with every real chunk. */
  public double nightsInReach() {
    return days.stream()
        .filter(Day::onTime)
        .mapToDouble(day -> Math.exp(-day.strandedGroups))
        .sum();
  }

  /** By nearest rank. */
  public double jobHours(double percentile) {
    double[] hours = days.stream().mapToDouble(Day::jobHours).sorted().toArray();
    return hours[(int) Math.ceil(percentile / 100 * hours.length) - 1];
  }

  /** That of the slowest night. */
  public Bottleneck bottleneck() {
    return Collections.max(days, Comparator.comparingDouble(Day::jobHours)).bottleneck();
  }

  public double copies() {
    return days.stream().mapToDouble(Day::copies).max().orElseThrow();
  }

  /** The mean of all days, the first included, on which the history's parity is built. */
  public double perDay(ToDoubleFunction<Day> figure) {
    return days.stream().mapToDouble(figure).average().orElseThrow();
  }
}
