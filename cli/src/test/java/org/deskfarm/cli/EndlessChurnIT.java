package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * While a quorum and the input are in reach, a job commits under churn that never ends. Each
 * departure waits until the leader has noticed an earlier one, so the churn keeps the office's own
 * pace on any machine, and the limits count departures and tasks.
 */
final class EndlessChurnIT {
  private static final int PEERS = 12;
  private static final int MOST_DEPARTURES = 30;

  @TempDir Path folder;
  @AutoClose private Farm farm;
  @AutoClose private Cluster client;
  private final Random random = new Random(1);
  private final Set<Integer> goneHome = new HashSet<>();
  private final Deque<Integer> away = new ArrayDeque<>();
  private int departures;

  @Test
  void aJobCommitsExactlyThoughSomebodyHasAlwaysJustLeft() throws Exception {
    farm = Farm.start(folder, PEERS);
    client = farm.connect();
    try (var job = new HeldJob(farm, folder)) {
      job.holdReducers(0);
      job.submit();
      int reducer = job.awaitHost("reduce-0");
      // The holders of one run fall asleep for good, and a reducer that has read it crashes.
      goneHome.addAll(aRunsHolders(reducer));
      farm.awaitQuorumWithout(goneHome);
      for (int peer : goneHome) {
        farm.peer(peer).sleep();
      }
      depart(reducer);
      for (int each = 0; each < HeldJob.REDUCERS; each++) {
        job.release("reduce-" + each);
      }

      while (job.status().getState() == JobState.RUNNING) {
        assertThat(departures).as("departures before the commit").isLessThan(MOST_DEPARTURES);
        depart(departures % 5 == 1 ? leader() : anyoneHere());
      }

      for (int peer : Stream.concat(goneHome.stream(), away.stream()).toList()) {
        farm.peer(peer).wake();
      }
      farm.launchAll();
      JobStatus done = job.finish();
      assertThat(done.getFigures().getFinishedMapsRerun()).isLessThanOrEqualTo(done.getMapsDone());
    }
  }

  /** Every third one crashes, and the others fall asleep. Two are away at all times. */
  private void depart(int peer) throws Exception {
    away.add(peer);
    farm.awaitQuorumWithout(
        Stream.concat(goneHome.stream(), away.stream()).collect(Collectors.toSet()));
    if (departures++ % 3 == 0) {
      farm.peer(peer).crash();
    } else {
      farm.peer(peer).sleep();
    }
    if (away.size() > 2) {
      int first = away.remove();
      Farm.eventually("the leader misses " + first, () -> !present().contains(first));
      if (farm.peer(first).isRunning()) {
        farm.peer(first).wake();
      } else {
        farm.launchAll();
      }
    }
  }

  /** The newest objects are runs, since no reducer has written anything. */
  private List<Integer> aRunsHolders(int reducer) throws IOException {
    return farm.objects().reversed().stream()
        .map(farm::holders)
        .filter(holders -> holders.size() == 3 && !holders.contains(reducer))
        .findFirst()
        .orElseThrow();
  }

  private int leader() throws Exception {
    return Integer.parseInt(client.status().getLeader());
  }

  private int anyoneHere() throws Exception {
    return random
        .ints(0, PEERS)
        .filter(peer -> !goneHome.contains(peer) && !away.contains(peer))
        .findFirst()
        .orElseThrow();
  }

  private List<Integer> present() throws Exception {
    return client.status().getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .map(peer -> Integer.valueOf(peer.getInfo().getContact().getName()))
        .toList();
  }
}
