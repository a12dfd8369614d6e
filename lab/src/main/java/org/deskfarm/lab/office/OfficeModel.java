package org.deskfarm.lab.office;

import static org.deskfarm.lab.office.Clock.DAY;
import static org.deskfarm.lab.office.Clock.HOUR;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.lab.sim.Timeline;
import org.jspecify.annotations.Nullable;

/** Plays an office's days and nights against the product's store. A seed replays exactly. */
public final class OfficeModel {
  private static final long WAKING_MILLIS = 90_000;
  private static final double NEGLIGIBLE = 1e-6;

  private final Scenario scenario;
  private final StorageOffice office;
  private final Timeline timeline;
  private final ModelledStore store;
  private final @Nullable KeptFiles kept;
  private double mostCopies;
  private double strandedGroups;
  private List<IntList> holders = List.of();

  OfficeModel(Scenario scenario) {
    this.scenario = scenario;
    office = new StorageOffice(scenario);
    timeline = office.timeline;
    store =
        switch (scenario.policy()) {
          case DESKFARM, COPIES -> new ProductStore(office, scenario);
          case HDFS, CARBONITE -> new CopyingStore(office, scenario);
        };
    kept =
        scenario.job().incremental() && store instanceof ProductStore product
            ? new KeptFiles(product)
            : null;
  }

  /**
   * Tells {@code progress} of each day as it ends.
   *
   * @throws Refused if the PCs that are present at the first noon have no room for the history
   */
  public static OfficeForecast run(Scenario scenario, Consumer<OfficeForecast.Day> progress) {
    return run(scenario, (day, _) -> progress.accept(day));
  }

  /** The same, and tells of each day's evening too. */
  public static OfficeForecast run(
      Scenario scenario, BiConsumer<OfficeForecast.Day, Supplier<Evening>> progress) {
    return new OfficeModel(scenario).run(office -> office.open(scenario), progress);
  }

  /** {@code attendance} plans who comes and goes, at the first midnight. */
  OfficeForecast run(
      Consumer<StorageOffice> attendance,
      BiConsumer<OfficeForecast.Day, Supplier<Evening>> progress) {
    attendance.accept(office);
    runUntil(Clock.NOON);
    store.put("/claims/history", scenario.storedHistoryBytes());
    measureHourly();
    var days = new ArrayList<OfficeForecast.Day>();
    long lost = 0;
    for (int day = 0; day < scenario.nights(); day++) {
      days.add(live(day));
      int today = day;
      progress.accept(days.getLast(), () -> office.evening(today, holders));
      lost = Math.max(lost, store.lost());
    }
    return new OfficeForecast(days, lost + office.violations);
  }

  private OfficeForecast.Day live(int day) {
    office.copyBytes = 0;
    office.parityBytes = 0;
    office.rebuildBytes = 0;
    mostCopies = 0;
    if (day > 0) {
      putTodaysClaims(day);
    }
    long start = day * DAY + Clock.JOB_START;
    runUntil(start);
    List<ObjectRef> input = input();
    holders = office.holders(input);
    KeptFiles.Reuse reuse = kept == null ? KeptFiles.Reuse.NONE : kept.tonight();
    List<ObjectRef> read =
        Stream.concat(input.stream().skip(reuse.claims()), reuse.runs().stream()).toList();
    // A job pins all its input, whether or not it maps it.
    List<ObjectRef> pinned = Stream.concat(input.stream(), reuse.runs().stream()).toList();
    store.reading(pinned, true);
    if (store instanceof ProductStore) {
      strandedGroups = Double.MAX_VALUE;
      weighOdds(input, start + Clock.NIGHT);
    }
    var job = new NightlyJob(office, scenario, store, read, reuse);
    boolean onTime = finish(job, start + Clock.NIGHT);
    store.reading(pinned, false);
    if (kept != null && onTime) {
      kept.committed(reuse, input);
    }
    long jobMillis = onTime ? timeline.millis() - start : Clock.NIGHT;
    runUntil((day + 1) * DAY + Clock.MORNING);
    long beforeMorning = office.backgroundBytes();
    runUntil((day + 1) * DAY + Clock.NOON);
    long fullest = office.desks.stream().mapToLong(store::usedBytes).max().orElseThrow();
    return new OfficeForecast.Day(
        onTime,
        (double) jobMillis / HOUR,
        job.bottleneck(),
        mostCopies,
        (double) fullest / scenario.hardware().diskBytes(),
        office.copyBytes,
        office.parityBytes,
        office.rebuildBytes,
        office.backgroundBytes() - beforeMorning,
        new Noon(
            office.desks.size(), office.present, store.readableOutput(), store.readableClaims()),
        strandedGroups,
        historyCopies());
  }

