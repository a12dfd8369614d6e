package org.deskfarm.core.jobs.time;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SlotUse;

/** One running job's accounts under one leader. Times count from the job's submit. */
public final class JobTime {
  private static final List<Phase> PHASES =
      List.of(Phase.SAMPLE_PHASE, Phase.MAP_PHASE, Phase.REDUCE_PHASE);

  final Repeats repeats = new Repeats();
  private final Map<Phase, Map<String, PcRow>> rows = new EnumMap<>(Phase.class);

  /** The tables of finished phases, for as long as no PC adds to them. */
  private final Map<Phase, PhaseTime> settled = new EnumMap<>(Phase.class);

  private final Set<Phase> ended = EnumSet.noneOf(Phase.class);

  /** When each finished phase was first seen to be so. A beaten attempt may run on after that. */
  private final Map<Phase, Long> overBy = new EnumMap<>(Phase.class);

  void watch(Predicate<Phase> finished, long now) {
    for (Phase phase : PHASES) {
      if (finished.test(phase)) {
        overBy.putIfAbsent(phase, now);
      } else {
        overBy.remove(phase);
      }
    }
  }

  public void heard(String peer, Report report, PcTime account, long now) {
    Map<String, PcRow> phase = rows.computeIfAbsent(account.getPhase(), _ -> new LinkedHashMap<>());
    PcRow row = phase.get(peer);
    long absent = row == null ? 0 : absentMillis(row.latest());
    if (ended.contains(account.getPhase()) && absentMillis(account) > absent) {
      // It has slept through the phase's end, so nothing was waiting for it.
      return;
    }
    settled.remove(account.getPhase());
    if (row == null) {
      phase.put(peer, new PcRow(peer, report, account, now));
    } else {
      row.update(report, account, now);
    }
  }

  public int size() {
    return rows.values().stream().mapToInt(Map::size).sum();
  }

  /**
   * A new leader hears nothing from the PCs that have left, so a phase that the log has whole stays
   * as it is there, unless more has been done for it.
   */
  public List<PhaseTime> phases(
      JobFigures logged, Predicate<Phase> finished, Predicate<String> present, long now) {
    List<PhaseTime> phases = new ArrayList<>();
    // PCs forget a job when it fails, so what came before a retry is not in their accounts.
    long earliest = logged.getRetries() > 0 ? now : logged.getAfterMillis();
    watch(finished, now);
    for (Phase phase : PHASES) {
      PhaseTime table =
          logged.getPhasesList().stream()
              .filter(each -> each.getPhase() == phase)
              .findFirst()
              .orElse(null);
      Map<String, PcRow> heard = rows.get(phase);
      if (finished.test(phase) && settled.containsKey(phase)) {
        table = settled.get(phase);
      } else if (heard != null
          && (table == null || !table.getFinished() || hasMore(heard, table))) {
        long latest = overBy.getOrDefault(phase, now);
        PhaseTime.Builder made =
            PhaseTable.of(heard.values(), earliest, finished.test(phase), present, latest);
        made.getLastBuilderList().forEach(pc -> repeats.explain(phase, pc));
        table = made.setPhase(phase).build();
      }
      if (table != null) {
        phases.add(table);
        if (table.getFinished()) {
          settled.put(phase, table);
          ended.add(phase);
        }
        earliest = logged.getRetries() > 0 ? now : table.getLastMillis();
      }
    }
    return phases;
  }

  private static long absentMillis(PcTime account) {
    return PcRow.slotMillis(account, SlotUse.USE_ABSENT_VALUE);
  }

  private static boolean hasMore(Map<String, PcRow> heard, PhaseTime table) {
    int tasks = heard.values().stream().mapToInt(PcRow::tasks).sum();
    return tasks > table.getTasks()
        || (tasks == table.getTasks() && heard.size() >= table.getPcs());
  }
}
