package org.deskfarm.core.jobs.time;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobRecordOrBuilder;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Tally;

/**
 * Keeps the PCs' accounts of the running jobs in the leader's memory. A new leader has them again
 * with each new session. The log gets only the table, now and then, on a record that goes anyway.
 */
public final class Timekeeper {
  /** A table costs a few microseconds for each account, so a large job has fewer. */
  private static final long LEAST_GAP_MILLIS = 2_000;

  private static final long GAP_MILLIS_PER_ACCOUNT = 1;

  private static final class Entry {
    final LoggedJob job;
    final long submittedAt;
    final JobTime time = new JobTime();
    List<PhaseTime> shown = List.of();
    long shownUntil = Long.MIN_VALUE;
    long dueAt;
    boolean mapsLogged;

    Entry(LoggedJob job, long submittedAt) {
      this.job = job;
      this.submittedAt = submittedAt;
    }
  }

  private final Loop loop;
  private final Predicate<String> present;
  private final Map<Long, Entry> entries = new HashMap<>();

  /** For each job or query, the loop's CPU time that has been logged or came before it. */
  private final Map<Long, Long> cpuLogged = new HashMap<>();

  /** {@code present} says whether a peer is in a session, and answers. */
  public Timekeeper(Loop loop, Predicate<String> present) {
    this.loop = loop;
    this.present = present;
  }

  /** This leader begins to run the job. */
  public void open(LoggedJob job) {
    long age = loop.wallClock() - job.history.view().getSubmittedMillis();
    var entry = new Entry(job, loop.now() - age);
    entry.dueAt = loop.now() + LEAST_GAP_MILLIS;
    entries.put(job.id(), entry);
    cpuLogged.computeIfAbsent(StageIds.shown(job.id()), _ -> loop.cpuMicros());
  }

  public void retain(LongPredicate unfinished) {
    entries.keySet().removeIf(job -> !unfinished.test(job));
    cpuLogged.keySet().removeIf(job -> !unfinished.test(job));
  }

  public Repeats repeats(long job) {
    Entry entry = entries.get(job);
    return entry == null ? new Repeats() : entry.time.repeats;
  }

  public void reported(String peer, Report report) {
    for (int i = 0; i < report.getTimesCount(); i++) {
      PcTime account = report.getTimes(i);
      Entry entry = entries.get(account.getJob());
      if (entry != null) {
        long now = loop.now() - entry.submittedAt;
        entry.time.watch(phase -> finished(entry.job, phase), now);
        entry.time.heard(peer, report, account, now);
      }
    }
  }

  /** Adds the table if it is due, or if the record may end the job. */
  public void addTo(Tally.Builder tally, JobRecordOrBuilder record) {
    Entry entry = entries.get(record.getJob());
    if (entry == null) {
      return;
    }
    boolean mapped = entry.job.winners.mapsComplete();
    boolean ends = record.hasCommit() || record.hasStop() || record.hasCancel();
    // Failures can come in thousands, so only a small job pays for a table with each.
    boolean mayEnd = record.hasFailed() && entry.time.size() < LEAST_GAP_MILLIS / 10;
    if (ends || mayEnd || mapped != entry.mapsLogged || loop.now() >= entry.dueAt) {
      entry.mapsLogged = mapped;
      entry.dueAt =
          loop.now() + Math.max(LEAST_GAP_MILLIS, GAP_MILLIS_PER_ACCOUNT * entry.time.size());
      long shown = StageIds.shown(record.getJob());
      long cpu = unloggedCpuMicros(shown);
      cpuLogged.computeIfPresent(shown, (_, logged) -> logged + cpu);
      tally.addAllPhases(phases(entry)).setLeaderCpuMicros(cpu);
    }
  }

  public long unloggedCpuMicros(long job) {
    Long logged = cpuLogged.get(job);
    return logged == null ? 0 : loop.cpuMicros() - logged;
  }

  /** As of now, or for a large job lately, since a dashboard asks every second. */
  public List<PhaseTime> phases(LoggedJob job) {
    Entry entry = entries.get(job.id());
    if (entry == null) {
      return job.history.view().getFigures().getPhasesList();
    }
    if (loop.now() >= entry.shownUntil) {
      entry.shown = phases(entry);
      entry.shownUntil = loop.now() + GAP_MILLIS_PER_ACCOUNT * entry.time.size();
    }
    return entry.shown;
  }

  private List<PhaseTime> phases(Entry entry) {
    LoggedJob job = entry.job;
    return entry.time.phases(
        job.history.view().getFigures(),
        phase -> finished(job, phase),
        present,
        loop.now() - entry.submittedAt);
  }

  private static boolean finished(LoggedJob job, Phase phase) {
    return switch (phase) {
      case SAMPLE_PHASE -> job.shuffle.laidOut() && !job.kept.unchecked();
      case MAP_PHASE -> job.winners.mapsComplete();
      case REDUCE_PHASE, UNRECOGNIZED -> job.winners.complete();
    };
  }
}
