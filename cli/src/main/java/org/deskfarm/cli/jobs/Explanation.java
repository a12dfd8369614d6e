package org.deskfarm.cli.jobs;

import static java.util.stream.Collectors.joining;
import static org.deskfarm.cli.text.Units.duration;

import java.util.Comparator;
import java.util.List;
import org.deskfarm.cli.text.Escapes;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.SlotUse;

/** Says where a job's time went. */
final class Explanation {
  private static final double LEAST_SHARE = 0.005;

  private final JobStatus job;
  private final List<PhaseView> phases;

  Explanation(JobStatus job) {
    this.job = job;
    phases = PhaseView.of(job);
  }

  @Override
  public String toString() {
    String headline =
        job.getState() == JobState.RUNNING ? JobText.progress(job) : JobText.outcome(job);
    return String.join(
        "\n",
        headline + "\n",
        phaseTable() + lastPcs(),
        Findings.of(job).stream().map(Escapes::line).collect(joining("\n")));
  }

  private String phaseTable() {
    var table = new TextTable("lrrrrrrrrl");
    table.row(
        "PHASE", "PCS", "HALF", "90%", "LAST", "COMPUTING", "SENDING", "DISK", "WAITING", "FOR");
    for (PhaseView phase : phases) {
      PhaseTime time = phase.time();
      table.row(
          phase.title(),
          time.getPcs(),
          time.getFinished() ? duration(time.getHalfMillis()) : "-",
          time.getFinished() ? duration(time.getNinetyMillis()) : "-",
          time.getFinished() ? duration(time.getLastMillis()) : "-",
          percent(phase.share(SlotUse.USE_COMPUTING)),
          percent(phase.share(SlotUse.USE_SENDING)),
          percent(phase.share(SlotUse.USE_DISK)),
          percent(phase.waiting()),
          PhaseView.WAITS.stream()
              .filter(use -> phase.share(use) >= LEAST_SHARE)
              .sorted(Comparator.comparingDouble(phase::share).reversed())
              .map(use -> PhaseView.spoken(use) + " " + percent(phase.share(use)))
              .collect(joining(", ")));
    }
    String leader = duration(job.getFigures().getLeaderCpuMicros() / 1_000);
    return phases.isEmpty()
        ? table + "No PC's time has been measured for it.\n"
        : table + "The leader's deciding thread used " + leader + " of CPU meanwhile.\n";
  }

  private String lastPcs() {
    var table = new TextTable("llrl");
    table.row("LAST IN", "PC", "AT", "REASON");
    boolean any = false;
    for (PhaseView phase : phases) {
      for (LatePc pc : phase.time().getPcs() > 1 ? phase.time().getLastList() : List.<LatePc>of()) {
        any = true;
        table.row(
            phase.title(),
            pc.getPeer(),
            duration(pc.getFinishedMillis()),
            PhaseView.spoken(pc.getReason())
                + (PhaseFindings.redidAnothers(pc) ? ", on PC " + pc.getRedid().getPeer() : ""));
      }
    }
    return any ? "\n" + table : "";
  }

  static String percent(double share) {
    return Math.round(100 * share) + "%";
  }
}
