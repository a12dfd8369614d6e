package org.deskfarm.cli.lab;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.lab.night.NightReport;
import org.deskfarm.lab.night.Nights;
import org.deskfarm.lab.office.OfficeForecast;
import org.deskfarm.lab.office.OfficeForecast.Day;

/** What {@code deskfarm sim} prints. */
final class SimReport {
  private static final double TERABYTE = 1e12;

  private SimReport() {}

  static String line(int night, Day day) {
    return String.format(
        Locale.ROOT,
        "night %d: %s, held back by %s; %.2f copies; %s in the background; fullest disk %s; %s of"
            + " the history in reach at noon",
        night,
        day.onTime() ? hours(day.jobHours()) : "missed",
        day.bottleneck().words,
        day.copies(),
        Units.bytes(day.backgroundBytes()),
        Units.percent(day.fullestDisk()),
        share(day.noon().history()));
  }

  static JsonObject json(OfficeForecast forecast) {
    var json = new JsonObject();
    List<Day> days = forecast.days();
    json.addProperty("nights", days.size());
    json.addProperty("nights_on_time", forecast.nightsOnTime());
    json.addProperty("nights_on_time_with_every_chunk", forecast.nightsInReach());
    json.addProperty("job_hours_median", forecast.jobHours(50));
    json.addProperty("job_hours_p95", forecast.jobHours(95));
    json.addProperty("bottleneck", forecast.bottleneck().name().toLowerCase(Locale.ROOT));
    json.addProperty("copies", forecast.copies());
    json.addProperty("history_copies", days.getLast().historyCopies());
    json.addProperty("fullest_disk", days.getLast().fullestDisk());
    json.addProperty("background_tb_per_day", forecast.perDay(Day::backgroundBytes) / TERABYTE);
    json.addProperty("copying_tb_per_day", forecast.perDay(Day::copyBytes) / TERABYTE);
    json.addProperty("parity_tb_per_day", forecast.perDay(Day::parityBytes) / TERABYTE);
    json.addProperty("rebuilding_tb_per_day", forecast.perDay(Day::rebuildBytes) / TERABYTE);
    json.addProperty("morning_tb_per_day", forecast.perDay(Day::morningBytes) / TERABYTE);
    json.addProperty("noon_output_readable", forecast.perDay(day -> day.noon().output()));
    json.addProperty("noon_history_readable", forecast.perDay(day -> day.noon().history()));
    json.addProperty("noon_more_pcs_needed", days.getLast().noon().morePcsNeeded());
    json.addProperty("first_day_tb", days.getFirst().backgroundBytes() / TERABYTE);
    json.addProperty("promise_violations", forecast.violations());
    return json;
  }

  static JsonObject json(Nights.Result result) {
    JsonObject json = json(result.days());
    NightReport night = result.worst();
    JobStatus job = night.job();
    json.addProperty("chunks", night.chunks());
    json.addProperty("maps", job.getMapsDone());
    json.addProperty("ranges", job.getRanges());
    json.addProperty("local_read_share", night.localReadShare());
    json.addProperty("largest_range_over_even", night.unevenness());
    json.addProperty("finished_maps_rerun", job.getFigures().getFinishedMapsRerun());
    json.addProperty("backup_attempts", job.getFigures().getBackupAttempts());
    json.addProperty("false_departures", night.falseDepartures());
    json.addProperty("maps_minutes", job.getFigures().getMapsDoneMillis() / 60_000.0);
    json.addProperty("job_minutes", night.seconds() / 60);
    if (night.calmMillis() > 0) {
      json.addProperty("calm_minutes", night.calmMillis() / 60_000.0);
    }
    if (night.firstRunMillis() > 0) {
      json.addProperty("first_run_minutes", night.firstRunMillis() / 60_000.0);
      json.addProperty(
          "reused_share", (double) job.getFigures().getReusedInputBytes() / job.getInputBytes());
    }
    json.addProperty("roofline_minutes", night.rooflineSeconds() / 60);
    json.addProperty("leader_longest_action_ms", night.leader().longestActionMillis());
    json.addProperty("leader_cores", night.leader().busy());
    json.addProperty("leader_steps", night.leader().steps());
    json.addProperty("leader_measured_cores", night.leader().measuredCores());
    json.addProperty("leader_changes", night.leader().changes());
    json.addProperty("leader_sent_mb", night.leader().sentBytes() / 1_000_000);
    json.addProperty("leader_heap_mb", night.leader().heapBytes() / 1_000_000);
    json.add("phases", NightPhases.json(night.phases()));
    return json;
  }

