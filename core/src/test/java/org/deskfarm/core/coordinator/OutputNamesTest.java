package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;
import org.junit.jupiter.api.Test;

class OutputNamesTest {
  private final LoneSeat seat = new LoneSeat(0);

  @Test
  void aStateCannotLieAboveItsOutputUnderAnotherSpelling() {
    SubmitJob.Builder job = job("/\u00e9/out");
    job.getIncrementalBuilder().setState("/e\u0301").setKey(Asks.KEY);
    assertThat(seat.ask(ANN, Asks.submit(job)).getRefusal().getMessage()).contains("paths apart");
  }

  @Test
  void aNewFolderOfAnOutputAndItsStateGetsOneSpelling() {
    Asks.putChunks(seat, "/in", 1);
    SubmitJob.Builder job = job("/\u00e9/out").addInputs("/in").setReducers(1);
    job.getIncrementalBuilder().setState("/e\u0301/state").setKey(Asks.KEY);
    seat.have(ANN, Asks.submit(job));
    assertThat(seat.coordinator.catalogue().isReserved("/\u00e9/state")).isTrue();
  }

  @Test
  void anotherUserLearnsAnOutputsNameOnlyOnceAListingShowsIt() {
    Asks.put(seat, ANN, "/team/notes");
    var share = RightsChange.newBuilder().setPath("/team").setName(Principals.EVERYONE_TYPED);
    seat.have(ANN, Asks.store(StoreRequest.newBuilder().setChangeRights(share)));
    long job = Asks.submitted(seat, job("/team/dismissals"));
    assertThat(outputShownToBob(job)).isEmpty();

    seat.append(Asks.won(job, 0), _ -> {});
    seat.loop.run(1_000);

    assertThat(outputShownToBob(job)).isEqualTo("/team/dismissals");
  }

  private String outputShownToBob(long job) {
    var watch = JobRequest.newBuilder().setWatch(WatchJob.newBuilder().setJob(job));
    return seat.have(BOB, Request.newBuilder().setJob(watch)).getJob().getStatus().getOutput();
  }
}
