package org.deskfarm.cli.jobs;

import com.google.gson.JsonObject;
import java.util.List;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobStatus;

/** What {@code job explain} and a failed {@code run} say of a job, for the dashboard. */
public final class JobStory {
  private JobStory() {}

  public static JsonObject of(JobStatus job, List<AttemptLog> logs) {
    var json = new JsonObject();
    json.addProperty("id", job.getJob());
    ExplanationJson.addTo(json, job);
    json.addProperty("last_words", JobText.lastWords(job, logs));
    return json;
  }
}
