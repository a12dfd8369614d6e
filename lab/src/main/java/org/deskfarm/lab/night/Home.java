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
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.lab.pc.ModelTasks;
import org.deskfarm.lab.pc.Station;
import org.jspecify.annotations.Nullable;

/** Gathers one peer's ranges of one band, as the leader lists them along a {@link RunStream}. */
final class Home implements ModelTasks.Gatherer {
  private static final long PAUSE_MILLIS = 200;
  private static final long REMINDER_MILLIS = 1_000;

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

    /** Up to this place it is copied from another home, and misses only what that did. */
    long copiedTo;

    Range(double share) {
      this.share = share;
    }
  }

  private final Station station;
  private final NightPc pc;
  private final Site site;
  private final RunStream stream;
  private final ClaimKeys.Shares shares;
  private final MissedRuns.Builder missed;
  private final NavigableMap<Integer, Range> ranges = new TreeMap<>();
  private final Map<Long, Reduce> waiting = new LinkedHashMap<>();
  private final Map<Long, Integer> inUse = new LinkedHashMap<>();
  private List<Integer> ordered = List.of();
  private final double bandShare;
  private double fetchedBytes;
  private @Nullable Runnable rest;
  private RunListing listing = RunListing.getDefaultInstance();
  private RunStream.Mark listed = RunStream.START;
  private long reportedAt = Long.MIN_VALUE / 2;
  private boolean reporting;
  private boolean complete;
  private boolean closed;

  Home(Site site, Station station, long job, Band band) {
    this.site = site;
    this.station = station;
    pc = NightPc.of(station);
    stream = site.stream(job, band.getNumber());
    stream.isGatheredBy(pc, this);
    shares = site.shares(job);
    bandShare = shares.of(band);
    missed = MissedRuns.newBuilder().setJob(job).setBand(band.getNumber());
    station.loop.execute(this::fetch);
  }

  @Override
  public void order(List<Integer> numbers) {
    ordered = numbers;
    regather();
  }

  /** The bytes are charged as if they came from the depots. */
  @Override
  public void copyFrom(int number, Contact home) {
    Home source = stream.homeOn(home.getName());
    Range theirs = source == null || !source.isAwake() ? null : source.ranges.get(number);
    if (theirs != null && !ranges.containsKey(number)) {
      var range = new Range(theirs.share);
      range.copiedTo = theirs.place;
      range.missed.addAll(theirs.missed);
      ranges.put(number, range);
    }
  }

  private boolean isAwake() {
    return pc.awake() && pc.station().equals(station);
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

  @Override
  public void heard(RunListing news) {
    listing = news;
    complete = false;
    readLists();
    if (complete && rest != null) {
      station.loop.execute(rest);
    }
  }

  /** Their keepers may not have them yet. */
  private void readLists() {
    RunStream.Mark mark = stream.asOf(listing);
    if (mark != null) {
      listed = mark;
      complete = listing.getComplete();
    }
  }

  /** As {@link FetchPlanner#report} has it. */
  private void report() {
    List<Long> digests =
        ranges.values().stream()
            .flatMap(range -> range.missed.stream())
            .distinct()
            .limit(FetchPlanner.MOST_WANTED)
            .map(run -> run.digest)
            .toList();
    long now = station.loop.now();
    boolean same = digests.equals(missed.getDigestsList());
    if (reporting
        || (same && digests.isEmpty())
        || now - reportedAt < (same ? REMINDER_MILLIS : PAUSE_MILLIS)) {
      return;
    }
    reporting = true;
    reportedAt = now;
    missed.clearDigests().addAllDigests(digests);
    station.ask(
        Request.newBuilder().setJob(JobRequest.newBuilder().setMissedRuns(missed)),
        _ -> reporting = false,
        () -> reporting = false);
  }

  /** Brings every range nearer to what has been listed and sent, in one flow. */
  private void fetch() {
    if (closed) {
      return;
    }
    ranges.values().forEach(range -> range.missed.removeIf(run -> !run.outOfReach()));
    report();
    readLists();
    wakeReduces();
    long limit = Math.min(stream.sentBytes(), listed.bytes());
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
    if (place > range.copiedTo) {
      range.missed.addAll(stream.outOfReach(Math.max(range.place, range.copiedTo), place));
    }
    range.place = place;
  }

  private void wakeReduces() {
    RunStream.Mark end = listed;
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
