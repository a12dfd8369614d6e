package org.deskfarm.lab.night;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobStatus;

/** Says how a night is going, and how busy the office has been since it last said so. */
final class Gauges {
  private final Site site;
  private final Map<Resource, Double> carried = new HashMap<>();
  private long readAt;

  Gauges(Site site) {
    this.site = site;
    Stream.concat(
            Stream.concat(site.trunk.stream(), site.uplinks.stream()),
            site.pcs.stream().flatMap(pc -> Stream.of(pc.cores, pc.drive)))
        .forEach(resource -> carried.put(resource, resource.carried));
  }

  String describe(JobStatus job) {
    List<NightPc> present = site.pcs.stream().filter(NightPc::awake).toList();
    double seconds = (job.getElapsedMillis() - readAt) / 1_000.0;
    readAt = job.getElapsedMillis();
    return String.format(
        Locale.ROOT,
        "%4d s: %d PCs; %.1f%% mapped in %d maps; %d of %d ranges; %d attempts; %s;"
            + " busy: cores %.0f%%, disks %.0f%%, uplinks %.0f%%, trunk %.0f%% and %.0f%%%s",
        readAt / 1_000,
        present.size(),
        100.0 * job.getMappedBytes() / job.getInputBytes(),
        job.getMapsDone(),
        job.getRangesDone(),
        job.getRanges(),
        job.getRunningAttempts(),
        job.hasMillisLeft() ? job.getMillisLeft() / 1_000 + " s left" : "no forecast",
        percent(present.stream().map(pc -> pc.cores), seconds),
        percent(present.stream().map(pc -> pc.drive), seconds),
        percent(site.uplinks.stream(), seconds),
        percent(Stream.of(site.trunk.getFirst()), seconds),
        percent(Stream.of(site.trunk.getLast()), seconds),
        job.getStall().getObstacle().isEmpty() ? "" : "; " + job.getStall().getObstacle());
  }

  private double percent(Stream<Resource> resources, double seconds) {
    double sum = 0;
    List<Resource> all = resources.toList();
    for (Resource resource : all) {
      sum += (resource.carried - carried.getOrDefault(resource, 0.0)) / resource.capacity;
      carried.put(resource, resource.carried);
    }
    return 100 * sum / seconds / Math.max(1, all.size());
  }
}
