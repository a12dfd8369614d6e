package org.deskfarm.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Map;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stall;
import org.deskfarm.format.wire.TaskTimes;
import org.junit.jupiter.api.Test;

final class JobReportsTest {
  private static final JobStatus TROUBLED =
      JobStatus.newBuilder()
          .setState(JobState.COMMITTED)
          .setElapsedMillis(50_500)
          .setMapsDone(90)
          .setReducers(10)
          .setRanges(10)
          .setReducersDone(10)
          .setRangesDone(10)
          .setFigures(
              JobFigures.newBuilder()
                  .setInputRecords(1_000)
                  .setAttempts(104)
                  .setDepartedAttempts(3)
                  .setFinishedMapsRerun(1)
                  .setWastedTaskMillis(2_250)
                  .setStalledMillis(12_000)
                  .setFirstMapDoneMillis(1_000)
                  .setMapsDoneMillis(20_000)
                  .setShuffleBytes(100_000_000)
                  .setLargestRangeBytes(70_000_000)
                  .setReduceTimes(
                      TaskTimes.newBuilder().setRunMillis(40_000).setLongestRunMillis(30_000)))
          .build();

  @Test
  void theReportHasTheFieldsThatScriptsUse() {
    JsonObject report = JobJson.of(TROUBLED);

    Map.of(
            "seconds", "50.5",
            "maps", "90",
            "reducers", "10",
            "input_records", "1000",
            "attempts", "104",
            "finished_maps_rerun", "1",
            "wasted_task_seconds", "2.25",
            "shuffle_bytes", "100000000")
        .forEach((field, value) -> assertThat(report.get(field)).as(field).hasToString(value));
  }

  @Test
  void theExplanationNamesDeparturesAndWaits() {
    assertThat(new Explanation(TROUBLED).toString()).contains("waited 12.0 s", "3 attempts lost");
  }

  @Test
  void theExplanationNamesAbsentPcsEarlierJobsAndWhatALeaderTookWithIt() {
    JobStatus.Builder job =
        JobStatus.newBuilder().setState(JobState.COMMITTED).setElapsedMillis(100_000).addAfter(7);
    job.getFiguresBuilder()
        .setAfterMillis(50_000)
        .setAbsentMillis(23_000)
        .setMostAbsentPeers(3)
        .setLeaderChanges(1);

    assertThat(String.join("\n", Findings.of(job.build())))
        .contains("50.0 s for job 7", "23.0 s lost with up to 3 PCs away", "are not counted");
  }

  @Test
  void aQuerysStagesAreCounted() {
    JobStatus.Builder query = TROUBLED.toBuilder();
    query.getQueryBuilder().setStagesDone(3).setStagesRedone(1);

    assertThat(new Explanation(query.build()).toString())
        .contains("3 stages done", "1 finished stage ran again");
  }

  @Test
  void onlyThoseWhoMayReadTheLogsAreSentToThem() {
    JobStatus.Builder job = TROUBLED.toBuilder();
    job.getFiguresBuilder().setFailedAttempts(2);

    assertThat(Findings.of(job.build())).contains("Failures: 2 attempts failed.");
    job.getRecipeBuilder();
    assertThat(new Explanation(job.build()).toString()).contains("see `job logs`");
  }

  @Test
  void aStallIsToldAtOnceAndAgainOnlyWhenItChanges() {
    var err = new ByteArrayOutputStream();
    Stall.Builder stall =
        Stall.newBuilder().setChunks(2).addFiles("/claims/a.csv").addAbsentPeers("pc7");
    JobStatus.Builder job = JobStatus.newBuilder().setJob(4);
    try (var watch = new JobWatch(new Terminal(OutputStream.nullOutputStream(), err, false))) {
      watch.running(job.setStall(stall).build());
      watch.running(job.build());
      watch.running(job.setStall(stall.addAbsentPeers("pc9")).build());
      watch.running(job.clearStall().build());
    }

    assertThat(err.toString(UTF_8).lines())
        .containsExactly(
            "job 4 is waiting for 2 chunks of /claims/a.csv; absent PCs that hold them: pc7",
            "job 4 is waiting for 2 chunks of /claims/a.csv; absent PCs that hold them: pc7, pc9",
            "job 4 is moving again");
  }

  @Test
  void aStallWhoseFilesAreWithheldIsAWholeSentence() {
    assertThat(JobText.stall(Stall.newBuilder().setChunks(2).addAbsentPeers("pc-1").build()))
        .isEqualTo("waiting for 2 chunks; absent PCs that hold them: pc-1");
  }

  @Test
  void aFullRunWithNoReasonPromisesNone() {
    assertThat(JobText.reuse(JobStatus.newBuilder().setKeptState("/s").build()))
        .isEqualTo("a full run");
  }
}
