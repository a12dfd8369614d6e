package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.wire.Edition;
import org.deskfarm.format.wire.ListedRun;
import org.deskfarm.format.wire.MapOutputs;

/**
 * One band's runs, laid end to end in the order in which the feed lists them. All of the band's
 * homes share it, and each keeps only its place: 100 million pieces are too many to track.
 *
 * <p>A run's holders send it once, to nobody in particular, and a home may have its part of as much
 * as they have sent. A range that is gathered a second time costs only its new home. The links
 * between the two are charged by a sample of the other end, except on two floors, where a band's
 * runs lie on its readers' floor.
 */
final class RunStream {
  private static final long SURVEY_MILLIS = 1_000;
  private static final int SAMPLE = 24;

  /** The stream as of some edition: its length, and the sum and count of the runs that count. */
  record Mark(long bytes, long digest, int runs) {}

  static final class Run {
    final long digest;
    private final long offset;
    private long object;
    private long size;
    private List<NightPc> holders = List.of();
    private boolean revoked = true;

    private Run(long digest, long offset) {
      this.digest = digest;
      this.offset = offset;
    }

    /** Whether a home that lacks it has to wait. */
    boolean outOfReach() {
      return !revoked
          && holders.stream().noneMatch(holder -> holder.awake() && holder.disk.holds(object));
    }
  }

  private final Site site;
  private final Map<Integer, NightPc> peers = new HashMap<>();
  private final Map<Long, Run> runs = new LinkedHashMap<>();
  private final NavigableMap<Long, Run> outOfReach = new TreeMap<>();
  private final List<Mark> marks = new ArrayList<>(List.of(new Mark(0, 0, 0)));
  private final List<Run> sent = new ArrayList<>();
  private final List<NightPc> homes = new ArrayList<>();
  private long bytes;
  private long digest;
  private int counted;
  private long sentBytes;

  RunStream(Site site) {
    this.site = site;
    survey();
  }

  /** The answer to a home that had had {@code from} editions. */
  void learn(int from, MapOutputs news) {
    int known = Math.min(marks.size() - 1 - from, news.getEditionsCount());
    var fresh = news.getEditionsList().subList(known, news.getEditionsCount());
    FetchPlanner.editions(MapOutputs.newBuilder().addAllEditions(fresh).build())
        .forEach(this::learn);
  }

  Mark after(int editions) {
    return marks.get(editions);
  }

  long bytesOf(List<Long> digests) {
    return digests.stream()
        .map(runs::get)
        .filter(Objects::nonNull)
        .mapToLong(run -> run.size)
        .sum();
  }

  long sentBytes() {
    return sentBytes;
  }

  Collection<Run> outOfReach(long from, long to) {
    return outOfReach.subMap(from, to).values();
  }

  private void learn(Edition edition) {
    edition.getRevokedList().stream()
        .map(runs::get)
        .filter(Objects::nonNull)
        .forEach(run -> count(run, false));
    edition.getPeersList().forEach(peer -> peers.put(peer.getNumber(), site.at(peer.getContact())));
    for (ListedRun listed : edition.getRunsList()) {
      boolean fresh = !runs.containsKey(listed.getDigest());
      Run run = runs.computeIfAbsent(listed.getDigest(), key -> new Run(key, bytes));
      run.object = listed.getObject();
      run.holders =
          listed.getHoldersList().stream().map(n -> requireNonNull(peers.get(n))).toList();
      count(run, true);
      if (fresh) {
        send(run);
      }
    }
    marks.add(new Mark(bytes, digest, counted));
  }

  private void count(Run run, boolean counts) {
    if (run.revoked == counts) {
      run.revoked = !counts;
      digest += counts ? run.digest : -run.digest;
      counted += counts ? 1 : -1;
    }
  }

  /** It was written a moment ago, so it comes from its holders' memory. */
  private void send(Run run) {
    long size =
        (run.holders.isEmpty() ? site.pcs : run.holders)
            .stream().mapToLong(holder -> holder.disk.size(run.object)).reduce(1, Math::max);
    bytes += size;
    run.size = size;
    var demand = new ResourceDemand();
    for (NightPc holder : run.holders) {
      site.send(demand, holder, (double) size / run.holders.size(), site.switched());
    }
    for (NightPc home : sample(homes)) {
      nearest(run, home)
          .ifPresent(
              holder -> site.backbone.leave(demand, holder, home.floor, (double) size / SAMPLE));
    }
    sent.add(run);
    Runnable done = () -> sentBytes += size;
    site.flows.start(demand, done, done);
  }

  void isGatheredBy(NightPc home) {
    homes.add(home);
  }

  /** Adds the links that a home's pieces come in by. */
  void bring(ResourceDemand demand, NightPc home, double bytes) {
    for (Run run : sample(sent)) {
      nearest(run, home)
          .ifPresent(holder -> site.backbone.enter(demand, holder.floor, home, bytes / SAMPLE));
    }
  }

  private Optional<NightPc> nearest(Run run, NightPc home) {
    return run.holders.stream()
        .min(Comparator.comparingInt(holder -> site.backbone.distance(holder.floor, home.floor)));
  }

  private <T> List<T> sample(List<T> all) {
    return all.isEmpty() || site.scenario.hardware().premises().hasOneTrunk()
        ? List.of()
        : site.timeline.random().ints(SAMPLE, 0, all.size()).mapToObj(all::get).toList();
  }

  private void survey() {
    outOfReach.clear();
    runs.values().stream().filter(Run::outOfReach).forEach(run -> outOfReach.put(run.offset, run));
    site.timeline.after(SURVEY_MILLIS, this::survey);
  }
}
