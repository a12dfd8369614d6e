package org.deskfarm.cli.jobs;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobStatus;

/** What {@code job explain} and a failed {@code run} say of a job, for the dashboard. */
public final class JobStory {
  private JobStory() {}

  public static JsonObject of(JobStatus job, List<AttemptLog> logs) {
    var json = new JsonObject();
    json.addProperty("id", job.getJob());
    var explanation = new Explanation(job);
    json.add("findings", JsonOption.strings(explanation.findings()));
    var phases = new JsonArray();
    explanation.phases().forEach((phase, time) -> phases.add(phase + " " + time));
    json.add("phases", phases);
    json.addProperty("last_words", JobText.lastWords(job, logs));
    return json;
  }
}
