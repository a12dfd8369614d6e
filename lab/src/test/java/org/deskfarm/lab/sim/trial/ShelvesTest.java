package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Stage;

/** Writers need no leader to store their runs. */
class ShelvesTest {
  @EverySeed
  void mapsAreStoredWhileEverySeatIsFrozenThoughAnotherPcHasCrashed(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 3_000, 2).setMaps(24));
    scene.awaitAttempt(map -> !map.name.getSample() && map.stage == Stage.COMPUTING);
    scene.office.runFor(500);

    List<Pc> seats =
        scene.office.history.seating().getSeatsList().stream()
            .map(seat -> scene.office.named(seat.getName()))
            .toList();
    List<Runnable> alarms = seats.stream().map(seat -> seat.sleep(false)).toList();
    Pc crashed = scene.office.pcs.stream().filter(Pc::awake).findFirst().orElseThrow();
    crashed.crash();
    List<ModelAttempt> held =
        scene.running().filter(map -> map.pc.awake() && map.stage == Stage.COMPUTING).toList();
    scene.office.runFor(60_000);

    assertThat(held).hasSizeGreaterThan(5).allMatch(map -> map.stage == Stage.STORING);
    assertThat(held.stream().filter(ModelAttempt::running)).isEmpty();
    alarms.forEach(Runnable::run);
    crashed.start();
    scene.awaitCommit(job);
  }
}
