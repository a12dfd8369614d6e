package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Tag;

/** Offices whose PCs have memory for fewer tasks than they have slots. */
@Tag("slow")
class MemoryAllowancesTest {
  private static final long GB = 1_000_000_000;

  @EverySeed
  void aJobKeepsToThePcsThatItFitsAndWaitsForThem(long seed) {
    Scene scene = office(seed, new Office.Plan(24, 2, 1, 40_000_000), pc -> pc == 23 ? 8 * GB : GB);
    Pc large = scene.office.pcs.getLast();
    large.leave();
    scene.office.runFor(5_000);

    long job = scene.submit(needing(2 * GB, scene.job(Code.Kind.STEADY, 1_000, 6)));
    scene.office.runFor(200_000);

    assertThat(scene.status(job).getStall().getObstacle()).contains("may need 2000 MB");
    large.start();
    assertThat(scene.awaitCommit(job).getFailedAttempts()).isZero();
  }

  @EverySeed
  void aJobThatFitsNoPcFailsAndSaysWhy(long seed) {
    Scene scene = office(seed, new Office.Plan(5, 1, 2, 0), _ -> 2 * GB);

    long job = scene.submit(needing(3 * GB, scene.job(Code.Kind.STEADY, 1_000, 2)));
    scene.office.ledger.jobs.mayFail.add(job);

    assertThat(scene.awaitEnd(job).getFailure()).contains("need 3000 MB", "allows tasks 2000 MB");
    assertThat(scene.retry(job).hasRefusal()).isFalse();
    scene.awaitCommit(job);
  }

  @EverySeed
  void aBrokenJobThatFitsOnePcFails(long seed) {
    Scene scene = office(seed, new Office.Plan(5, 1, 1, 0), pc -> pc == 4 ? 8 * GB : GB);

    long job = scene.submit(needing(3 * GB, scene.job(Code.Kind.BROKEN, 500, 2)));

    assertThat(scene.awaitEnd(job).getFailure()).contains("the code is broken");
  }

  /** The large job's tasks are long or short, maps or reduces, and smaller or larger. */
  @EverySeed
  void aSmallJobSoonGetsMemoryAndNoPcIsOverdrawn(long seed) {
    var random = new SplittableRandom(seed);
    for (int story = 0; story < 6; story++) {
      Scene scene = office(seed, new Office.Plan(3, 1, 5, 0), _ -> 4 * GB);
      SubmitJob.Builder large =
          switch (story % 3) {
            case 0 -> scene.generator(600_000, 40);
            case 1 -> scene.generator(300, 20_000);
            default -> scene.job(Code.Kind.STEADY, 600, 40);
          };
      long first = scene.submit(needing(GB * (1 + random.nextInt(2)), large));
      if (story % 3 == 2) {
        scene.awaitAttempt(attempt -> attempt.task.hasReduce());
        scene.office.pcs.forEach(pc -> pc.slowness = 1_000);
      }
      scene.office.runFor(10_000);
      scene.office.pcs.forEach(pc -> pc.slowness = 1);

      SubmitJob.Builder small = scene.generator(100, 1).setPriority(story < 3 ? 1 : 0);
      long job = scene.submit(needing(GB * (1 + random.nextInt(4)), small));
      scene.office.await(
          "the small job of story " + story + " has ended",
          10_000,
          () -> {
            scene.office.pcs.forEach(
                pc -> assertThat(memoryInUse(scene, pc)).isLessThanOrEqualTo(4 * GB));
            return scene.office.ledger.outcome(job) != null;
          });

      assertThat(scene.office.ledger.outcome(first)).isNull();
    }
  }

  private static long memoryInUse(Scene scene, Pc pc) {
    return scene
        .running()
        .filter(attempt -> attempt.pc.equals(pc) && attempt.stage == Stage.COMPUTING)
        .mapToLong(attempt -> attempt.task.getProgram().getMemoryBytes())
        .sum();
  }

  private static Scene office(long seed, Office.Plan plan, IntToLongFunction allowances) {
    var scene = new Scene(seed, plan, 12);
    List<Pc> pcs = scene.office.pcs;
    for (int pc = 0; pc < pcs.size(); pc++) {
      pcs.get(pc).allowMemory(allowances.applyAsLong(pc));
    }
    scene.office.runFor(3_000);
    return scene;
  }

  private static SubmitJob.Builder needing(long bytes, SubmitJob.Builder job) {
    job.getProgramBuilder().setMemoryBytes(bytes);
    return job;
  }
}
