package org.deskfarm.lab.office;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.lab.local.Trace;

/**
 * Plays a large office's days on a sample of its PCs, with their share of the data and the links. A
 * night at full size asks of those days only what kinds of PC hold a chunk, and the store takes
 * minutes a day to say so for thousands. See journal/quick-nights.md.
 */
public final class Miniature {
  private static final int PCS = 500;

  /** Placement samples a zone that is so large, as it does the real one. */
  private static final int PCS_PER_ZONE = 160;

  private final Scenario whole;
  private final Scenario small;
  private final double scale;

  /** Every PC's comings and goings, with no store. */
  private final StorageOffice everyone;

  /** For each PC of the sample, its number in the whole office. */
  private final int[] sampled;

  private Miniature(Scenario whole, int peers) {
    this.whole = whole;
    scale = (double) whole.hardware().peers() / peers;
    small = whole.shrunkTo(peers);
    everyone = new StorageOffice(whole);
    everyone.joinsLeader = false;
    playAbsences();
    sampled = sample();
  }

  /** As {@link OfficeModel#run(Scenario, BiConsumer)}, which it is for a small office or a bed. */
  public static OfficeForecast run(
      Scenario scenario, BiConsumer<OfficeForecast.Day, Supplier<Evening>> progress) {
    Hardware hardware = scenario.hardware();
    // The store keeps data away from a link that is slower than a port.
    double ports = hardware.zoneBytesPerSecond() * Byte.SIZE / hardware.portBitsPerSecond();
    int peers =
        Math.max(
            Math.max(PCS, PCS_PER_ZONE * hardware.premises().zones()),
            (int) Math.ceil(hardware.peers() / ports));
    return peers > hardware.peers() / 2 || !scenario.learns()
        ? OfficeModel.run(scenario, progress)
        : new Miniature(scenario, peers).run(progress);
  }

  private OfficeForecast run(BiConsumer<OfficeForecast.Day, Supplier<Evening>> progress) {
    OfficeForecast forecast =
        new OfficeModel(small)
            .run(
                this::replay,
                (day, evening) -> progress.accept(day.times(scale), () -> enlarge(evening.get())));
    return new OfficeForecast(
        forecast.days().stream().map(day -> day.times(scale)).toList(), forecast.violations());
  }

  /** Any PC within call may have been woken for the job, and then leaves as the others do. */
  private void playAbsences() {
    everyone.open(whole);
    everyone.timeline.runFor(Clock.JOB_START);
    for (int day = 0; day < whole.nights(); day++) {
      everyone.desks.forEach(desk -> desk.beWoken(whole.rules().wakes()));
      everyone.timeline.runFor(Clock.NIGHT);
      everyone.desks.forEach(desk -> desk.beWoken(false));
      everyone.timeline.runFor(Clock.DAY - Clock.NIGHT);
    }
  }

  /** Evenly spaced among those of each zone, in the order of their hours on the last evening. */
  private int[] sample() {
    int[] numbers = new int[small.hardware().peers()];
    Map<Integer, List<Integer>> places = byKind(small.hardware());
    Comparator<Integer> byHours = byHours(everyone.evening(whole.nights() - 1, List.of()));
    byKind(whole.hardware())
        .forEach(
            (kind, all) -> {
              List<Integer> few = places.getOrDefault(kind, new ArrayList<>());
              Collections.shuffle(few, everyone.timeline.random());
              all.sort(byHours);
              for (int i = 0; i < few.size(); i++) {
                numbers[few.get(i)] = all.get((2 * i + 1) * all.size() / (2 * few.size()));
              }
            });
    return numbers;
  }

  private static Map<Integer, List<Integer>> byKind(Hardware hardware) {
    return IntStream.range(0, hardware.peers())
        .boxed()
        .collect(
            Collectors.groupingBy(
                pc -> 2 * hardware.zoneOf(pc) + (hardware.stores(pc) ? 1 : 0),
                TreeMap::new,
                Collectors.toCollection(ArrayList::new)));
  }

  private static Comparator<Integer> byHours(Evening evening) {
    BitSet atStart = evening.presentAt(Evening.JOB_START);
    BitSet later = evening.presentAt(Evening.JOB_START + Evening.HORIZON_MILLIS);
    BitSet before = evening.presentAt(Evening.EXODUS_START);
    BitSet after = evening.presentAt(Evening.EXODUS_START + Evening.HORIZON_MILLIS);
    return Comparator.<Integer, Boolean>comparing(atStart::get)
        .thenComparing(pc -> later.get(pc))
        .thenComparing(pc -> before.get(pc))
        .thenComparing(pc -> after.get(pc));
  }

  private void replay(StorageOffice office) {
    int[] places = new int[whole.hardware().peers()];
    Arrays.fill(places, -1);
    IntStream.range(0, sampled.length).forEach(place -> places[sampled[place]] = place);
    replay(office, places, everyone.changes, StoragePc::undergo);
    replay(office, places, everyone.dozes, (desk, event) -> desk.doze(event.bringsBack()));
  }

  private static void replay(
      StorageOffice office,
      int[] places,
      List<Evening.Change> changes,
      BiConsumer<StoragePc, Trace.Event> effect) {
    for (Evening.Change change : changes) {
      if (places[change.pc()] >= 0) {
        StoragePc desk = office.desks.get(places[change.pc()]);
        office.timeline.after(change.millis(), () -> effect.accept(desk, change.event()));
      }
    }
  }

  private Evening enlarge(Evening evening) {
    return everyone.evening(
        evening.day(),
        evening.holders().stream()
            .map(few -> IntList.of(few.intStream().map(place -> sampled[place]).toArray()))
            .toList());
  }
}
