package org.deskfarm.lab.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.lab.sim.Timeline;
import org.junit.jupiter.api.Test;

class FlowsTest {
  private final Timeline timeline = new Timeline(1);
  private final Flows flows = new Flows(timeline);
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void whatOneFlowCannotUseGoesToAnother() {
    var wide = flows.newResource(100);
    var narrow = flows.newResource(20);
    start("held", new ResourceDemand().add(wide, 400).add(narrow, 400));
    start("free", new ResourceDemand().add(wide, 800));

    timeline.runFor(30_000);

    assertThat(outcomes).containsExactly("free finished at 10", "held finished at 20");
  }

  @Test
  void aFlowFailsWithAnyOfItsResources() {
    var disk = flows.newResource(100);
    start("copy", new ResourceDemand().add(disk, 1_000));
    start("paced", new ResourceDemand().lasting(5));
    timeline.after(3_000, () -> disk.setDown(true));

    timeline.runFor(30_000);

    assertThat(outcomes).containsExactly("copy failed at 3", "paced finished at 5");
  }

  @Test
  void aFlowThatWaitsStandsStillWhileAPcSleepsAndLeavesItsShareToOthers() {
    var link = flows.newResource(100);
    var sleeper = flows.newResource(100);
    sleeper.setDown(true);
    start("waiting", new ResourceDemand().add(link, 500).add(sleeper, 500))
        .waitingWhile(() -> true);
    start("other", new ResourceDemand().add(link, 400));
    timeline.after(10_000, () -> sleeper.setDown(false));

    timeline.runFor(30_000);

    assertThat(outcomes).containsExactly("other finished at 4", "waiting finished at 15");
  }

  private Flows.Flow start(String name, ResourceDemand demand) {
    return flows.start(demand, () -> note(name + " finished"), () -> note(name + " failed"));
  }

  private void note(String outcome) {
    outcomes.add(outcome + " at " + Math.round(timeline.millis() / 1_000.0));
  }
}
