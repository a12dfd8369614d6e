package org.deskfarm.core.jobs.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.time.PhaseTable.Part;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.LatePc.Reason;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.SlotUse;
import org.deskfarm.format.wire.TimedTask;

/** Compares a phase's PCs with the median one: which were slow, and why the last were last. */
final class LatePcs {
  private static final int NAMED = 3;

  /** So many PCs show well enough what is usual. */
  private static final int MOST_SAMPLED = 500;

  /** Like PCs differ by less than this. */
  private static final double SLOWER = 1.3;

  /** A cause must account for this much of a PC's lateness. The rest is waiting. */
  private static final double LEAST_PART = 1.0 / 3;

  private final List<Part> parts;
  private final List<Part> sample;
  private final long start;
  private final double usualPace;
  private final double meanPace;
  private final double stretch;
  private final double taskMillis;
  private final double busyMillis;

  /** By use, the time of the mean slot until its PC had finished. */
  private final double[] meanUses = new double[PcRow.USES];

  LatePcs(List<Part> parts, long start) {
    this.start = start;
    int stride = Math.ceilDiv(parts.size(), MOST_SAMPLED);
    sample =
        IntStream.range(0, parts.size() / stride).mapToObj(i -> parts.get(i * stride)).toList();
    sample.forEach(part -> PhaseTable.add(part, start, part.end(), meanUses));
    int slots = sample.stream().mapToInt(part -> part.row().slots()).sum();
    Arrays.setAll(meanUses, use -> meanUses[use] / slots);
    this.parts = parts;
    usualPace = median(row -> row.latest().getUsualPace());
    meanPace = median(LatePcs::meanPace);
    stretch = median(row -> row.latest().getStretch());
    taskMillis = median(LatePcs::taskMillis);
    busyMillis = median(LatePcs::busyMillis);
  }

  void addTo(PhaseTime.Builder table) {
    long half = table.getHalfMillis();
    List<Part> slow = parts.stream().filter(part -> slowness(part.row()) >= SLOWER).toList();
    table.setSlowPcs(slow.size());
    greatest(slow.stream(), part -> slowness(part.row()))
        .forEach(part -> table.addSlowest(describe(part, half)));
    parts.stream()
        .map(part -> part.row().latest().getLargest())
        .max(Comparator.comparingLong(TimedTask::getRecords))
        .ifPresent(table::setLargest);
    if (table.getFinished()) {
      greatest(parts.stream().filter(PhaseTable::finishes), part -> (double) part.end())
          .forEach(part -> table.addLast(describe(part, half)));
    }
  }

  private LatePc describe(Part part, long half) {
    PcRow row = part.row();
    double[] excess = new double[PcRow.USES];
    PhaseTable.add(part, start, part.end(), excess);
    Arrays.setAll(excess, use -> excess[use] / row.slots() - meanUses[use]);
    int most = SlotUse.USE_SENDING_VALUE;
    for (int use = most; use < PcRow.USES; use++) {
      most = excess[use] > excess[most] ? use : most;
    }
    return LatePc.newBuilder()
        .setPeer(row.peer)
        .setReason(reason(part, part.end() - half))
        .setFinishedMillis(part.end())
        .setSlowness((float) slowness(row))
        .setLongest(row.latest().getLongest())
        .setLastRepeat(row.latest().getLastRepeat())
        .setMostWaitedValue(most)
        .setBusyMillis((long) busyMillis(row))
        .build();
  }

  /** The cause that explains the most time. */
  private Reason reason(Part part, long lateMillis) {
    PcRow row = part.row();
    PcTime account = row.latest();
    double least = LEAST_PART * lateMillis;
    double slowness = slowness(row);
    double absent = (double) row.slotMillis(SlotUse.USE_ABSENT_VALUE) / row.slots();
    double busy = Math.max(busyMillis(row), (double) account.getLongest().getMillis());
    double slower = slowness < SLOWER ? 0 : busy * (1 - 1 / slowness);
    double more =
        Math.max(longestOnUsualPc(row) - taskMillis, busyMillis(row) / slowness - busyMillis);
    if (part.left()
        || row.faults() > 0
        || account.getLastRepeat() == Repeat.AFTER_FAULT
        || absent > Math.max(least, slower)) {
      return Reason.FAULT;
    } else if (slower > Math.max(least, more)) {
      return Reason.SLOWER;
    }
    // One that took over from a late PC had been waiting for it.
    return more >= least && more >= 0 && account.getLastRepeat() == Repeat.FIRST_TRY
        ? Reason.MORE_WORK
        : Reason.WAITING;
  }

  /** A PC is slower if its tasks are kept from the cores, or if their pace says so. */
  private double slowness(PcRow row) {
    return Math.max(1, Math.max(ratio(row.latest().getStretch(), stretch), byPace(row)));
  }

  /** A slower PC is slower at all its tasks, which tells it from one that had a dear task. */
  private double byPace(PcRow row) {
    PcTime account = row.latest();
    if (account.getTasks() < 2) {
      return 1;
    }
    // A dear task sways the mean, and the fixed cost of small ones sways the quartile.
    double times =
        Math.min(ratio(account.getUsualPace(), usualPace), ratio(meanPace(row), meanPace));
    // Beside a busy key all reduces are small, and their fixed cost says nothing of the PC.
    return account.getPhase() == Phase.REDUCE_PHASE
        ? Math.min(times, ratio(taskMillis(row), taskMillis))
        : times;
  }

  private double longestOnUsualPc(PcRow row) {
    return row.latest().getLongest().getMillis() / slowness(row);
  }

  private static double meanPace(PcRow row) {
    return (double) row.taskMillis() / Math.max(1, Math.max(row.tasks(), row.records()));
  }

  private static double taskMillis(PcRow row) {
    return (double) row.taskMillis() / Math.max(1, row.tasks());
  }

  /** With tasks that were stopped or still run, which may be all that a very slow PC has had. */
  private static double busyMillis(PcRow row) {
    long held =
        row.slotMillis(SlotUse.USE_COMPUTING_VALUE)
            + row.slotMillis(SlotUse.USE_CORES_VALUE)
            + row.slotMillis(SlotUse.USE_PROGRAM_VALUE);
    return (double) Math.max(held, row.taskMillis()) / row.slots();
  }

  private static double ratio(double value, double usual) {
    return usual == 0 ? 1 : value / usual;
  }

  /** Of those that are known, and the lower of two. */
  private double median(ToDoubleFunction<PcRow> figure) {
    double[] known =
        sample.stream().map(Part::row).mapToDouble(figure).filter(it -> it > 0).sorted().toArray();
    return known.length == 0 ? 0 : known[(known.length - 1) / 2];
  }

  private static Stream<Part> greatest(Stream<Part> parts, ToDoubleFunction<Part> figure) {
    List<Part> best = new ArrayList<>();
    Comparator<Part> order = Comparator.comparingDouble(figure).reversed();
    parts.forEach(
        part -> {
          if (best.size() < NAMED || order.compare(part, best.getLast()) < 0) {
            best.add(part);
            best.sort(order);
            best.subList(Math.min(NAMED, best.size()), best.size()).clear();
          }
        });
    return best.stream();
  }
}
