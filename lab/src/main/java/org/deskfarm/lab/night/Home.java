package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Request;
import org.deskfarm.lab.pc.ModelTasks;
import org.deskfarm.lab.pc.Station;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one peer's ranges of one band, by following the leader's feed along a {@link RunStream}.
 */
final class Home implements ModelTasks.Gatherer {
  private static final long PAUSE_MILLIS = 200;

  /** Until the maps end, a home that has caught up rests: this long, if it is one of thousands. */
  private static final long LONGEST_REST_MILLIS = 1_000;

  private static final int PCS_PER_REST_MILLI = 8;
  private static final double LARGEST_BATCH_BYTES = 100e6;

  /** A range that has its piece of every run. */
  record Input(double bytes, long digest, int pieces, double share) {}

  private record Reduce(int range, Consumer<Input> ready) {}

  private static final class Range {
    final double share;

    /** The runs before its place that were out of reach when it passed them. */
    final Set<RunStream.Run> missed = new LinkedHashSet<>();

    long place;

    Range(double share) {
      this.share = share;
    }
  }

  private final Station station;
  private final NightPc pc;
  private final Site site;
  private final RunStream stream;
  private final ClaimKeys.Shares shares;
  private final ListMapOutputs.Builder question;
  private final NavigableMap<Integer, Range> ranges = new TreeMap<>();
  private final Map<Long, Reduce> waiting = new LinkedHashMap<>();
  private final Map<Long, Integer> inUse = new LinkedHashMap<>();
  private List<Integer> ordered = List.of();
  private final double bandShare;
  private double fetchedBytes;
  private @Nullable Runnable rest;
  private boolean complete;
  private boolean closed;

  Home(Site site, Station station, long job, Band band) {
    this.site = site;
    this.station = station;
    pc = NightPc.of(station);
    stream = site.stream(job, band.getNumber());
    stream.isGatheredBy(pc);
    shares = site.shares(job);
    bandShare = shares.of(band);
    question = ListMapOutputs.newBuilder().setJob(job).setBand(band.getNumber());
    station.loop.execute(this::follow);
    station.loop.execute(this::fetch);
  }

  @Override
  public void order(List<Integer> numbers) {
    ordered = numbers;
    regather();
  }

  void await(long attempt, int range, Consumer<Input> ready) {
    inUse.put(attempt, range);
    waiting.put(attempt, new Reduce(range, ready));
    regather();
    wakeReduces();
  }

  void release(long attempt) {
    inUse.remove(attempt);
    waiting.remove(attempt);
    regather();
  }

  @Override
  public void close() {
    closed = true;
    order(List.of());
  }

  double fetchedBytes() {
    return fetchedBytes;
  }

  /** Of those, what found no room in memory, and was written to the disk. */
  double spilledBytes() {
    return spilled(fetchedBytes);
  }

  private double spilled(double bytes) {
    return Math.max(0, bytes - pc.info.getSlots() * RiskCosts.PIECE_MEMORY_BYTES);
  }

  private void regather() {
    Set<Integer> wanted = new TreeSet<>(ordered);
    wanted.addAll(inUse.values());
    pc.disk.scratchBytes -= heldBytes();
    ranges.keySet().retainAll(wanted);
    wanted.forEach(
        n -> ranges.computeIfAbsent(n, _ -> new Range(shares.ofRange().getDouble(n) / bandShare)));
    pc.disk.scratchBytes += heldBytes();
  }

  private void follow() {
    if (closed) {
      return;
    }
    question.clearWanted();
    ranges.values().stream()
        .flatMap(range -> range.missed.stream())
        .distinct()
        .limit(FetchPlanner.MOST_WANTED)
        .forEach(run -> question.addWanted(run.digest));
    station.ask(
        Request.newBuilder().setJob(JobRequest.newBuilder().setMapOutputs(question)),
        reply -> {
          learn(reply.getJob().getMapOutputs());
          follow();
        },
        () -> station.loop.after(PAUSE_MILLIS, this::follow));
  }

  private void learn(MapOutputs news) {
    int from = news.getFeed() == question.getFeed() ? question.getFrom() : 0;
    if (stream.learn(from, news)) {
      question.setFeed(news.getFeed()).setFrom(from + news.getEditionsCount());
      complete = news.getComplete();
      if (complete && rest != null) {
        rest.run();
      }
    }
  }

  private RunStream.Mark listed() {
    return stream.after(question.getFeed(), question.getFrom());
  }

  /** Brings every range nearer to what has been listed and sent, in one flow. */
  private void fetch() {
    if (closed) {
      return;
    }
    ranges.values().forEach(range -> range.missed.removeIf(run -> !run.outOfReach()));
    wakeReduces();
    long limit = Math.min(stream.sentBytes(), listed().bytes());
    List<Range> batch = List.copyOf(ranges.values());
    double lacking = lacking(batch, limit);
    if (lacking == 0) {
      fetchAfter(PAUSE_MILLIS);
      return;
    }
    double bytes = Math.min(lacking, LARGEST_BATCH_BYTES);
    var demand = new ResourceDemand().add(pc.drive, spilled(fetchedBytes + bytes) - spilledBytes());
    site.receive(demand, pc, bytes, site.switched());
    stream.bring(demand, pc, bytes);
    site.run(
        station,
        demand,
        () -> {
          fetchedBytes += bytes;
          pc.disk.scratchBytes -= heldBytes();
          batch.forEach(range -> advance(range, limit, bytes / lacking));
          pc.disk.scratchBytes += heldBytes();
          if (bytes < LARGEST_BATCH_BYTES / 4) {
            fetchAfter(0);
          } else {
            fetch();
          }
        });
  }

  private void fetchAfter(long leastMillis) {
    long restMillis = Math.min(LONGEST_REST_MILLIS, site.pcs.size() / PCS_PER_REST_MILLI);
    if (complete || restMillis < PAUSE_MILLIS) {
      station.loop.after(leastMillis, this::fetch);
      return;
    }
    var over = new AtomicBoolean();
    rest =
        () -> {
          if (!over.getAndSet(true)) {
            fetch();
          }
        };
    station.loop.after(restMillis, rest);
  }

  private void advance(Range range, long limit, double part) {
    long place = Math.max(range.place, limit - (long) ((limit - range.place) * (1 - part)));
    range.missed.addAll(stream.outOfReach(range.place, place));
    range.place = place;
  }

  private void wakeReduces() {
    RunStream.Mark end = listed();
    for (var entry : List.copyOf(waiting.entrySet())) {
      Range range = requireNonNull(ranges.get(entry.getValue().range));
      if (complete && range.place >= end.bytes() && range.missed.isEmpty()) {
        Consumer<Input> ready = requireNonNull(waiting.remove(entry.getKey())).ready;
        ready.accept(new Input(range.place * range.share, end.digest(), end.runs(), range.share));
      }
    }
  }

  private static double lacking(Collection<Range> some, long limit) {
    double bytes = 0;
    for (Range range : some) {
      bytes += Math.max(0, limit - range.place) * range.share;
    }
    return bytes;
  }

  private double heldBytes() {
    return ranges.values().stream().mapToDouble(range -> range.place * range.share).sum();
  }
}
