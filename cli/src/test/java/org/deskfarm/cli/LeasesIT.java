package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ClusterStatus;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Peers go on with the maps that they hold, whatever becomes of the leader that leased them. */
final class LeasesIT {
  private static final int PEERS = 8;
  private static final int MAPS = 360;
  private static final int FIRST_MAPS = 90;

  @TempDir Path folder;
  @AutoClose private Farm farm;

  @Test
  void withNoLeaderPeersFinishAndStoreTheirLeasesAndEachLineCountsOnce() throws Exception {
    farm = Farm.start(folder, PEERS);
    try (var job = new HeldJob(farm, folder, MAPS)) {
      Farm.eventually("all seats are filled", () -> farm.status().getSeatsCount() == 5);
      job.holdAfter(FIRST_MAPS);
      job.submit();
      ClusterStatus status = farm.status();
      List<Integer> majority =
          Stream.concat(Stream.of(status.getLeader()), status.getSeatsList().stream())
              .distinct()
              .limit(3)
              .map(Integer::valueOf)
              .toList();
      Farm.eventually("the maps are held up", () -> job.hosts("map-").size() > FIRST_MAPS);
      for (int peer : majority) {
        farm.peer(peer).sleep();
      }
      int begun = job.hosts("map-").size();
      Set<Long> before = farm.objects();

      job.releaseTheRest();

      // So many that most can't have had a slot yet when the leader froze.
      int awaited = 3 * (PEERS - majority.size());
      Farm.eventually("leased maps begin", () -> job.hosts("map-").size() >= begun + awaited);
      Farm.eventually(
          "their runs have three copies",
          () ->
              farm.objects().stream()
                      .filter(
                          object -> !before.contains(object) && farm.holders(object).size() >= 3)
                      .count()
                  >= awaited);

      // The old leader stays frozen while its successor leases its maps to others. It then wakes
      // with them.
      for (int peer : majority.subList(1, majority.size())) {
        farm.peer(peer).wake();
      }
      Farm.eventually("most maps have won", () -> job.status().getMapsDone() > MAPS * 3 / 4);
      farm.peer(majority.getFirst()).wake();
      assertThat(job.finish().getFigures().getFinishedMapsRerun()).isZero();
    }
  }
}
