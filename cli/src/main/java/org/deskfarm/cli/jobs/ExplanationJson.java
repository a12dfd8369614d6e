package org.deskfarm.cli.jobs;

import com.google.gson.JsonObject;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LatePc;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.SlotUse;

/** Where a job's time went, for scripts and the dashboard, which depend on these names. */
final class ExplanationJson {
  private ExplanationJson() {}

  static JsonObject of(JobStatus job) {
    JsonObject json = JobJson.of(job);
    addTo(json, job);
    return json;
  }

  static void addTo(JsonObject json, JobStatus job) {
    json.add("phases", JsonOption.array(PhaseView.of(job), ExplanationJson::of));
    json.addProperty("leader_cpu_seconds", job.getFigures().getLeaderCpuMicros() / 1e6);
    json.add("findings", JsonOption.strings(Findings.of(job)));
  }

  private static JsonObject of(PhaseView phase) {
    PhaseTime time = phase.time();
    boolean over = time.getFinished();
    var json = new JsonObject();
    json.addProperty("name", phase.name());
    json.addProperty("stage", phase.stage() == 0 ? null : phase.stage());
    json.addProperty("pcs", time.getPcs());
    json.addProperty("start_seconds", time.getStartMillis() / 1e3);
    json.addProperty("half_seconds", over ? time.getHalfMillis() / 1e3 : null);
    json.addProperty("ninety_seconds", over ? time.getNinetyMillis() / 1e3 : null);
    json.addProperty("last_seconds", over ? time.getLastMillis() / 1e3 : null);
    var shares = new JsonObject();
    shares.addProperty("computing", phase.share(SlotUse.USE_COMPUTING));
    shares.addProperty("sending", phase.share(SlotUse.USE_SENDING));
    shares.addProperty("disk", phase.share(SlotUse.USE_DISK));
    shares.addProperty("waiting", phase.waiting());
    var waits = new JsonObject();
    PhaseView.WAITS.forEach(use -> waits.addProperty(PhaseView.key(use), phase.share(use)));
    shares.add("waiting_for", waits);
    json.add("shares", shares);
    json.add("last", JsonOption.array(time.getLastList(), ExplanationJson::of));
    return json;
  }

  private static JsonObject of(LatePc pc) {
    var json = new JsonObject();
    json.addProperty("peer", pc.getPeer());
    json.addProperty("reason", PhaseView.key(pc.getReason()));
    json.addProperty("redid_for", PhaseFindings.redidAnothers(pc) ? pc.getRedid().getPeer() : null);
    json.addProperty("seconds", pc.getFinishedMillis() / 1e3);
    json.addProperty("slowness", Math.round(100 * pc.getSlowness()) / 100.0);
    return json;
  }
}
