package org.deskfarm.cli.jobs;

import static java.util.stream.Collectors.joining;
import static org.deskfarm.cli.jobs.Explanation.percent;
import static org.deskfarm.cli.text.Units.count;
import static org.deskfarm.cli.text.Units.duration;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.LostAttempt;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.SlotUse;
import org.deskfarm.format.wire.TimedTask;

/** Puts what a job's table shows into words. */
final class PhaseFindings {
  /** A loss is worth a line if it is this long, and this much of its phase. */
  private static final long NOTICEABLE_MILLIS = 1_000;

  private static final double NOTICEABLE_SHARE = 0.15;

  /** A reduce with this many times the others' mean of records is out of the ordinary. */
  private static final int SKEW = 3;

  private static final long FEW_RECORDS = 10_000;

  private PhaseFindings() {}

  static Stream<String> of(List<PhaseView> phases) {
    return Stream.concat(
        mainUses(phases).stream(),
        phases.stream()
            .flatMap(phase -> Stream.of(slowPcs(phase), skew(phase), tail(phase)))
            .flatMap(Optional::stream));
  }

  /** Stages that ran side by side each count their own time. */
  private static Optional<String> mainUses(List<PhaseView> phases) {
    List<SlotUse> uses =
        Arrays.stream(SlotUse.values())
            .filter(use -> use != SlotUse.UNRECOGNIZED)
            .sorted(Comparator.comparingDouble(use -> -millis(phases, use)))
            .toList();
    double all = uses.stream().mapToDouble(use -> millis(phases, use)).sum();
    String main =
        uses.stream()
            .filter(use -> all > 0 && millis(phases, use) >= NOTICEABLE_SHARE * all)
            .map(use -> percent(millis(phases, use) / all) + " " + activity(use))
            .collect(joining(", "));
    return main.isEmpty()
        ? Optional.empty()
        : Optional.of("Time: its PCs' slots spent " + main + ".");
  }

  private static double millis(List<PhaseView> phases, SlotUse use) {
    return phases.stream().mapToDouble(phase -> phase.millis(use)).sum();
  }

  private static Optional<String> slowPcs(PhaseView phase) {
    PhaseTime time = phase.time();
    List<LatePc> slow =
        time.getSlowestList().stream().filter(pc -> noticeable(lostMillis(pc), phase)).toList();
    if (slow.isEmpty()) {
      return Optional.empty();
    }
    int more = slow.size() == time.getSlowestCount() ? time.getSlowPcs() - slow.size() : 0;
    return Optional.of(
        "Slower: at %s, %s as long as most PCs%s."
            .formatted(
                phase.tasks(),
                slow.stream()
                    .map(
                        pc ->
                            String.format(
                                Locale.ROOT,
                                "PC %s took %.1f times",
                                pc.getPeer(),
                                pc.getSlowness()))
                    .collect(joining(" and ")),
                more > 0 ? ", and " + count(more, "more PC") + " lagged too" : ""));
  }

  private static double lostMillis(LatePc pc) {
    return Math.max(pc.getBusyMillis(), pc.getLongest().getMillis()) * (1 - 1.0 / pc.getSlowness());
  }

  private static Optional<String> skew(PhaseView phase) {
    PhaseTime time = phase.time();
    TimedTask largest = time.getLargest();
    int others = time.getTasks() - 1;
    if (!phase.reduces()
        || !time.getFinished()
        || others < 1
        || largest.getRecords() < FEW_RECORDS
        || largest.getRecords() < SKEW * (time.getRecords() - largest.getRecords()) / others) {
      return Optional.empty();
    }
    return Optional.of(
        ("Skew: %s had %s of the records and took %s, where the other %,d took %s on average."
                + " A finer key or a combiner would spread it.")
            .formatted(
                phase.task(largest.getNumber()),
                percent((double) largest.getRecords() / time.getRecords()),
                duration(largest.getMillis()),
                others,
                duration((time.getTaskMillis() - largest.getMillis()) / others)));
  }

  /** A few PCs have no 90% short of the last, so the tail is taken from the half. */
  private static Optional<String> tail(PhaseView phase) {
    PhaseTime time = phase.time();
    long millis = time.getLastMillis() - time.getHalfMillis();
    if (time.getLastCount() == 0 || !noticeable((double) millis, phase)) {
      return Optional.empty();
    }
    LatePc last = time.getLast(0);
    return Optional.of(
        "Tail: %s went on for %s after half of the PCs had finished. PC %s was last: %s."
            .formatted(phase.tasks(), duration(millis), last.getPeer(), why(last, phase)));
  }

  private static String why(LatePc pc, PhaseView phase) {
    PhaseTime time = phase.time();
    LostAttempt lost = pc.getRedid();
    if (redidAnothers(pc)) {
      return "it did a task again that PC %s had begun %s before, and %s"
          .formatted(
              lost.getPeer(),
              duration(lost.getMillis()),
              lost.getDeparted()
                  ? "lost by going away"
                  : pc.getLastRepeat() == Repeat.AFTER_FAULT ? "failed at" : "was late with");
    }
    return switch (pc.getReason()) {
      case SLOWER -> "it is slower";
      case MORE_WORK ->
          "it had more work. %s took %s, and the mean task %s"
              .formatted(
                  "Its " + phase.task(pc.getLongest().getNumber()),
                  duration(pc.getLongest().getMillis()),
                  duration(time.getTaskMillis() / Math.max(1, time.getTasks())));
      case FAULT ->
          pc.getLastRepeat() == Repeat.AFTER_FAULT
              ? "it did work again that had failed or been lost"
              : "it was away for a while, or a task failed on it";
      case WAITING, UNRECOGNIZED ->
          pc.getLastRepeat() == Repeat.AFTER_DELAY
              ? "it took over a task that was late on another PC"
              : "it spent longer than others " + activity(pc.getMostWaited());
    };
  }

  /** Whether that is why it was late. */
  static boolean redidAnothers(LatePc pc) {
    return pc.hasRedid()
        && !pc.getRedid().getPeer().equals(pc.getPeer())
        && (pc.getReason() == LatePc.Reason.FAULT || pc.getReason() == LatePc.Reason.WAITING);
  }

  /** How long the phase waited at its end for a task whose PC had gone away. */
  static long awaitedAbsentMillis(PhaseView phase) {
    PhaseTime time = phase.time();
    return time.getLastCount() == 0 || !time.getLast(0).getRedid().getDeparted()
        ? 0
        : Math.min(
            time.getLast(0).getRedid().getMillis(), time.getLastMillis() - time.getHalfMillis());
  }

  private static boolean noticeable(double millis, PhaseView phase) {
    return millis >= Math.max(NOTICEABLE_MILLIS, NOTICEABLE_SHARE * phase.millis());
  }

  private static String activity(SlotUse use) {
    return switch (use) {
      case USE_COMPUTING -> "computing";
      case USE_SENDING -> "fetching and storing";
      case USE_DISK -> "on the disk";
      case USE_LEADER -> "waiting for the leader";
      case USE_CORES -> "waiting for a core";
      case USE_MEMORY -> "waiting for memory";
      case USE_OTHER_PCS -> "waiting for other PCs to give or take data";
      case USE_OTHER_TASKS -> "waiting for the job's other tasks";
      case USE_OTHER_JOBS -> "on other jobs";
      case USE_PROGRAM -> "in tasks that slept or waited by themselves";
      case USE_ABSENT, UNRECOGNIZED -> "away";
    };
  }
}
