package org.deskfarm.lab.office;

import static org.deskfarm.lab.office.Clock.DAY;
import static org.deskfarm.lab.office.Clock.HOUR;
import static org.deskfarm.lab.office.Clock.MINUTE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.local.Trace.Event;
import org.deskfarm.lab.office.Scenario.Routine;
import org.deskfarm.lab.sim.Timeline;

/** Takes PCs away and brings them back. It has its own dice, so policies meet the same absences. */
final class Absences {
  private static final double LEAVING_PER_HOUR = 0.15;
  private static final double DISKS_LOST_PER_DAY = 0.001;
  private static final double LEAVING_AT_FIVE = 0.3;
  private static final double OFF_IN_A_COMPANY = 0.54;
  private static final int HOURS_OF_LEAVING = 3;
  private static final long DARK_FROM = 16 * HOUR;
  private static final double TRUE_TO_HABIT = 0.9;
  private static final double IN_USE_BY_DAY = 0.75;
  private static final long REBOOT_MILLIS = 90_000;
  private static final int DAYS_BETWEEN_REBOOTS = 30;

  /** Two in three fall silent, as when a lid is closed. The others are shut down or taken back. */
  private static final List<Event> WAYS_TO_LEAVE =
      List.of(Event.SLEEP, Event.SLEEP, Event.SLEEP, Event.SLEEP, Event.CRASH, Event.LEAVE);

  private final Timeline timeline;
  private final RandomGenerator random;
  private final Routine routine;
  private final Premises premises;
  private final double offAtNight;
  private final List<StoragePc> desks;
  private final Set<StoragePc> usualLeavers;
  private final Set<StoragePc> inUseByDay;

  Absences(Timeline timeline, Scenario scenario, List<StoragePc> desks) {
    this.timeline = timeline;
    routine = scenario.routine();
    premises = scenario.hardware().premises();
    offAtNight = routine == Routine.COMPANY ? OFF_IN_A_COMPANY : LEAVING_AT_FIVE;
    this.desks = desks;
    random = timeline.random().split();
    usualLeavers = draw(offAtNight);
    inUseByDay = draw(routine == Routine.BUSY || routine == Routine.COMPANY ? IN_USE_BY_DAY : 0);
  }

  /** To be called at the first midnight. */
  void start(Trace trace) {
    play(trace);
    if (premises.dark() != null) {
      timeline.after(DARK_FROM, this::darken);
    }
    if (routine == Routine.CALM) {
      return;
    }
    planDay();
    atRandom(HOUR / LEAVING_PER_HOUR, this::leaveCasually);
    atRandom(DAY / DISKS_LOST_PER_DAY, desk -> desk.loseDisk(DAY));
  }

  /** A trace numbers one floor's PCs first. Whatever takes a PC away, it goes at once. */
  private void play(Trace trace) {
    List<StoragePc> byFloor =
        desks.stream().sorted(Comparator.comparingInt(pc -> pc.floor)).toList();
    Set<StoragePc> away = new HashSet<>();
    for (Trace.Step step : trace.steps()) {
      StoragePc desk = byFloor.get(step.peer());
      boolean returns = step.event().bringsBack();
      timeline.after(
          Clock.JOB_START + step.at().toMillis(),
          () -> {
            if (returns && away.remove(desk)) {
              desk.arrive();
            } else if (!returns && away.add(desk)) {
              desk.leave(step.event());
            }
          });
    }
  }

  private void darken() {
    long day = timeline.millis() / DAY;
    for (StoragePc desk : desks) {
      if (premises.dark() == Tier.SITE
          ? desk.site == day % premises.sites()
          : desk.floor == day % premises.floors()) {
        desk.leaveFor(DAY + Clock.MORNING - DARK_FROM, Event.SLEEP);
      }
    }
    timeline.after(DAY, this::darken);
  }

  private void planDay() {
    boolean reboots = timeline.millis() / DAY % DAYS_BETWEEN_REBOOTS == DAYS_BETWEEN_REBOOTS - 1;
    for (StoragePc desk : desks) {
      long homeTime = (17 + desk.site % HOURS_OF_LEAVING) * HOUR;
      if (inUseByDay.contains(desk)) {
        plan(desk, 8 * HOUR + random.nextLong(HOUR), homeTime + random.nextLong(10 * MINUTE));
      }
      if (random.nextDouble() < chanceOfLeavingAtFive(desk)) {
        long from = homeTime + random.nextLong(10 * MINUTE);
        long until = DAY + morning();
        timeline.after(from, () -> desk.goOffFor(until - from, anyWay()));
      }
      if (reboots) {
        long from = Clock.JOB_START + random.nextLong(HOUR);
        timeline.after(from, () -> desk.leaveFor(REBOOT_MILLIS, Event.CRASH));
      }
    }
    timeline.after(DAY, this::planDay);
  }

  private double chanceOfLeavingAtFive(StoragePc desk) {
    if (routine == Routine.ANY) {
      return offAtNight;
    }
    return usualLeavers.contains(desk)
        ? TRUE_TO_HABIT
        : offAtNight * (1 - TRUE_TO_HABIT) / (1 - offAtNight);
  }

  private void leaveCasually(StoragePc desk) {
    double kind = random.nextDouble();
    long millis;
    if (kind < 0.4) {
      millis = REBOOT_MILLIS;
    } else if (kind < 0.65) {
      millis = random.nextLong(5 * MINUTE, 15 * MINUTE);
    } else if (kind < 0.9) {
      millis = (long) (90 * MINUTE * Math.exp(0.5 * random.nextGaussian()));
    } else {
      millis = Math.floorMod(morning() - timeline.millis(), DAY);
    }
    if (desk.present()) {
      desk.leaveFor(millis, anyWay());
    }
  }

  private long morning() {
    return 7 * HOUR + random.nextLong(2 * HOUR);
  }

  private void plan(StoragePc desk, long from, long until) {
    timeline.after(from, () -> desk.leaveFor(until - from, anyWay()));
  }

  /** By the moment, which is itself drawn. Only a night at full size tells the ways apart. */
  private Event anyWay() {
    return WAYS_TO_LEAVE.get(Math.floorMod(timeline.millis(), WAYS_TO_LEAVE.size()));
  }

  /** Something that befalls each PC once in this many milliseconds, on average. */
  private void atRandom(double meanMillis, Consumer<StoragePc> event) {
    timeline.after(
        Math.round(random.nextExponential() * meanMillis / desks.size()),
        () -> {
          event.accept(desks.get(random.nextInt(desks.size())));
          atRandom(meanMillis, event);
        });
  }

  private Set<StoragePc> draw(double share) {
    var shuffled = new ArrayList<>(desks);
    Collections.shuffle(shuffled, random);
    return Set.copyOf(shuffled.subList(0, (int) Math.round(share * desks.size())));
  }
}
