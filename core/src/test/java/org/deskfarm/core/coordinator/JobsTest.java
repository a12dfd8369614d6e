package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.move;
import static org.deskfarm.core.coordinator.Asks.put;
import static org.deskfarm.core.coordinator.Asks.remove;
import static org.deskfarm.core.coordinator.Asks.status;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.submit;
import static org.deskfarm.core.coordinator.Asks.submitted;
import static org.deskfarm.core.coordinator.Asks.won;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import java.util.List;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions on jobs hold at their own place in the log. */
class JobsTest {
  private final LoneSeat seat = new LoneSeat(0);

  @Test
  void aSubmitReadsWhatTheChangesAheadOfItLeave() {
    put(seat, ANN, "/in/a");
    put(seat, ANN, "/b");
    seat.send(ANN, move("/b", "/in/"));

    assertThat(status(seat, submitted(seat, reading("/in", "/out"))).getInputFiles()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerHasItsInputBeforeAnyChangeThatComesAfterTheCommit(boolean failOver) {
    put(seat, ANN, "/in/today");
    put(seat, ANN, "/tomorrow");
    long first = submitted(seat, job("/first"));
    long second = submitted(seat, reading("/in", "/second").addAfter(first));
    if (failOver) {
      seat.failOver();
    }
    seat.append(won(first, 0), _ -> {});
    var commit =
        LogRecord.newBuilder()
            .setJob(
                JobRecord.newBuilder().setJob(first).setCommit(Preparation.getDefaultInstance()));
    seat.append(commit.build(), _ -> seat.send(ANN, move("/tomorrow", "/in/")));
    seat.loop.run(10_000);

    assertThat(Asks.list(seat, "/in")).hasSize(2);
    assertThat(status(seat, second).getInputFiles()).isEqualTo(1);
  }

  @Test
  void aThirdStageMeansTheOutputOfTheFirstToo() {
    long first = submitted(seat, job("/a"));
    long second = submitted(seat, job("/b").addAfter(first));
    long third = submitted(seat, reading("/a", "/c").addInputs("/b").addAfter(second));
    long heedless = submitted(seat, reading("/a", "/d").addAfter(second).setCurrentInput(true));
    finish(first);
    finish(submitted(seat, job("/a").setReplace(true)));
    finish(second);

    assertThat(status(seat, third).getFailure()).startsWith("/a is no longer what job 1 wrote");
    assertThat(status(seat, heedless).getState()).isEqualTo(JobState.COMMITTED);
  }

  @Test
  void aFollowerIsRefusedAnOutputWhoseFilesHaveChanged() {
    long robbed = finish(submitted(seat, job("/a")));
    long padded = finish(submitted(seat, job("/b")));
    seat.have(ANN, move("/a/_SUCCESS", "/elsewhere"));
    put(seat, ANN, "/b/extra");

    assertThat(refusal(reading("/a", "/c").addAfter(robbed))).startsWith("/a is no longer what");
    assertThat(refusal(reading("/b", "/c").addAfter(padded))).startsWith("/b is no longer what");
    submitted(seat, reading("/b", "/c").addAfter(padded).setCurrentInput(true));
  }

  @Test
  void aFollowerMayNotShipAnotherJobsReplacementOfAnOutput() {
    long meant = finish(submitted(seat, job("/a")));
    long other = finish(submitted(seat, job("/a").setReplace(true)));
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/a/_SUCCESS"));
    long version = OpenedVersion.of(seat.have(ANN, store(open)).getStore().getOpened());

    assertThat(refusal(job("/c").putRead("/a/_SUCCESS", version).addAfter(meant)))
        .startsWith("/a is no longer what job " + meant);
    submitted(seat, job("/c").putRead("/a/_SUCCESS", version).addAfter(other));
  }

  @Test
  void anOutputInsideAnEarlierOneMayBeFollowed() {
    long outer = finish(submitted(seat, job("/a")));
    long inner = finish(submitted(seat, job("/a/totals").addAfter(outer)));

    submitted(seat, reading("/a/totals", "/c").addAfter(inner));
  }

  private String refusal(SubmitJob.Builder job) {
    return seat.ask(ANN, submit(job)).getRefusal().getMessage();
  }

  @Test
  void anOldLinkOfAChainMayHaveHadItsOutputRemoved() {
    long monday = finish(submitted(seat, job("/days/monday")));
    long tuesday = finish(submitted(seat, job("/days/tuesday").addAfter(monday)));
    seat.have(ANN, remove("/days/monday"));

    submitted(seat, reading("/days", "/week").addAfter(tuesday));
  }

  @Test
  void aSubmitIsRefusedIfWhatItsClientReadHasChanged() {
    put(seat, ANN, "/model/rates");
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/model"));
    long version = OpenedVersion.of(seat.have(ANN, store(open)).getStore().getOpened());
    submitted(seat, job("/in-time").putRead("/model", version));

    seat.send(ANN, move("/model/rates", "/model/old-rates"));
    assertThat(seat.ask(ANN, submit(job("/late").putRead("/model", version))).getRefusal())
        .extracting(Refusal::getReason)
        .isEqualTo(Refusal.Reason.CHANGED);
  }

  @Test
  void aResultThatFollowsItsPcsQuarantineDoesNotCount() {
    long job = submitted(seat, job("/out"));
    var aside = QuarantineChange.newBuilder().setPeer(won(job, 0).getJob().getWon().getPeer());
    seat.send(
        ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setQuarantine(aside)));
    finish(job);

    assertThat(status(seat, job).getMapsDone()).isZero();
  }

  @Test
  void aQuarantineNamesAnOutputOnlyToThoseWhoMaySeeIt() {
    long job = finish(submitted(seat, job("/ann/fraud")));
    var aside = QuarantineChange.newBuilder().setPeer(won(job, 0).getJob().getWon().getPeer());
    seat.have(
        ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setQuarantine(aside)));

    assertThat(List.of(ADMIN, ANN, LoneSeat.BOB))
        .map(
            user ->
                seat.have(user, Request.newBuilder().setStatus(StatusRequest.getDefaultInstance())))
        .map(reply -> reply.getStatus().getQuarantined(0).getOutputs(0).getPath())
        .containsExactly("/ann/fraud", "/ann/fraud", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"night", ""})
  void aTokenJoinsNoOutputThatIsAboutToBeReplaced(String othersToken) {
    SubmitJob.Builder job = job("/out").setToken("night").setReplace(true);
    long first = finish(submitted(seat, job));
    assertThat(submitted(seat, job)).isEqualTo(first);
    submitted(seat, job.clone().setMaps(2).setToken(othersToken));

    assertThat(seat.ask(ANN, submit(job)).getRefusal().getMessage())
        .containsPattern(othersToken.isEmpty() ? "is reserved" : "job 2.*wait for it or cancel it");
  }

  @Test
  void ofTwoSubmitsAtOnceWithOneTokenOneIsAdmitted() {
    seat.send(ANN, submit(job("/a").setToken("night")));

    assertThat(seat.ask(ANN, submit(job("/b").setToken("night"))).getRefusal().getMessage())
        .contains("that token belongs to job 1");
  }

  @Test
  void aTimeOfDayStaysTheDeadlineHoweverLongTheSubmitWaited() {
    long deadline = seat.loop.wallClock() + 30_000;
    seat.loop.run(40_000);
    long job = submitted(seat, job("/out").setDeadlineMillis(30_000).setDeadlineAtMillis(deadline));
    JobStatus status = status(seat, finish(job));

    assertThat(status.getDeadlineMillis()).isEqualTo(deadline);
    assertThat(status.getLate()).isTrue();
  }

  private long finish(long job) {
    seat.append(won(job, 0), _ -> {});
    seat.loop.run(1_000);
    return job;
  }

  private static SubmitJob.Builder reading(String input, String output) {
    return job(output).clearMaps().addInputs(input);
  }
}
