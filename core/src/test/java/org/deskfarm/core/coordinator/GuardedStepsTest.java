package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.core.coordinator.Asks.begin;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.list;
import static org.deskfarm.core.coordinator.Asks.status;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.submit;
import static org.deskfarm.core.coordinator.Asks.submitted;
import static org.deskfarm.core.coordinator.Asks.won;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step that goes wrong, or would be too large, fails only its own request or job. */
@Tag("slow")
class GuardedStepsTest {
  private LoneSeat seat = new LoneSeat(2_000_000_000);

  @Test
  void aFaultFailsOnlyTheReadTheDecisionOrTheWaitingJobThatMetIt() {
    putFiles("/days", 2);
    long first = submitted(seat, job("/first"));
    long follower = submitted(seat, job("/second").addInputs("/days").addAfter(first));
    List<Throwable> faults = new ArrayList<>();
    seat.loop.survived = faults;
    breakWeighing(new IllegalStateException("/ann/private"));

    Reply read = seat.ask(ADMIN, store(StoreRequest.newBuilder().setBackup(true)));
    Reply decision = seat.ask(ANN, submit(job("/third")).setStamp(1));
    Reply change = seat.ask(ANN, begin(BeginPut.newBuilder().setPath("/new")));
    seat.append(won(first, 0), _ -> {});
    seat.loop.run(1_000);

    assertThat(List.of(read, decision, change))
        .extracting(reply -> reply.getRefusal().getReason())
        .containsOnly(Reason.INTERNAL);
    assertThat(status(seat, first).getState()).isEqualTo(JobState.COMMITTED);
    assertThat(status(seat, follower).getFailure())
        .contains("a fault in")
        .doesNotContain("private");
    assertThat(faults).hasSize(4);
    assertThat(list(seat, "/")).containsExactly("/days", "/first");
  }

  @Test
  void anyOtherTestFailsOnSuchAFault() {
    breakWeighing(new IllegalStateException());

    assertThatThrownBy(() -> seat.ask(ANN, submit(job("/out"))))
        .isInstanceOf(AssertionError.class)
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void damageStillStopsTheSeat() {
    seat.loop.survived = new ArrayList<>();
    breakWeighing(new DamagedState("a name"));

    assertThatThrownBy(() -> seat.ask(ANN, submit(job("/out")))).isInstanceOf(DamagedState.class);
  }

  @Test
  void aFolderMayBeNamedManyTimesButNotWithoutEnd() {
    putFiles("/days", 5_000);

    seat.have(ANN, open("/days", 200));
    assertThat(seat.ask(ANN, open("/days", 20_000)).getRefusal().getReason())
        .isEqualTo(Reason.TOO_LARGE);
    assertThat(seat.ask(ANN, open("/days/*4999", 100_000)).getRefusal().getMessage())
        .contains("busy for too long");
  }

  @Test
  void aMillionFilesAreWithinTheBudget() {

    for (int year = 0; year < 10; year++) {
      Asks.putChunks(seat, "/claims/of-all-branches-in-" + year, 100_000);
    }
    var plan = new Plans("/claims/*/*", 1);
    plan.union(4, plan::scan);

    seat.have(ANN, open("/claims/*/*", 1));
    long query = submitted(seat, plan.query());
    seat.loop.run(100);

    assertThat(status(seat, query).getFailure()).isEmpty();
    assertThat(seat.coordinator.jobs().running()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"365, 40000, of the coordinator's memory", "40, 15000, MB of SQL"})
  void aListThatEveryBranchWouldCopyEndsItsQuery(int days, int rows, String why) {
    putFiles("/days", 1);
    var plan = new Plans("/days", 1);
    plan.crossJoin(plan.union(days, plan::scan), plan.values(rows));

    assertThat(run(plan).getFailure()).contains(why).contains("store a long list as a table");
  }

  @Test
  void aQuerysStagesStartAFewAtATime() {
    putFiles("/days", 1);
    var plan = new Plans("/days", 1);
    plan.union(600, () -> plan.crossJoin(plan.scan(), plan.totals("sum", plan.scan())));

    assertThat(run(plan).getState()).isEqualTo(JobState.RUNNING);
    assertThat(seat.coordinator.jobs().running()).hasSize(32);
  }

  @Test
  void aStageIsWeighedByEachOfItsScans() {
    Asks.putChunks(seat, "/days", 10_000);
    var few = new Plans("/days", 1);
    few.union(20, few::scan);
    var many = new Plans("/days", 1);
    many.union(600, many::scan);

    assertThat(run(many).getFailure()).contains("scans the same files too often");
    assertThat(run(few).getState()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aStageThatLacksMemoryWaitsOnlyWhileJobsRun() {
    seat = new LoneSeat(200_000_000);
    Asks.putChunks(seat, "/days", 10_000);
    long other = submitted(seat, job("/other"));
    var plan = new Plans("/days", 1);
    plan.union(100, plan::scan);

    JobStatus waiting = run(plan);
    seat.have(ANN, Request.newBuilder().setJob(JobRequest.newBuilder().setCancel(other)));
    seat.loop.run(11_000);

    assertThat(waiting.getStall().getObstacle()).contains("this job would need");
    assertThat(status(seat, waiting.getJob()).getFailure()).contains("this job would need");
  }

  /** It took minutes while each column was looked for in every call. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theTotalsOfAWideTableAreCutAtOnce() {
    putFiles("/days", 1);
    var plan = new Plans("/days", 10_000);
    plan.totals("sum", plan.totals("sum", plan.scan()));

    for (int query = 0; query < 10; query++) {
      assertThat(run(plan).getFailure()).isEmpty();
    }
  }

  private JobStatus run(Plans plan) {
    long query = submitted(seat, plan.query());
    seat.loop.run(500);
    return status(seat, query);
  }

  /** Only the steps that have a budget meet this fault, so the scheduler carries on. */
  private void breakWeighing(RuntimeException fault) {
    seat.coordinator
        .catalogue()
        .sharesMemoryWith(
            () -> {
              try {
                WorkBudget.spend(Long.MAX_VALUE / 2);
                return 0;
              } catch (WorkBudget.ExceededException _) {
                throw fault;
              }
            });
  }

  private void putFiles(String folder, int files) {
    seat.have(
        ANN,
        commit(
            begun(seat, ANN, folder, IntStream.range(0, files).mapToObj(at -> "" + at).toList())));
  }

  private static Request.Builder open(String typed, int times) {
    return store(
        StoreRequest.newBuilder()
            .setOpen(
                OpenFiles.newBuilder()
                    .setPath(typed)
                    .addAllMorePaths(Collections.nCopies(times - 1, typed))));
  }
}
