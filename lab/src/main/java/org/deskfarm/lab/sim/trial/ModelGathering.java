package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.core.transfer.ListReader;
import org.deskfarm.core.transfer.RangeCopy;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.lab.pc.ModelStorage;
import org.deskfarm.lab.pc.ModelTasks;
import org.deskfarm.lab.pc.Station;

/**
 * Carries out the product's {@link FetchPlanner} on modelled streams, as {@code Gathering} does.
 */
final class ModelGathering implements ModelTasks.Gatherer {
  private static final long PAUSE_MILLIS = 200;

  private record Waiter(int range, Consumer<List<FetchPlanner.Want>> whole) {}

  private final long job;
  private final Band band;
  private final Station station;
  private final Office office;
  private final FetchPlanner planner;

  /** By range and digest, the want that brought the piece. */
  private final Map<Integer, Map<Long, FetchPlanner.Want>> places = new HashMap<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private List<Integer> ordered = List.of();
  private long fetchedBytes;
  private boolean closed;
  private boolean reporting;

  ModelGathering(long job, Band band, Contact self, Station station, Office office) {
    this.job = job;
    this.band = band;
    this.station = station;
    this.office = office;
    planner =
        new FetchPlanner(
            job, band.getNumber(), self, station.chooser::isSuspect, station.loop.random());

    station.loop.execute(this::tick);
  }

  @Override
  public void order(List<Integer> ranges) {
    ordered = ranges;
    regather();
  }

  @Override
  public void copyFrom(int range, Contact home) {
    planner.copyFrom(range, home);
  }

  /** Waits for the range's piece of every run, and returns the way to stop waiting. */
  Runnable await(int range, Consumer<List<FetchPlanner.Want>> whole) {
    var waiter = new Waiter(range, whole);
    waiters.add(waiter);
    regather();
    return () -> waiters.remove(waiter);
  }

  long fetchedBytes() {
    return fetchedBytes;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void regather() {
    Set<Integer> ranges = new TreeSet<>(ordered);
    waiters.forEach(waiter -> ranges.add(waiter.range));
    planner.gather(ranges);
    station.loop.execute(this::dispatch);
  }

  @Override
  public void heard(RunListing news) {
    planner.heard(news);
    station.loop.execute(this::dispatch);
  }

  private void ask(ListReader.Ask ask) {
    Consumer<Optional<ListPages>> answered =
        pages -> {
          planner.answered(ask, pages.orElse(ListPages.getDefaultInstance()), station.loop.now());
          dispatch();
        };
    Function<ModelStorage, Optional<ListPages>> serve =
        keeper -> Optional.of(keeper.lists().read(ask.request));
    Contact keeper = ask.keeper;
    if (keeper == null) {
      station.ask(
          Request.newBuilder().setJob(JobRequest.newBuilder().setReadList(ask.request)),
          reply -> answered.accept(Optional.of(reply.getJob().getPages())),
          () -> answered.accept(Optional.empty()));
    } else if (keeper.getName().equals(station.name())) {
      station.loop.execute(() -> answered.accept(serve.apply(requireNonNull(station.storage))));
    } else {
      station.stream(keeper, 1, serve, answered);
    }
  }

  private void report() {
    MissedRuns missed = reporting ? null : planner.report(station.loop.now());
    if (missed != null) {
      reporting = true;
      station.ask(
          Request.newBuilder().setJob(JobRequest.newBuilder().setMissedRuns(missed)),
          _ -> reporting = false,
          () -> reporting = false);
    }
  }

  private void tick() {
    if (!closed) {
      dispatch();
      station.loop.after(PAUSE_MILLIS, this::tick);
    }
  }

  private void dispatch() {
    if (closed) {
      return;
    }
    planner.copies(station.loop.now(), !waiters.isEmpty()).forEach(this::copy);
    planner.plan(station.loop.now(), !waiters.isEmpty()).forEach(this::read);
    planner.asks(station.loop.now()).forEach(this::ask);
    report();
    places.keySet().retainAll(planner.rangesInUse());
    for (Waiter waiter : List.copyOf(waiters)) {
      if (planner.whole(waiter.range)) {
        waiters.remove(waiter);
        waiter.whole.accept(List.copyOf(pieces(waiter.range, planner.listed()).values()));
      }
    }
  }

  private Map<Long, FetchPlanner.Want> places(int range) {
    return places.computeIfAbsent(range, _ -> new HashMap<>());
  }

  private Map<Long, FetchPlanner.Want> pieces(int range, long[] digests) {
    Map<Long, FetchPlanner.Want> pieces = new LinkedHashMap<>();
    Arrays.stream(digests)
        .forEach(digest -> pieces.put(digest, requireNonNull(places(range).get(digest))));
    return pieces;
  }

  private void read(FetchPlanner.Read read) {
    Consumer<Optional<List<FetchPlanner.Want>>> ended =
        found -> {
          for (FetchPlanner.Want want : found.orElse(List.of())) {
            fetchedBytes += bytes(want);
            want.ranges().forEach(range -> places(range).put(want.digest(), want));
            planner.arrived(read, want, station.loop.now());
          }
          planner.ended(read, found.isEmpty(), station.loop.now());
          dispatch();
        };
    Function<ModelStorage, Optional<List<FetchPlanner.Want>>> serve =
        holder ->
            Optional.of(
                read.wants.stream()
                    .filter(want -> holder.read(want.object()).isPresent())
                    .toList());
    if (read.holder.getName().equals(station.name())) {
      station.loop.execute(() -> ended.accept(serve.apply(requireNonNull(station.storage))));
    } else {
      station.stream(read.holder, read.wants.stream().mapToLong(this::bytes).sum(), serve, ended);
    }
  }

  private void copy(RangeCopy copy) {
    Supplier<Map<Long, FetchPlanner.Want>> gathered =
        () -> {
          ModelWork work = requireNonNull(office.works.get(copy.home.getName()));
          ModelGathering source = work.existingGatherer(job, band);
          return source == null
              ? Map.of()
              : source.pieces(copy.range, source.planner.gathered(copy.range));
        };
    long bytes = 1 + gathered.get().values().stream().mapToLong(this::bytes).sum();
    station.stream(
        copy.home,
        bytes,
        _ -> Optional.of(gathered.get()),
        found -> {
          places(copy.range).putAll(found.orElse(Map.of()));
          found.orElse(Map.of()).keySet().forEach(digest -> planner.arrived(copy, digest));
          fetchedBytes += found.isPresent() ? bytes : 0;
          planner.ended(copy);
          dispatch();
        });
  }

  private long bytes(FetchPlanner.Want want) {
    long rows =
        office.contents.rows(want.object()).stream()
            .filter(row -> want.ranges().contains(band.getFirstRange() + row.section()))
            .count();
    return 1 + rows * Contents.RECORD_BYTES;
  }
}
