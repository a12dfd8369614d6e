package org.deskfarm.lab.night;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.lab.office.Miniature;
import org.deskfarm.lab.office.OfficeForecast;
import org.deskfarm.lab.office.Scenario;
import org.jspecify.annotations.Nullable;

/** Plays the office model's days, and each evening's job again at full size. */
public final class Nights {
  /** The store takes some days to add its fourth copies, and to learn who goes home. */
  private static final int LEARNING_DAYS = 3;

  /**
   * What the nights came to.
   *
   * @param days the office's days, with the job's times as they were at full size
   * @param worst the slowest night
   */
  public record Result(OfficeForecast days, NightReport worst) {}

  /** Bound while nights are played only to make the leader's own code hot. */
  private static final ScopedValue<Boolean> REHEARSAL = ScopedValue.newInstance();

  private Nights() {}

  /**
   * In the nights that {@code action} plays, the leader is the product's own classes, whose steps
   * take no time. Its messages are encoded and parsed, as a real one's are.
   */
  public static void rehearse(Callable<?> action) throws Exception {
    var _ = ScopedValue.where(REHEARSAL, true).call(action::call);
  }

  static boolean rehearsing() {
    return REHEARSAL.isBound();
  }

  public static Result play(
      Scenario scenario, Night.@Nullable Exodus exodus, int otherJobs, Consumer<String> progress) {
    int first = scenario.learns() ? LEARNING_DAYS : 0;
    List<NightReport> nights = new ArrayList<>();
    List<OfficeForecast.Day> days = new ArrayList<>();
    var passed = new AtomicInteger();
    OfficeForecast coarse =
        Miniature.run(
            scenario.withNights(first + scenario.nights()),
            (day, evening) -> {
              if (passed.incrementAndGet() <= first) {
                progress.accept(
                    "day %d of %d before the first night".formatted(passed.get(), first));
              } else {
                nights.add(Night.play(scenario, evening.get(), exodus, otherJobs, progress));
                days.add(withJob(day, nights.getLast()));
              }
            });
    long failed =
        nights.stream().filter(night -> night.job().getState() == JobState.FAILED).count();
    return new Result(
        new OfficeForecast(days, coarse.violations() + failed),
        Collections.max(nights, Comparator.comparingDouble(NightReport::seconds)));
  }

  private static OfficeForecast.Day withJob(OfficeForecast.Day day, NightReport night) {
    return new OfficeForecast.Day(
        night.committed(),
        night.seconds() / Duration.ofHours(1).toSeconds(),
        night.committed() ? night.bottleneck() : day.bottleneck(),
        day.copies(),
        day.fullestDisk(),
        day.copyBytes(),
        day.parityBytes(),
        day.rebuildBytes(),
        day.morningBytes(),
        day.noon(),
        day.strandedGroups(),
        day.historyCopies());
  }
}
