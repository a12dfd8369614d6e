package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.TaskName;
import org.junit.jupiter.api.Tag;

/**
 * However many PCs of a small office lack a tool, a job commits only what a sound one gives, and it
 * ends once all are back. It may fail only if three PCs or half have doubts.
 */
@Tag("slow")
class FaultyPcsTest {
  private static final int TASKS = 12;

  private static final List<String> OPTIONAL = List.of("python2: command not found");
  private static final List<String> NEEDED = List.of("python3: command not found");

  /** What a task has for doubts on a sound PC, and where it was cut short. */
  private enum Lack {
    ONLY_DOUBT(List.of(), NEEDED),
    FURTHER_DOUBT(OPTIONAL, List.of(OPTIONAL.getFirst(), NEEDED.getFirst())),
    NAMESAKE(OPTIONAL, NEEDED),
    OTHER_DOUBT(OPTIONAL, List.of("zstd: command not found")),
    /** The list of doubts is full, or the complaints are discarded. */
    SAME_DOUBT(OPTIONAL, OPTIONAL);

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> sound;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> cut;

    Lack(List<String> sound, List<String> cut) {
      this.sound = sound;
      this.cut = cut;
    }
  }

  @EverySeed
  void throughNapsAndChangesOfLeader(long seed) {
    for (Lack lack : Lack.values()) {
      var random = new Random(seed * 1_000_003 + lack.name().hashCode());
      var scene = new Scene(seed, 4 + random.nextInt(6));
      List<Pc> pcs = new ArrayList<>(scene.office.pcs);
      Collections.shuffle(pcs, random);
      // Nothing tells which of the tasks with the same doubts need the tool.
      int every = lack == Lack.SAME_DOUBT ? 1 : 1 + random.nextInt(4);
      int faulty = random.nextInt(pcs.size());
      equip(scene, pcs.subList(0, faulty), lack, task -> needs(task, every));
      pcs.forEach(pc -> pc.slowness = 1 + random.nextInt(4));
      long job = scene.submit(scene.generator(500, TASKS));
      boolean mayFail = lack != Lack.ONLY_DOUBT || faulty >= 3 || 2 * faulty >= pcs.size();
      if (mayFail) {
        scene.office.ledger.jobs.mayFail.add(job);
      }

      for (int naps = random.nextInt(4); naps > 0; naps--) {
        scene.office.timeline.runFor(random.nextLong(4_000));
        Pc pc = random.nextBoolean() ? scene.office.leader() : pcs.get(random.nextInt(pcs.size()));
        pc.crash();
        scene.office.timeline.runFor(10_000 + random.nextLong(Timing.NAP_MILLIS / 2));
        pc.start();
      }

      assertWholeOrFailed(scene.awaitEnd(job), lack, mayFail);
    }
  }

  @EverySeed
  void aNewLeaderBelievesNoFaultyPcEither(long seed) {
    var scene = new Scene(seed, 9);
    Pc leader = scene.office.leader();
    List<Pc> faulty = scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).limit(2).toList();
    equip(scene, faulty, Lack.ONLY_DOUBT, _ -> true);
    scene.office.pcs.forEach(pc -> pc.slowness = faulty.contains(pc) ? 1 : 20);
    long job = scene.submit(scene.generator(500, TASKS));
    scene.awaitWinners(job, false, 1);

    leader.crash();

    assertWholeOrFailed(scene.awaitEnd(job), Lack.ONLY_DOUBT, false);
  }

  @EverySeed
  void norAreAllTheOthersBelievedWhenTheOnlySoundPcAndTheLeaderLeave(long seed) {
    var scene = new Scene(seed, 9);
    Pc leader = scene.office.leader();
    Pc sound = scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).toList().getLast();
    List<Pc> faulty = scene.office.pcs.stream().filter(pc -> !pc.equals(sound)).toList();
    equip(scene, faulty, Lack.ONLY_DOUBT, task -> needs(task, 2));
    sound.slowness = 5;
    long job = scene.submit(scene.generator(500, TASKS));
    scene.office.ledger.jobs.mayFail.add(job);
    scene.awaitWinners(job, false, 1);

    sound.leave();
    leader.crash();
    scene.office.timeline.runFor(3 * Timing.NAP_MILLIS);
    sound.start();

    assertWholeOrFailed(scene.awaitEnd(job), Lack.ONLY_DOUBT, true);
  }

  @EverySeed
  void pcsThatHaveDoneManyEasyTasksAreNotBelievedOnAHardOne(long seed) {
    var scene = new Scene(seed, 8);
    List<Pc> faulty = scene.office.pcs.subList(0, 5);
    scene.office.pcs.forEach(pc -> pc.slowness = faulty.contains(pc) ? 1 : 3);
    equip(scene, faulty, Lack.ONLY_DOUBT, task -> task.getSplits(0) % 8 == 7);
    long job = scene.submit(scene.generator(500, 64));
    scene.office.ledger.jobs.mayFail.add(job);

    JobStatus end = scene.awaitEnd(job);

    if (end.getState() == JobState.COMMITTED) {
      assertThat(end.getFigures().getOutputRecords()).isEqualTo(64);
    } else {
      assertThat(end.toString()).contains("command not found", "--allow errors");
    }
  }

  private static boolean needs(TaskName task, int every) {
    return task.getSplits(0) % every == 0;
  }

  private static void equip(Scene scene, List<Pc> faulty, Lack lack, Predicate<TaskName> needs) {
    for (Pc pc : scene.office.pcs) {
      Predicate<TaskName> cut = needs.and(_ -> faulty.contains(pc));
      pc.doubts = task -> cut.test(task) ? lack.cut : lack.sound;
      pc.extraRecords = task -> cut.test(task) ? -1 : 0;
    }
  }

  private static void assertWholeOrFailed(JobStatus end, Lack lack, boolean mayFail) {
    if (mayFail && end.getState() == JobState.FAILED) {
      assertThat(end.toString()).contains("command not found", "--allow errors");
      return;
    }
    assertThat(end.getState()).as("%s: %s", lack, end).isEqualTo(JobState.COMMITTED);
    assertThat(end.getFigures().getOutputRecords()).as("%s", lack).isEqualTo(TASKS);
  }
}
