package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What one job may cost the others. */
@Tag("slow")
class ManyJobsTest {
  @Test
  void aLowerPriorityUsesSlotsThatAHigherOneLeavesIdle() {
    var scene = new Scene(1, new Office.Plan(3, 1, 4, 0), 1);
    scene.submit(scene.generator(600_000, 1).setReducers(12).setPriority(1));
    scene.awaitAttempt(attempt -> attempt.task.hasMap());

    long small = scene.submit(scene.generator(2_000, 1).setReducers(1));

    scene.office.await(
        "the small job ends", 45_000, () -> scene.office.ledger.outcome(small) != null);
  }

  @Test
  void theJobsThatEndedLastAreTheOnesRemembered() {
    var scene = new Scene(1, 3);
    long slow = scene.submit(scene.generator(60_000_000, 1));
    runShortJobs(scene, 590);
    cancel(scene, slow);

    runShortJobs(scene, 20);

    assertThat(scene.status(slow).getState()).isEqualTo(JobState.CANCELLED);
  }

  /** Allocation stands for the leader's work, since it doesn't depend on the machine's load. */
  @Test
  void dealingAMapCostsNoMoreInAHugeJob() {
    long inASmallJob = costOfDealing(5_000);

    assertThat(costOfDealing(200_000))
        .as("bytes allocated to deal 200 maps")
        .isLessThan(5 * inASmallJob);
  }

  @Test
  void theCostOfQueuedJobsDoesNotGrowWithTheirSquare() {
    long few = costOfQueue(100);

    assertThat(costOfQueue(800)).as("bytes allocated in 10 s").isLessThan(20 * few);
  }

  private static long costOfQueue(int jobs) {
    var scene = new Scene(1, new Office.Plan(4, 1, 2, 0), 1);
    var answered = new AtomicInteger();
    for (int job = 0; job < jobs; job++) {
      SubmitJob.Builder submit = scene.generator(1_000, 100);
      scene.user.station.loop.execute(
          () -> scene.user.submit(submit, _ -> answered.incrementAndGet()));
    }
    scene.office.await("all are submitted", 60_000, () -> answered.get() == jobs);
    scene.office.runFor(5_000);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    scene.office.runFor(10_000);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void ofTwoSubmitsAtOnceWithOneTokenOneIsRefused() {
    var scene = new Scene(1, 3);
    List<Reply> replies = new ArrayList<>();

    for (int submit = 0; submit < 2; submit++) {
      SubmitJob.Builder job = scene.generator(60_000, 1).setToken("may");
      scene.user.station.loop.execute(() -> scene.user.submit(job, replies::add));
    }
    scene.office.await("both are answered", 10_000, () -> replies.size() == 2);

    assertThat(replies.stream().filter(Reply::hasRefusal).count()).as("refusals").isOne();
  }

  private static long costOfDealing(int maps) {
    var scene = new Scene(1, new Office.Plan(4, 1, 4, 0), 12);
    scene.submit(scene.job(Code.Kind.STEADY, 1_000, 0).setMaps(maps));
    scene.office.runFor(20_000);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    int wanted = scene.office.attempts.size() + 200;
    scene.office.await("maps are dealt", 300_000, () -> scene.office.attempts.size() >= wanted);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static void runShortJobs(Scene scene, int count) {
    for (int job = 0; job < count; job++) {
      cancel(scene, scene.submit(scene.generator(60_000, 1)));
    }
  }

  private static void cancel(Scene scene, long job) {
    scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(job, done));
  }
}
