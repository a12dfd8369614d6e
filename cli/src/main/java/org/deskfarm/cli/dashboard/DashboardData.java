package org.deskfarm.cli.dashboard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.jobs.JobJson;
import org.deskfarm.cli.jobs.JobStory;
import org.deskfarm.cli.office.StatusJson;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.ViewFound;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Margin;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.UserUsage;
import org.deskfarm.net.Credentials;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;

/** What the page shows, read from a cluster with the user's own credentials. */
final class DashboardData implements Server.Source {
  private static final Duration QUICK = Duration.ofSeconds(2);
  private static final Duration THOROUGH = Duration.ofSeconds(30);

  private final Cluster cluster;
  private final List<String> inputs;
  private final Rationed<ClusterStatus> status;
  private final Rationed<ClusterStatus> figures;
  private final Rationed<List<JobStatus>> jobs;
  private final Rationed<CensusTotals> census;
  private final Rationed<List<UserUsage>> usage;
  private final Rationed<Boolean> mayRead;
  private final Rationed<JsonElement> reach = new Rationed<>(THOROUGH, this::checkInputs);
  private final Rationed<List<String>> problems = new Rationed<>(THOROUGH, this::checkOtherFiles);

  DashboardData(Cluster cluster, List<String> inputs) {
    this.cluster = cluster;
    this.inputs = inputs;
    status = new Rationed<>(QUICK, cluster::status);
    figures = new Rationed<>(QUICK, cluster::statusForMetrics);
    jobs = new Rationed<>(QUICK, () -> cluster.jobs().list());
    usage = new Rationed<>(THOROUGH, () -> cluster.names().usage());
    mayRead =
        new Rationed<>(THOROUGH, () -> !inputs.isEmpty() || !cluster.names().list("/").isEmpty());
    census = new Rationed<>(THOROUGH, () -> CensusTotals.take(cluster.requests()));
  }

  @Override
  public JsonElement office() throws IOException, InterruptedException {
    try {
      JsonObject office = StatusJson.of(status.get());
      Identity viewer = cluster.credentials().identity();
      office.addProperty("viewer", viewer.name());
      office.addProperty("viewer_is_admin", viewer.role() == Identity.Role.ADMIN);
      office.add("jobs", JsonOption.array(jobs.get(), JobJson::of));
      return office;
    } catch (Unreachable _) {
      return StatusJson.of(cluster.rollCall());
    }
  }

  @Override
  public JsonElement data() throws IOException, InterruptedException {
    JsonObject data = new Gson().toJsonTree(census.get()).getAsJsonObject();
    data.add("inputs", reach.get());
    data.add("problems", JsonOption.strings(problems.get()));
    data.addProperty("nothing_to_read", !mayRead.get());
    data.addProperty(
        "over_quota", usage.get().stream().map(UserUsage::getObjection).collect(joining()));
    String viewer = cluster.credentials().identity().name();
    data.addProperty("little_quota", QuotaOutlook.warning(viewer, usage.get(), jobs.get()));
    return data;
  }

  @Override
  public JsonElement timeline(long job) throws IOException, InterruptedException {
    var request = Request.newBuilder().setJob(JobRequest.newBuilder().setTimeline(job));
    List<Span> spans = cluster.requests().ask(request).getJob().getTimeline().getSpansList();
    return JsonOption.array(spans, DashboardData::describe);
  }

  @Override
  public JsonElement story(long id) throws IOException, InterruptedException {
    JobStatus job = cluster.jobs().explain(id);
    try {
      boolean failed = job.getState() == JobState.FAILED;
      return JobStory.of(job, failed ? cluster.jobs().logs(id) : List.of());
    } catch (Refused someoneElses) {
      return JobStory.of(job, List.of());
    }
  }

  @Override
  public byte[] metrics() throws IOException, InterruptedException {
    Credentials own = cluster.credentials();
    var expiries = Map.of("profile", own.expires(), "authority", own.authorityExpires());
    try {
      return Metrics.of(figures.get(), census.get(), expiries);
    } catch (Unreachable _) {
      return Metrics.withoutLeader(expiries);
    }
  }

  /** The census counts the trash and knows no names, but is enough to show that all is well. */
  private boolean anyOutOfReach() throws IOException, InterruptedException {
    return census.get().chunks().getOrDefault(Margin.OUT_OF_REACH, 0L) > 0;
  }

  private List<String> checkOtherFiles() throws IOException, InterruptedException {
    return !inputs.isEmpty() && anyOutOfReach()
        ? cluster.names().fsck("/").getProblemsList()
        : List.of();
  }

  private JsonElement checkInputs() throws IOException, InterruptedException {
    var checked = new JsonObject();
    var paths = new ArrayList<>(inputs.isEmpty() && anyOutOfReach() ? List.of("/") : inputs);
    for (int at = 0; at < paths.size(); at++) {
      String path = paths.get(at);
      var input = new JsonObject();
      try {
        Optional<List<String>> viewed = tablesOfView(path);
        if (viewed.isPresent()) {
          viewed.get().stream()
              .filter(table -> !paths.contains(table))
              .toList()
              .forEach(paths::add);
          continue;
        }
        FsckReport report =
            inputs.isEmpty() ? cluster.names().fsck(path) : cluster.names().fsckInput(path);
        input.addProperty("chunks", report.getObjects());
        input.addProperty("unreachable", report.getUnreachable());
        input.add("problems", JsonOption.strings(report.getProblemsList()));
      } catch (Refused refused) {
        input.addProperty("refusal", refused.getMessage());
        input.addProperty("forbidden", refused.reason() == Refusal.Reason.FORBIDDEN);
      }
      checked.add(path, input);
    }
    return checked;
  }

  /** Empty unless it is a view, which has no files of its own. */
  private Optional<List<String>> tablesOfView(String path)
      throws IOException, InterruptedException {
    if (cluster.names().find(path).stream().anyMatch(Entry::getView)) {
      try {
        var _ = InputFiles.of(cluster.names().outline(path));
      } catch (ViewFound view) {
        try (var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
          return Optional.of(planner.paths(requireNonNull(view.definition).getView()));
        }
      } catch (NotATable _) {
        // Its check as an input says why it can't be read.
      }
    }
    return Optional.empty();
  }

  static JsonObject describe(Span span) {
    var json = new JsonObject();
    json.addProperty("id", Long.toHexString(span.getAttempt()));
    json.addProperty("task", span.getTask());
    json.addProperty("stage", span.getStage());
    json.addProperty("peer", span.getPeer());
    json.addProperty("start", span.getStartMillis() / 1e3);
    json.addProperty("end", span.getEndMillis() / 1e3);
    json.addProperty("outcome", span.getOutcome().name().toLowerCase(Locale.ROOT));
    return json;
  }
}
