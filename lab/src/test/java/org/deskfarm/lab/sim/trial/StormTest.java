package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.lab.pc.ModelFetch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Scripted storms in a large office. Seeds from {@link Trial#FIRST_CROWD} on play random ones. */
@Tag("slow")
class StormTest {
  private final Scene scene = new Scene(1, new Office.Plan(120, 1, 1, 0), 40);

  @Test
  void aJobCommitsThoughHalfOfACrowdGoesOrSleepsAsItsMapsEnd() {
    // The PCs that are left during the storm's 12 s have time for about 1,080 reduces of 1 s.
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 1_200).setMaps(40));
    scene.awaitWinners(job, false, 30);

    List<Runnable> wakers = new ArrayList<>();
    for (int pc = 0; pc < 120; pc += 2) {
      if (pc % 10 == 0) {
        wakers.add(scene.office.pcs.get(pc).sleep(false));
      } else {
        scene.office.pcs.get(pc).crash();
      }
      scene.office.runFor(200);
    }

    assertThat(scene.office.ledger.outcome(job)).as("an end before all had gone").isNull();
    JobStatus status = scene.awaitEnd(job);
    assertThat(status.getState()).isEqualTo(JobState.COMMITTED);

    // A new output has no parity, so a chunk whose holders have all gone must wait for one of them.
    assertThat(unreadable(status.getOutput()))
        .allSatisfy(
            chunk ->
                assertThat(scene.office.contents.holders(chunk))
                    .hasSizeGreaterThanOrEqualTo(3)
                    .noneMatch(pc -> pc.steadyMillis() > 0));

    wakers.forEach(Runnable::run);
    scene.office.pcs.forEach(Pc::start);
    assertThat(scene.awaitCommit(job).getDepartedAttempts()).isPositive();
  }

  @Test
  void aLostMapRunsAgainTwiceAtOnceOnPcsThatHaveMapped() {
    long job = scene.submit(scene.job(Code.Kind.STEADY, 4_000, 4).setMaps(40));
    Pc reducer = scene.awaitAttempt(attempt -> attempt.name.hasRange()).pc;
    Set<Pc> mappers = maps(0).stream().map(attempt -> attempt.pc).collect(Collectors.toSet());
    int before = scene.office.attempts.size();
    Winner lost = scene.winners(job, false).getFirst();

    scene.office.contents.destroyEverywhere(Books.objects(lost).getFirst());
    reducer.crash();

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isOne();
    assertThat(maps(before))
        .hasSize(2)
        .allMatch(attempt -> attempt.name.equals(lost.getTask()) && mappers.contains(attempt.pc));
  }

  @Test
  void aTaskWhoseBackupFallsAsleepTooGetsAnotherBeforeEitherIsGivenUp() {
    scene.office.runFor(30_000);
    long job = scene.submit(scene.generator(20_000, 1));
    scene.awaitAttempt(attempt -> attempt.stage == Stage.COMPUTING);
    long from = scene.office.now();
    List<Pc> sleepers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Pc host = scene.awaitAttempt(attempt -> !sleepers.contains(attempt.pc)).pc;
      host.sleep(false);
      sleepers.add(host);
    }

    assertThat(scene.office.now() - from).isLessThan(4_500);
    scene.awaitCommit(job);
  }

  /** The chunks that one try doesn't get, where {@link Scene#read} would wait for them. */
  private List<Long> unreadable(String name) {
    scene.user.<Reply>await(name + " is opened", done -> scene.user.open(name, done));
    List<Long> chunks = scene.office.ledger.names.chunks(name);
    return scene.user.await(
        name + " is tried", done -> ModelFetch.fetch(scene.user.station, chunks, done));
  }

  private List<ModelAttempt> maps(int skipped) {
    return scene.office.attempts.stream().skip(skipped).filter(a -> !a.name.hasRange()).toList();
  }
}
