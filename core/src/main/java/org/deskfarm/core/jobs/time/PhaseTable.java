package org.deskfarm.core.jobs.time;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.SlotUse;

/** Sums the PCs' accounts of one phase up. Times count from the job's submit. */
final class PhaseTable {
  /**
   * One PC's part.
   *
   * @param end when it finished; or the phase's end, if it never did
   * @param left it went away in the middle of its work
   */
  record Part(PcRow row, long end, boolean left) {}

  private PhaseTable() {}

  /**
   * The rows must not be empty.
   *
   * @param earliest when the phase could first have begun
   * @param latest when it was over at the latest, or now
   */
  static PhaseTime.Builder of(
      Collection<PcRow> rows,
      long earliest,
      boolean finished,
      Predicate<String> present,
      long latest) {
    long start = Math.max(0, rows.stream().mapToLong(PcRow::beganAt).reduce(earliest, Math::min));
    long end =
        !finished
            ? latest
            : rows.stream()
                .filter(row -> row.latest().hasFinishedAgo())
                .mapToLong(PcRow::finishedAt)
                .max()
                .orElse(latest);
    long last = Math.max(start, Math.min(end, latest));
    List<Part> parts = rows.stream().map(row -> part(row, start, last, finished, present)).toList();
    long[] ends =
        parts.stream().filter(PhaseTable::finishes).mapToLong(Part::end).sorted().toArray();
    var table =
        PhaseTime.newBuilder()
            .setPcs(parts.size())
            .setStartMillis(start)
            .setFinished(finished)
            .setHalfMillis(ends.length == 0 ? last : ends[Math.ceilDiv(ends.length, 2) - 1])
            .setNinetyMillis(ends.length == 0 ? last : ends[Math.ceilDiv(9 * ends.length, 10) - 1])
            .setLastMillis(last);
    double[] sums = new double[PcRow.USES];
    int tasks = 0;
    long records = 0;
    long taskMillis = 0;
    for (Part part : parts) {
      add(part, start, table.getNinetyMillis(), sums);
      tasks += part.row.tasks();
      records += part.row.records();
      taskMillis += part.row.taskMillis();
    }
    table.setTasks(tasks).setRecords(records).setTaskMillis(taskMillis);
    for (double sum : sums) {
      table.addSlotMillis(Math.round(sum));
    }
    new LatePcs(parts, start).addTo(table);
    return table;
  }

  private static Part part(
      PcRow row, long start, long last, boolean finished, Predicate<String> present) {
    PcTime account = row.latest();
    // Once the phase is over, a PC that still works at it has lost to a backup, or is one.
    boolean backsUp = account.getWorking() && account.getLatestRepeat() == Repeat.AFTER_DELAY;
    boolean done = finished && account.hasFinishedAgo() && (backsUp || !account.getWorking());
    return new Part(
        row,
        done ? Math.clamp(row.finishedAt(), start, last) : last,
        account.getWorking() && !present.test(row.peer));
  }

  /** One that left, or that only ran a backup in vain, has no finish to count. */
  static boolean finishes(Part part) {
    PcTime account = part.row.latest();
    return !part.left
        && (account.hasFinishedAgo() || account.getLatestRepeat() != Repeat.AFTER_DELAY);
  }

  /** Adds each moment of each of the PC's slots from {@code start} to {@code until}, once. */
  static void add(Part part, long start, long until, double[] sums) {
    PcRow row = part.row;
    long began = Math.clamp(row.beganAt(), start, until);
    long ended = Math.clamp(row.endedAt(), began, until);
    addLeadIn(row, row.beganAt() - start, began - start, sums);
    // A PC that still works has not said what it did lately. That is taken to be more of the same.
    boolean goesOn = row.latest().getWorking() && !part.left;
    double span = (double) ((goesOn ? until : ended) - began) * row.slots();
    double[] uses = new double[sums.length];
    double told = 0;
    for (int use = 0; use < sums.length; use++) {
      uses[use] = (double) row.slotMillis(use);
      told += uses[use];
    }
    // Its clock may have stood still while it slept, and no account covers a restart.
    double whole = Math.max(told, (double) (row.endedAt() - row.beganAt()) * row.slots());
    if (whole == 0) {
      sums[SlotUse.USE_LEADER_VALUE] += span;
    } else {
      for (int use = 0; use < sums.length; use++) {
        sums[use] += span * uses[use] / whole;
      }
      sums[SlotUse.USE_ABSENT_VALUE] += span * (whole - told) / whole;
    }
    if (!goesOn) {
      SlotUse after = part.left ? SlotUse.USE_ABSENT : SlotUse.USE_OTHER_TASKS;
      sums[after.getNumber()] += (double) (until - ended) * row.slots();
    }
  }

  /** What a PC did for the {@code millis} before its first task, of which so many count. */
  private static void addLeadIn(PcRow row, long millis, long counted, double[] sums) {
    if (counted == 0) {
      return;
    }
    PcTime first = row.first();
    long present = Math.clamp(first.getPresentBefore(), 0, millis);
    long others = Math.clamp(first.getOtherJobsBefore(), 0, present);
    long own = Math.clamp(first.getOwnJobBefore(), 0, present - others);
    SlotUse idle =
        first.getFirstRepeat() == Repeat.FIRST_TRY ? SlotUse.USE_LEADER : SlotUse.USE_OTHER_TASKS;
    double scale = (double) row.slots() * counted / millis;
    sums[SlotUse.USE_ABSENT_VALUE] += scale * (millis - present);
    sums[SlotUse.USE_OTHER_JOBS_VALUE] += scale * others;
    sums[SlotUse.USE_OTHER_TASKS_VALUE] += scale * own;
    sums[idle.getNumber()] += scale * (present - others - own);
  }
}
