package org.deskfarm.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.lab.local.EmbeddedCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BacklogTest {
  /** Each takes a millisecond, so together they outlast the client's patience. */
  private static final int ACTIONS = 200_000;

  @TempDir Path folder;

  @Test
  void statusAndACancelOvertakeTheBacklogOfEverySeat() throws Exception {
    List<Peer> peers = new CopyOnWriteArrayList<>();
    EmbeddedCluster.PeerStarter withNoSlots =
        (_, disk, caches) -> {
          var peer = new Peer(disk, caches, new Peer.Limits(0, 0, false));
          peers.add(peer);
          return peer;
        };
    try (var office = new EmbeddedCluster(folder, 3, withNoSlots)) {
      long job;
      try (Cluster before = connect(office)) {
        SubmitJob.Builder submit = Jobs.newSubmit("waits").setOutput("/out").setMaps(1);
        submit.getProgramBuilder().getStreamingBuilder().addMapper("true");
        job = before.jobs().submit(submit.build()).getJob();
      }
      var done = new AtomicInteger();
      for (Peer peer : peers) {
        for (int action = 0; action < ACTIONS; action++) {
          peer.loop.execute(
              () -> {
                LockSupport.parkNanos(1_000_000);
                done.incrementAndGet();
              });
        }
      }

      try (Cluster client = connect(office)) {
        assertThat(client.status().getPeersCount()).isEqualTo(3);
        assertThat(client.jobs().status(job).getState()).isEqualTo(JobState.RUNNING);
        assertThat(client.jobs().cancel(job).getState()).isEqualTo(JobState.CANCELLED);
      }

      assertThat(done.get()).isLessThan(ACTIONS);
    }
  }

  private static Cluster connect(EmbeddedCluster office) throws Exception {
    return Cluster.connect(office.profile(), Duration.ofSeconds(30));
  }
}
