package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Winner;

/** A map's stored results. At each commit the ledger requires one result for each item. */
class SimulationsTest {
  private static final int ITEMS = 300;

  private Scene scene;
  private Office office;
  private long job;

  @EverySeed
  void aRetryRunsNoFinishedItemAgainThoughItsClientAndLeadersAreGone(long seed) {
    submit(seed);
    office.runFor(2_000);
    killLeaderAndPeer();
    awaitState(JobState.FAILED);
    List<Integer> finished = items(scene.winners(stage(), false).stream());
    assertThat(finished).isNotEmpty().doesNotHaveDuplicates();
    killLeaderAndPeer();
    int attemptsBefore = office.attempts.size();

    assertThat(scene.retry(job).hasRefusal()).isFalse();
    office.runFor(1_000);
    killLeaderAndPeer();

    JobStatus status = awaitState(JobState.COMMITTED);
    assertThat(status.getFigures().getRetries()).isOne();
    assertThat(
            office.attempts.stream()
                .skip(attemptsBefore)
                .flatMap(each -> each.name.getSplitsList().stream()))
        .doesNotContainAnyElementsOf(finished);
    scene.read("/results");
    new Convergence(office).require();
  }

  @EverySeed
  void eachItemHasOneResultThroughFaultsOfEveryKind(long seed) {
    submit(seed);
    var faults = new FaultInjector(office, false);
    faults.runFor(10_000);
    faults.mend();
    awaitState(JobState.FAILED);

    assertThat(scene.retry(job).hasRefusal()).isFalse();
    faults.runFor(5_000);
    faults.mend();

    awaitState(JobState.COMMITTED);
    scene.read("/results");
  }

  @EverySeed
  void aFailedMapThatIsCancelledLeavesNothing(long seed) {
    submit(seed);
    awaitState(JobState.FAILED);

    scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(job, done));

    assertThat(scene.retry(job).getRefusal().getMessage()).contains("gave its work up");
    new Convergence(office).require();
  }

  @EverySeed
  void quickItemsShareTasks(long seed) {
    submit(seed);
    awaitState(JobState.FAILED);

    List<Winner> maps = scene.winners(stage(), false);
    assertThat(items(maps.stream())).hasSizeGreaterThan(2 * maps.size());
  }

  /** By a client that is never heard of again. An item fails until the job is retried. */
  private void submit(long seed) {
    scene = new Scene(seed, 7);
    office = scene.office;
    var client = new User(office);
    Reply reply =
        client.await(
            "it is submitted",
            done ->
                new QueryUser(office, client).submit(ModelQuery.ofItems(ITEMS, "/results"), done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
    job = reply.getJob().getStatus().getJob();
  }

  private void killLeaderAndPeer() {
    Pc leader = office.leader();
    Pc other = office.pcs.get((office.pcs.indexOf(leader) + 1) % office.pcs.size());
    List.of(leader, other).forEach(Pc::crash);
    office.runFor(2_000);
    List.of(leader, other).forEach(Pc::start);
    office.runFor(1_000);
  }

  private JobStatus awaitState(JobState state) {
    for (int seconds = 0; seconds < 600 && status().getState() == JobState.RUNNING; seconds++) {
      office.runFor(1_000);
    }
    assertThat(status().getState()).isEqualTo(state);
    return status();
  }

  private JobStatus status() {
    return office.history.books().jobs.get(job).getStatus();
  }

  private long stage() {
    return StageIds.of(job, 0);
  }

  private static List<Integer> items(Stream<Winner> maps) {
    return maps.flatMap(map -> map.getTask().getSplitsList().stream()).toList();
  }
}
