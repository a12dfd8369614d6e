package org.deskfarm.lab.night;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stage;

/** Says how a night is going, and how busy the office has been since it last said so. */
final class Gauges {
  private final Site site;
  private final Map<Resource, Double> carried = new HashMap<>();
  private long readAt;
  private long leaderNanos;

  Gauges(Site site) {
    this.site = site;
    leaderNanos = site.seat.loop.chargedNanos;
    Stream.concat(
            Stream.of(
                    site.backbone.intoFloor,
                    site.backbone.intoSite,
                    site.backbone.outOfSite,
                    site.uplinks)
                .flatMap(List::stream),
            site.pcs.stream().flatMap(pc -> Stream.of(pc.cores, pc.drive)))
        .forEach(resource -> carried.put(resource, resource.carried()));
  }

  String describe(JobStatus job) {
    List<NightPc> present = site.pcs.stream().filter(NightPc::awake).toList();
    double seconds = (job.getElapsedMillis() - readAt) / 1_000.0;
    readAt = job.getElapsedMillis();
    double leaderSeconds = (site.seat.loop.chargedNanos - leaderNanos) / 1e9;
    leaderNanos = site.seat.loop.chargedNanos;

    String office =
        String.format(
            Locale.ROOT,
            "%4d s: %d PCs; %.1f%% mapped in %d maps; %d of %d ranges; %s; attempts: %d fetch, %d"
                + " wait for a slot, %d compute, %d store; busy: cores %.0f%%, disks %.0f%%,"
                + " uplinks %.0f%%, %s, leader %.0f%%%s",
            readAt / 1_000,
            present.size(),
            100.0 * job.getMappedBytes() / job.getInputBytes(),
            job.getMapsDone(),
            job.getRangesDone(),
            job.getRanges(),
            job.hasMillisLeft() ? job.getMillisLeft() / 1_000 + " s left" : "no forecast",
            attempts(Stage.FETCHING),
            attempts(Stage.QUEUED),
            attempts(Stage.COMPUTING),
            attempts(Stage.STORING),
            percent(present.stream().map(pc -> pc.cores), seconds),
            percent(present.stream().map(pc -> pc.drive), seconds),
            percent(site.uplinks.stream(), seconds),
            links(seconds),
            100 * leaderSeconds / seconds,
            job.getStall().getObstacle().isEmpty() ? "" : "; " + job.getStall().getObstacle());
    int sites = site.backbone.intoSite.size();
    String eachSite =
        IntStream.range(0, sites > 1 ? sites : 0)
            .mapToObj(number -> describeSite(number, present, seconds))
            .collect(Collectors.joining());
    carried.replaceAll((resource, _) -> resource.carried());
    return office + eachSite;
  }

  private String links(double seconds) {
    Backbone links = site.backbone;
    if (site.scenario.hardware().premises().hasOneTrunk()) {
      return "trunk " + each(links.intoFloor, seconds);
    }
    return "floors " + Math.round(percent(links.intoFloor.stream(), seconds)) + "%";
  }

  private String describeSite(int number, List<NightPc> present, double seconds) {
    int floors = site.scenario.hardware().premises().floorsPerSite();
    List<NightPc> there = present.stream().filter(pc -> pc.floor / floors == number).toList();
    Backbone links = site.backbone;
    return String.format(
        Locale.ROOT,
        "%n        site %d: %d PCs; cores %.0f%%, disks %.0f%%, floors %.0f%%, in %.0f%%, out"
            + " %.0f%%",
        number + 1,
        there.size(),
        percent(there.stream().map(pc -> pc.cores), seconds),
        percent(there.stream().filter(pc -> pc.stores).map(pc -> pc.drive), seconds),
        percent(links.intoFloor.stream().skip((long) number * floors).limit(floors), seconds),
        percent(Stream.of(links.intoSite.get(number)), seconds),
        percent(Stream.of(links.outOfSite.get(number)), seconds));
  }

  private String each(List<Resource> links, double seconds) {
    return links.stream()
        .map(link -> Math.round(percent(Stream.of(link), seconds)) + "%")
        .collect(Collectors.joining(" and "));
  }

  private long attempts(Stage stage) {
    return site.attempts.stream()
        .filter(each -> each.stage == stage && each.running() && each.pc.awake())
        .count();
  }

  private double percent(Stream<Resource> resources, double seconds) {
    double sum = 0;
    List<Resource> all = resources.toList();
    for (Resource resource : all) {
      sum += (resource.carried() - carried.getOrDefault(resource, 0.0)) / resource.capacity();
    }
    return 100 * sum / seconds / Math.max(1, all.size());
  }
}
