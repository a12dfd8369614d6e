package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskWon;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose 40 tasks each keep 1,000 files. */
class LargeOutputTest extends OnAJobLog {
  private static final int TASKS = 40;
  private static final List<String> NAMES =
      IntStream.range(0, 1_000).mapToObj(number -> "x".repeat(190) + number).toList();

  private LoggedJob job;

  @BeforeEach
  void mapAll() {
    var spec = SubmitJob.newBuilder().setOutput("/runs").setKey(KEY).setMaps(TASKS).setReducers(0);
    spec.getProgramBuilder().getStreamingBuilder().addKeepFiles("*");
    job = requireNonNull(jobs.running(submit(ANN, spec)));
    IntStream.range(0, TASKS).forEach(task -> keep(task, task, NAMES));
  }

  @Test
  void itWeighsNoLessThanItsOutputWill() {
    long before = catalogue.footprint();
    long weight = JobWeight.done(job);

    orderCommit(job.id());

    assertThat(weight).isGreaterThan(catalogue.footprint() - before);
    assertThat(weight).isGreaterThan(Footprint.ofFiles((long) TASKS * NAMES.size(), 0));
  }

  @Test
  void noRecordIsMuchOfTheWorkAndASeatThatHasJustStartedPublishesTheSame() {
    Catalogue restored = Catalogue.restore(catalogue.snapshot());
    var started = new JobTable(restored, image());
    var commit = JobRecord.newBuilder().setJob(job.id()).setCommit(Preparation.newBuilder());
    long whole = allocatedBy(() -> started.apply(commit.build(), ANN, 1));

    while (job.needsDrafting()) {
      assertThat(allocatedBy(this::draft)).isLessThan(whole / 4);
    }
    // As the leader does for the tags.
    var _ = job.draft().apply(Preparation.newBuilder().setNumber(7).build());
    assertThat(allocatedBy(() -> orderCommit(job.id()))).isLessThan(whole / 4);

    assertThat(catalogue.exists("/runs/_files/map-00039/" + NAMES.getLast())).isTrue();
    assertThat(ByteString.copyFrom(catalogue.snapshot()))
        .isEqualTo(ByteString.copyFrom(restored.snapshot()));
  }

  @Test
  void aTaskThatRunsAgainMeanwhileLeavesNothingOfItsFirstFiles() {
    draft();
    long first = job.winners.maps().iterator().next().getAttempt();
    apply(JobRecord.newBuilder().setRevoke(Ousting.newBuilder().addAttempts(first)));
    keep(TASKS, 0, List.of("again"));

    orderCommit(job.id());

    assertThat(catalogue.exists("/runs/_files/map-00000/again")).isTrue();
    assertThat(catalogue.exists("/runs/_files/map-00000/" + NAMES.getFirst())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a/b", "../../part-00000", "b//c", "line\nbreak"})
  void aBadNameFailsTheJob(String name) {
    long first = job.winners.maps().iterator().next().getAttempt();
    apply(JobRecord.newBuilder().setRevoke(Ousting.newBuilder().addAttempts(first)));
    keep(TASKS, 0, List.of("a", name));
    while (job.needsDrafting()) {
      draft();
    }

    orderCommit(job.id());

    assertThat(jobs.history(job.id()).state()).isEqualTo(JobState.FAILED);
    assertThat(catalogue.exists("/runs")).isFalse();
  }

  private void keep(int attempt, int task, List<String> names) {
    AttemptDone.Builder map = attempt(job.id(), attempt);
    map.getTaskBuilder().addSplits(task);
    names.forEach(
        name -> map.getResultBuilder().getOutputBuilder().addFilesBuilder().setName(name));
    apply(JobRecord.newBuilder().setWon(TaskWon.newBuilder().setAttempt(map).setPeer("1")));
  }

  private void draft() {
    apply(JobRecord.newBuilder().setDraft(true));
  }

  private void apply(JobRecord.Builder record) {
    jobs.apply(record.setJob(job.id()).build(), ANN, 1);
  }

  private static long allocatedBy(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
