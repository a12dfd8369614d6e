package org.deskfarm.cli.jobs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.SlotUse;

/**
 * One row of a job's table.
 *
 * @param stage counts a query's stages from 1, as they began; 0 in any other job
 */
record PhaseView(PhaseTime time, int stage) {
  static final List<SlotUse> WAITS =
      Arrays.stream(SlotUse.values())
          .filter(use -> use != SlotUse.UNRECOGNIZED && use.getNumber() > SlotUse.USE_DISK_VALUE)
          .toList();

  static List<PhaseView> of(JobStatus job) {
    List<Long> stages = new ArrayList<>(List.of(0L));
    List<PhaseView> views = new ArrayList<>();
    for (PhaseTime phase : job.getFigures().getPhasesList()) {
      if (!stages.contains(phase.getStage())) {
        stages.add(phase.getStage());
      }
      views.add(new PhaseView(phase, stages.indexOf(phase.getStage())));
    }
    return views;
  }

  /** As in JSON. */
  static String key(Enum<?> value) {
    return value.name().replaceAll("^USE_|_PHASE$", "").toLowerCase(Locale.ROOT);
  }

  static String spoken(Enum<?> value) {
    return key(value).replace('_', ' ').replace("pcs", "PCs");
  }

  boolean reduces() {
    return time.getPhase() == Phase.REDUCE_PHASE;
  }

  String name() {
    return key(time.getPhase());
  }

  String title() {
    return stage == 0 ? name() : "stage " + stage + " " + name();
  }

  /** Such as "the maps" or "the reduces of stage 2". */
  String tasks() {
    return "the " + name() + "s" + ofStage();
  }

  String task(int number) {
    return name() + " " + number + ofStage();
  }

  long millis() {
    return time.getLastMillis() - time.getStartMillis();
  }

  /** A phase that took no time at all is put down to the leader, so that the shares add up. */
  double share(SlotUse use) {
    long all = time.getSlotMillisList().stream().mapToLong(Long::longValue).sum();
    if (all == 0) {
      return use == SlotUse.USE_LEADER ? 1 : 0;
    }
    return (double) time.getSlotMillis(use.getNumber()) / all;
  }

  double waiting() {
    return WAITS.stream().mapToDouble(this::share).sum();
  }

  /** What its mean slot spent on this, up to the 90%. */
  double millis(SlotUse use) {
    return share(use) * (time.getNinetyMillis() - time.getStartMillis());
  }

  private String ofStage() {
    return stage == 0 ? "" : " of stage " + stage;
  }
}
