package org.deskfarm.cli.dashboard;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.jobs.JobJson;
import org.deskfarm.cli.jobs.JobStory;
import org.deskfarm.cli.office.StatusJson;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Margin;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stall;

/** A made-up office of 4,000 PCs, with markup wherever people choose the words. */
final class BigOffice implements Server.Source {
  static final int PEERS = 4_000;
  static final String MARKUP = "<img src=x onerror=alert(1)>\"\n";

  final AtomicInteger readings = new AtomicInteger();
  final Semaphore timelines = new Semaphore(0);
  volatile boolean hung;
  volatile boolean paused;

  /** A new leader knows no attempts. */
  volatile boolean newLeader;

  /** What each PC allows its tasks. */
  volatile long taskMemoryBytes = 4_000_000_000L;

  volatile boolean dataLost = true;
  volatile List<String> otherProblems = List.of();
  volatile Consumer<ClusterStatus.Builder> statusChange = _ -> {};
  volatile String warning = "";
  volatile Consumer<JobStatus.Builder> jobChange = _ -> {};
  volatile boolean forbidden;

  private final Random random = new Random(1);
  private final JobStatus job =
      JobStatus.newBuilder()
          .setJob(1)
          .setName(MARKUP)
          .setUser(MARKUP)
          .setFailure(MARKUP)
          .setProgress(0.6)
          .setStall(Stall.newBuilder().setChunks(2).addFiles(MARKUP).addAbsentPeers(MARKUP))
          .build();
  private final CensusTotals census =
      new CensusTotals(
          CensusTotals.zeros(),
          CensusTotals.zeros(),
          Map.of("pc-7", 1L),
          Map.of(MARKUP, 2L),
          new AtomicLong(5),
          new AtomicLong(3));
  private final ClusterStatus.Builder status =
      ClusterStatus.newBuilder().setLeader(MARKUP).addSeats(MARKUP).setRunningJobs(1);
  private final List<Span> spans = new ArrayList<>();

  BigOffice() {
    census.chunks().putAll(Map.of(Margin.OUT_OF_REACH, 2L, Margin.THREE_OR_MORE, 2_700_000L));
    for (int number = 0; number < PEERS; number++) {
      String name = number == 0 ? MARKUP : "pc-" + number;
      var peer = status.addPeersBuilder();
      peer.getInfoBuilder()
          .setSlots(random.nextInt(5))
          .getContactBuilder()
          .setName(name)
          .setFloor(number < PEERS / 2 ? "1" : MARKUP);
      if (random.nextInt(10) < 7) {
        peer.setPresence(Presence.PRESENT).setRunningAttempts(random.nextInt(3));
      }
      if (number == 1) {
        peer.setPresence(Presence.LOST).setRemoved(true);
      }
      for (int task = 0; task < 5; task++) {
        spans.add(
            Span.newBuilder()
                .setAttempt(spans.size())
                .setPeer(name)
                .setStage(task / 3)
                .setTask((task < 4 ? "map " : "reduce ") + spans.size())
                .setStartMillis(60_000L * task + random.nextInt(20_000))
                .setEndMillis(60_000L * (task + 1) - random.nextInt(20_000))
                .setOutcome(
                    random.nextInt(200) == 0 ? Span.Outcome.DEPARTED : Span.Outcome.FINISHED)
                .build());
      }
    }
    spans.set(0, spans.getFirst().toBuilder().setOutcome(Span.Outcome.RUNNING).build());
  }

  @Override
  public JsonElement office() throws InterruptedException {
    if (hung) {
      Thread.sleep(60_000);
    }
    readings.incrementAndGet();
    ClusterStatus.Builder now = status.clone();
    for (var peer : now.getPeersBuilderList()) {
      peer.getInfoBuilder().setTaskMemoryBytes(taskMemoryBytes);
      peer.getDiskBuilder().setFreeBytes(1_000_000_000);
    }
    statusChange.accept(now);
    JsonObject office = StatusJson.of(now.build());
    office.addProperty("paused", paused);
    office.addProperty("viewer", "bob");
    office.add("jobs", JsonOption.array(List.of(jobNow()), JobJson::of));
    return office;
  }

  @Override
  public JsonElement data() {
    JsonObject data = new Gson().toJsonTree(census).getAsJsonObject();
    var input = new JsonObject();
    input.addProperty("chunks", 9);
    input.addProperty("unreachable", 1);
    String problem =
        "/may.csv can't be read: no copy is left, unless on a PC that `peer list --state lost`"
            + " shows";
    input.add("problems", JsonOption.strings(List.of(problem)));
    if (forbidden) {
      input.addProperty("refusal", "/medical is not shared with bob");
      input.addProperty("forbidden", true);
    }
    var inputs = new JsonObject();
    if (dataLost) {
      inputs.add("/", input);
    }
    data.add("inputs", inputs);
    data.add("problems", JsonOption.strings(otherProblems));
    return data;
  }

  @Override
  public JsonElement timeline(long id) {
    timelines.release();
    return JsonOption.array(newLeader ? List.of() : spans, DashboardData::describe);
  }

  @Override
  public JsonElement story(long id) {
    JobStatus.Builder now = jobNow().toBuilder();
    now.getFiguresBuilder()
        .addPhasesBuilder()
        .setPhase(Phase.MAP_PHASE)
        .setStage(now.hasQuery() ? -1 : 0)
        .setPcs(PEERS)
        .addLastBuilder()
        .setPeer(MARKUP);
    JsonObject story = JobStory.of(now.build(), List.of());
    story.addProperty("last_words", "  File \"map.py\", line 1\n".repeat(40) + "KeyError: 'paid'");
    return story;
  }

  @Override
  public byte[] metrics() throws IOException {
    return Metrics.of(status.clone().addJobs(job).build(), census, Map.of());
  }

  private JobStatus jobNow() {
    JobStatus.Builder now = job.toBuilder().setWarning(warning);
    jobChange.accept(now);
    return now.build();
  }
}
