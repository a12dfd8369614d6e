package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.Sessions;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A finished map whose only holder is present, and suspected of passing no data. */
class DoubtedHoldersTest extends OnAJobLog {
  private final List<Session> holders = new ArrayList<>(List.of(Sessions.of("1")));
  private LostOutputs losses;
  private Winner map;

  @BeforeEach
  void finishAMap() {
    put(ANN, "/in", 1);
    long job = submit(ANN, job("/in", "/out").setReducers(1));
    var layout = ShuffleLayout.newBuilder().addBandRanges(1).addFloors("");
    jobs.apply(JobRecord.newBuilder().setJob(job).setLayout(layout).build(), ANN, 1);
    win(job, map(job, 0));
    map = jobs.running(job).winners.maps().iterator().next();
    losses = new LostOutputs(jobs.running(job), locations(), _ -> holders.getFirst(), 0);
    losses.doubt(holders, 0);
  }

  @Test
  void runsAgainOnceATrustedReaderHasTriedInVain() {
    losses.wanted(map, 0, true, 0);

    assertThat(due()).containsExactly(map.getTask());
  }

  @Test
  void butNotOnTheWordOfAReaderThatSeemsIll() {
    losses.wanted(map, 0, false, 0);

    assertThat(due()).isEmpty();
  }

  @Test
  void whoseWordCountsOnceTheCopyIsGone() {
    holders.clear();
    losses.wanted(map, 0, false, 0);

    assertThat(due()).containsExactly(map.getTask());
  }

  @Test
  void norBecauseAReducersHomeHasLeft() {
    losses.neededByOpenRanges(0);

    assertThat(due()).isEmpty();
  }

  private List<TaskName> due() {
    losses.review(0, 0);
    return losses.due(LostOutputs.LEAST_GRACE_MILLIS, 1);
  }

  private ObjectLocations locations() {
    InvocationHandler answers =
        (_, method, _) ->
            switch (method.getName()) {
              case "presentHolders" -> holders;
              case "awayHolders" -> List.of();
              case "reconciled" -> true;
              case "readable" -> !holders.isEmpty();
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (ObjectLocations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectLocations.class}, answers);
  }
}