  private double historyCopies() {
    ObjectTable table = office.coordinator.catalogue.objects;
    double onDisk = 0;
    for (ObjectRef chunk : store.claims()) {
      ParityGroup group = table.contains(chunk.getId()) ? table.group(chunk.getId()) : null;
      double parity =
          group == null ? 0 : (double) group.parity().map(office.copies::get).sum() / group.width();
      onDisk += chunk.getSize() * (office.copies.get(chunk.getId()) + parity);
    }
    return onDisk / store.claims().stream().mapToLong(ObjectRef::getSize).sum();
  }

  private void weighOdds(List<ObjectRef> input, long until) {
    boolean wakes = scenario.rules().wakes();
    strandedGroups =
        Math.min(
            strandedGroups,
            ReachOdds.strandedGroups(
                office, input, desk -> desk.present() || (wakes && desk.couldBeWoken())));
    if (strandedGroups > NEGLIGIBLE && timeline.millis() + HOUR < until) {
      timeline.after(HOUR, () -> weighOdds(input, until));
    }
  }

  /** A put that is refused for want of peers is tried again until the job is due. */
  private void putTodaysClaims(int day) {
    int before = store.claims().size();
    while (store.claims().size() == before) {
      try {
        store.put("/claims/day-" + day, scenario.storedDailyBytes());
      } catch (Refused refused) {
        if (timeline.millis() + HOUR > day * DAY + Clock.JOB_START) {
          return;
        }
        timeline.runFor(HOUR);
      }
    }
  }

  /** The formula has no scheduler to choose PCs, so a job that lasts wakes all that it can. */
  private boolean finish(NightlyJob job, long deadline) {
    long wakeAt = scenario.rules().wakes() ? timeline.millis() + WAKING_MILLIS : Long.MAX_VALUE;
    boolean committed;
    do {
      if (timeline.millis() >= wakeAt) {
        wakeAt = Long.MAX_VALUE;
        office.desks.forEach(desk -> desk.beWoken(true));
      }
      committed = job.step();
    } while (!committed && timeline.millis() < deadline);
    timeline.after(
        StoragePc.LINGERING_MILLIS, () -> office.desks.forEach(desk -> desk.beWoken(false)));
    return committed;
  }

  /** A job that reads everything grows with the claims; any other reads the newest of them. */
  private List<ObjectRef> input() {
    if (scenario.job().readBytes() >= scenario.dataBytes()) {
      return List.copyOf(store.claims());
    }
    var input = new ArrayList<ObjectRef>();
    double bytes = 0;
    for (int i = store.claims().size() - 1; i >= 0 && bytes < scenario.job().readBytes(); i--) {
      input.add(store.claims().get(i));
      bytes += input.getLast().getSize() * Scenario.COMPRESSION;
    }
    return input;
  }

  private void measureHourly() {
    double onDisk = (double) office.desks.stream().mapToLong(store::usedBytes).sum();
    mostCopies = Math.max(mostCopies, onDisk / store.dataBytes());
    timeline.after(HOUR, this::measureHourly);
  }

  private void runUntil(long millis) {
    timeline.runFor(Math.max(0, millis - timeline.millis()));
  }
}
