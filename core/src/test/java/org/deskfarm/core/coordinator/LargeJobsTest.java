package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begin;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.list;
import static org.deskfarm.core.coordinator.Asks.remove;
import static org.deskfarm.core.coordinator.Asks.status;
import static org.deskfarm.core.coordinator.Asks.submit;
import static org.deskfarm.core.coordinator.Asks.submitted;
import static org.deskfarm.core.coordinator.Asks.won;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

/** A job may cost the seats only what was weighed. These seats have 100 MB to spare. */
class LargeJobsTest {
  private final LoneSeat seat = new LoneSeat(250_000_000);

  @Test
  void aJobIsWeighedByItsMapsAndWaitsForThoseOfOthers() {
    assertThat(refusal(job("/never").setMaps(1_000_000))).contains("this job would need");

    long first = submitted(seat, job("/first").setMaps(40_000));
    long second = submitted(seat, job("/second").setMaps(40_000));
    assertThat(status(seat, first).getStall().getObstacle()).doesNotContain("memory");
    assertThat(status(seat, second).getStall().getObstacle()).contains("memory");
  }

  @Test
  void aFollowerWaitsForMemoryThatRunningJobsHave() {
    long first = submitted(seat, job("/first"));
    long follower = submitted(seat, withTable("/second", 900_000).addAfter(first));
    long hog = 0;
    // Each is admitted beside those that have begun, until no small one fits.
    for (int maps = 50_000; maps > 0; maps /= 2) {
      Reply reply = seat.ask(ANN, submit(job("/hog" + maps).setMaps(maps)));
      hog = hog == 0 ? reply.getJob().getStatus().getJob() : hog;
    }

    seat.append(won(first, 0), _ -> {});
    seat.loop.run(1_000);

    assertThat(status(seat, follower).getFailure()).isEmpty();
    assertThat(status(seat, follower).getStall().getObstacle()).contains("this job would need");
    seat.have(ANN, Request.newBuilder().setJob(JobRequest.newBuilder().setCancel(hog)));
    seat.loop.run(15_000);
    assertThat(status(seat, follower).getWaiting()).isFalse();
    assertThat(status(seat, follower).getState()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aJobIsSizedForThePcsThatAreResting() {
    Asks.putChunks(seat, "/in", 320);
    seat.usualSlots = 4;
    seat.join("7", 0);

    long job = submitted(seat, job("/out").addInputs("/in").clearMaps().clearReducers());

    assertThat(status(seat, job).getReducers()).isEqualTo(12);
  }

  @Test
  void aVastInputGetsManyReducersHoweverFewPcsAreOn() {
    assertThat(new Sizing(true, 60_000_000_000_000L, 0, 3).reducers()).isEqualTo(10_000);
  }

  /** No more PCs are woken than a job has tasks. */
  @Test
  void aRunningJobTellsItsSplits() {
    assertThat(status(seat, submitted(seat, job("/out").setMaps(600))).getSplits()).isEqualTo(600);
  }

  @Test
  void eachPartsColumnsAreWeighed() {
    assertThat(refusal(job("/wide").setReducers(10_000).addOutputColumns("c".repeat(10_000))))
        .contains("this job would need");
  }

  @Test
  void tooLargeAParameterIsRefusedAndNotLogged() {
    assertThat(refusal(withTable("/out", 5_000_000))).contains("ship a large table as a file");
    assertThat(refusal(job("/out").setName("n".repeat(5_000_000)))).contains("in all");
    var put = BeginPut.newBuilder().setPath("/".repeat(5_000_000) + "a");
    assertThat(seat.ask(ANN, begin(put)).getRefusal().getMessage()).contains("too long");
    assertThat(seat.records).allMatch(record -> record.getSerializedSize() < 10_000);
  }

  @Test
  void historiesAreWeighedAndThoseThatLeftNoOutputGiveWay() {
    long kept = submitted(seat, withTable("/kept", 900_000));
    seat.append(won(kept, 0), _ -> {});
    long last = kept;
    while (last < 40 && refusal(withTable("/scenario", 900_000)).isEmpty()) {
      seat.append(won(++last, 0), _ -> {});
      seat.loop.run(500);
    }
    assertThat(last).isBetween(10L, 30L);

    seat.loop.run(90_000);
    submitted(seat, withTable("/scenario", 900_000));
    assertThat(status(seat, kept).getRecipe().getParametersMap()).containsKey("rates");
    assertThat(status(seat, last).getState()).isEqualTo(JobState.COMMITTED);
  }

  @Test
  void aJobWhoseResultsOutgrowTheSeatsFails() {
    long job = submitted(seat, job("/out").setMaps(4_000));
    for (int map = 0; map < 3_999; map++) {
      LogRecord.Builder record = won(job, map).toBuilder();
      var result = record.getJobBuilder().getWonBuilder().getAttemptBuilder().getResultBuilder();
      result.getOutputBuilder().putCounters("c".repeat(10_000), 1);
      seat.append(record.build(), _ -> {});
      seat.loop.run(1);
    }
    seat.loop.run(1_000);

    assertThat(status(seat, job).getFailure()).contains("outgrown the coordinator's memory");
  }

  @Test
  void aLargeDecisionIsLoggedOnceAndInPiecesThatEverySeatCanFollow() {
    List<String> names = IntStream.range(0, 15_000).mapToObj("%0200d"::formatted).toList();
    seat.have(ANN, commit(begun(seat, ANN, "/in", names)));
    var follower = new Coordinator(seat.loop);
    follower.restore(seat.coordinator.snapshot());
    seat.records.clear();

    Request.Builder request = remove("/in/0*");
    seat.send(ANN, request);
    seat.loop.run(15);
    seat.have(ANN, request);

    assertThat(list(seat, "/in")).isEmpty();
    assertThat(seat.records).hasSize(4).allMatch(record -> record.getSerializedSize() < 1_100_000);
    // A leader was deposed after its first piece, and a snapshot is taken after each record.
    seat.records.addFirst(seat.records.getFirst());
    for (LogRecord record : seat.records) {
      follower.apply(record);
      var restored = new Coordinator(seat.loop);
      restored.restore(follower.snapshot());
      follower = restored;
    }
    assertThat(follower.snapshot().equals(seat.coordinator.snapshot())).isTrue();
  }

  private String refusal(SubmitJob.Builder job) {
    return seat.ask(ANN, submit(job)).getRefusal().getMessage();
  }

  private static SubmitJob.Builder withTable(String output, int bytes) {
    SubmitJob.Builder job = job(output).setReplace(true);
    job.getProgramBuilder().putParameters("rates", "1".repeat(bytes));
    return job;
  }
}