  static String text(Nights.Result result) {
    TextTable table = text(result.days());
    NightReport night = result.worst();
    NightReport.Leader leader = night.leader();
    table.row("The slowest night's job", Units.duration(night.job().getElapsedMillis()));
    if (night.calmMillis() > 0) {
      table.row("  with nobody leaving", Units.duration(night.calmMillis()));
    }
    if (night.firstRunMillis() > 0) {
      table.row("  the run that made its state", Units.duration(night.firstRunMillis()));
    }
    table.row("  the least that its PCs allow", hours(night.rooflineSeconds() / 3_600));
    table.row("  chunks", night.chunks());
    table.row("  maps", night.job().getMapsDone());
    table.row("  finished maps run again", night.job().getFigures().getFinishedMapsRerun());
    table.row("  input read where it lay", Units.percent(night.localReadShare()));
    table.row("The leader's longest action", Math.round(leader.longestActionMillis()) + " ms");
    table.row("  its thread was busy", Units.percent(leader.busy()));
    table.row("  changes of leader", leader.changes());
    table.row("  sent", Units.bytes(leader.sentBytes()));
    table.row("  memory", Units.bytes(leader.heapBytes()));
    return table + "\n" + NightPhases.text(night.phases());
  }

  static TextTable text(OfficeForecast forecast) {
    List<Day> days = forecast.days();
    var table = new TextTable("lr");
    table.row("Nights committed by 07:00", forecast.nightsOnTime() + " of " + days.size());
    table.row(
        "  with every real chunk, by the odds",
        String.format(
            Locale.ROOT, "%.2f", Math.floor(100 * forecast.nightsInReach() + 0.01) / 100));
    table.row("Job time, median", hours(forecast.jobHours(50)));
    table.row("Job time, p95", hours(forecast.jobHours(95)));
    table.row("The slowest night waited for", forecast.bottleneck().words);
    table.row("Copies on disk, at most", String.format(Locale.ROOT, "%.2f", forecast.copies()));
    table.row(
        "  of the history, at the end",
        String.format(Locale.ROOT, "%.2f", days.getLast().historyCopies()));
    table.row("Fullest disk, at the end", Units.percent(days.getLast().fullestDisk()));
    table.row("Background traffic a day", bytes(forecast.perDay(Day::backgroundBytes)));
    table.row("  repairing and moving copies", bytes(forecast.perDay(Day::copyBytes)));
    table.row("  building parity", bytes(forecast.perDay(Day::parityBytes)));
    table.row("  rebuilding chunks for the job", bytes(forecast.perDay(Day::rebuildBytes)));
    table.row("Of that, from 08:00 to noon", bytes(forecast.perDay(Day::morningBytes)));
    table.row("The first day's alone", Units.bytes(days.getFirst().backgroundBytes()));
    table.row("PCs present at noon", Math.round(forecast.perDay(day -> day.noon().present())));
    table.row("  last night's output in reach", share(forecast.perDay(day -> day.noon().output())));
    table.row("  the history in reach", share(forecast.perDay(day -> day.noon().history())));
    int more = days.getLast().noon().morePcsNeeded();
    if (more > 0) {
      table.row("  for all, set serve_while_busy on", "about " + more + " more PCs");
    }
    table.row("Promises broken", forecast.violations());
    return table;
  }

  /** Rounded down, so that 100% means all. */
  private static String share(double share) {
    return String.format(Locale.ROOT, "%.1f%%", Math.floor(1_000 * share) / 10);
  }

  private static String hours(double hours) {
    return Units.duration(Math.round(hours * 3_600_000));
  }

  private static String bytes(double bytes) {
    return Units.bytes(Math.round(bytes));
  }
}
