package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;

@Tag("slow")
class ShortReignsTest {
  @EverySeed
  void aLostMapRunsAgainThoughNoLeaderLastsAsLongAsItsGrace(long seed) {
    var scene = new Scene(seed, 12);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 30_000, 6));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    long run = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    List<Pc> others =
        office.pcs.stream().filter(pc -> !office.contents.holders(run).contains(pc)).toList();
    office.pcs.forEach(Pc::crash);
    others.forEach(Pc::start);

    for (int reign = 0; reign < 15; reign++) {
      office.runFor(8_000);
      Pc leader = office.leader();
      leader.crash();
      leader.start();
    }

    assertThat(scene.status(job).getFigures().getFinishedMapsRerun()).isPositive();
    assertThat(scene.winners(job, false))
        .as("the winners, once the new attempt has outlasted some leaders too")
        .noneMatch(map -> Books.objects(map).contains(run));
    scene.awaitCommit(job);
  }

  /** Each new leader waits for the sleeping one before it, and falls asleep while it waits. */
  @EverySeed
  void orLongEnoughToKnowWhoIsPresent(long seed) {
    var scene = new Scene(seed, 20);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 1));
    scene.awaitWinners(job, false, 1);
    office.pcs.forEach(pc -> pc.slowness = 10);
    Pc home = scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc;
    office.pcs.forEach(pc -> pc.slowness = 1);
    long run = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    office.contents.holders(run).forEach(pc -> pc.sleep(false));
    if (home.awake()) {
      home.crash();
      home.start();
    }

    Runnable alarm = office.leader().sleep(false);
    for (int reign = 0; reign < 12; reign++) {
      Pc sleeper = office.leader();
      office.await("another leads", 30_000, () -> !office.leader().equals(sleeper));
      office.runFor(1_500);
      alarm.run();
      alarm = office.leader().sleep(false);
    }

    assertThat(office.history.books().jobs.get(job).getStatus().getFigures().getFinishedMapsRerun())
        .isPositive();
    alarm.run();
    scene.awaitCommit(job);
  }
}
