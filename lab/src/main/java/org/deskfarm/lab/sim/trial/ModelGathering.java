package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.deskfarm.core.jobs.Feed;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.WinningMap;

/** The shuffle for one job on one peer, after {@code Gathering}. */
final class ModelGathering {
  private static final long BATCH_MILLIS = 150;

  private record Waiter(int range, Consumer<List<WinningMap>> whole) {}

  private final Station station;
  private final ModelStorage storage;
  private final ListMapOutputs.Builder question;
  private final Map<Integer, WinningMap> winners = new TreeMap<>();

  /** By range, then by map: the output that the piece came from. */
  private final Map<Integer, Map<Integer, WinningMap>> held = new HashMap<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private List<Integer> ordered = List.of();
  private List<Integer> unreachable = List.of();
  private Locations locations = Locations.getDefaultInstance();
  private long fetchedBytes;
  private boolean fetching;
  private boolean fetchDue;
  private boolean closed;

  ModelGathering(long job, Station station, ModelStorage storage) {
    this.station = station;
    this.storage = storage;
    question = ListMapOutputs.newBuilder().setJob(job);
    station.loop.execute(this::follow);
  }

  void order(List<Integer> ranges) {
    ordered = ranges;
    fetch();
  }

  /** Waits for the range's piece of every winning map, and returns the way to stop waiting. */
  Runnable await(int range, Consumer<List<WinningMap>> whole) {
    var waiter = new Waiter(range, whole);
    waiters.add(waiter);
    station.loop.execute(this::fetch);
    return () -> waiters.remove(waiter);
  }

  long fetchedBytes() {
    return fetchedBytes;
  }

  void close() {
    closed = true;
  }

  private void follow() {
    if (!closed) {
      question.clearWanted().addAllWanted(unreachable);
      station.ask(
          Request.newBuilder().setJob(JobRequest.newBuilder().setMapOutputs(question)),
          reply -> learn(Feed.read(reply)),
          () -> station.loop.after(BATCH_MILLIS, this::follow));
    }
  }

  private void learn(MapOutputs news) {
    question.setFrom(question.getFrom() + news.getMapsCount()).setComplete(news.getComplete());
    for (WinningMap map : news.getMapsList()) {
      winners.put(map.getIndex(), map);
      held.values().forEach(pieces -> pieces.values().removeIf(piece -> !current(piece)));
    }
    locations = news.getLocations();
    fetch();
    station.loop.after(waiters.isEmpty() ? BATCH_MILLIS : 0, this::follow);
  }

  private void fetch() {
    release();
    fetchDue = fetching;
    if (fetching || closed) {
      return;
    }
    fetching = true;
    Set<Integer> ranges = new TreeSet<>(ordered);
    waiters.forEach(waiter -> ranges.add(waiter.range));
    List<WinningMap> lacking =
        winners.values().stream()
            .filter(
                map ->
                    ranges.stream().anyMatch(range -> !pieces(range).containsKey(map.getIndex())))
            .toList();
    new Reader(station, storage)
        .reportingTo(bytes -> fetchedBytes += bytes)
        .fetch(
            lacking.stream().map(WinningMap::getObject).toList(),
            locations,
            missing -> fetched(ranges, lacking, missing));
  }

  private void fetched(Set<Integer> ranges, List<WinningMap> maps, Set<Long> missing) {
    unreachable = new ArrayList<>();
    for (WinningMap map : maps) {
      if (missing.contains(map.getObject())) {
        unreachable.add(map.getIndex());
      } else if (current(map)) {
        ranges.forEach(range -> pieces(range).put(map.getIndex(), map));
      }
    }
    fetching = false;
    station.loop.execute(fetchDue ? this::fetch : this::release);
  }

  private void release() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (question.getComplete() && pieces(waiter.range).size() == winners.size()) {
        waiters.remove(waiter);
        waiter.whole.accept(List.copyOf(pieces(waiter.range).values()));
      }
    }
  }

  private boolean current(WinningMap piece) {
    return requireNonNull(winners.get(piece.getIndex())).getDigest() == piece.getDigest();
  }

  private Map<Integer, WinningMap> pieces(int range) {
    return held.computeIfAbsent(range, _ -> new TreeMap<>());
  }
}
