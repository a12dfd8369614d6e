package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import java.util.List;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann's query reads a folder that is being written. */
final class BusyNamesTest {
  private final LoneSeat seat = new LoneSeat(0);

  @BeforeEach
  void fill() {
    Asks.putChunks(seat, "/busy", 3);
  }

  @Test
  void aDirectQueryNeedsItsVersionOnlyWhenItArrives() {
    var version = Asks.store(StoreRequest.newBuilder().setVersionOf("/busy"));
    var query = Request.newBuilder();
    query
        .getJobBuilder()
        .getBeginDirectBuilder()
        .putRead("/busy", seat.have(ANN, version).getStore().getVersion());

    LoneSeat.Line removal = seat.send(ANN, Asks.remove("/busy/0"));
    LoneSeat.Line inTime = seat.send(ANN, query.clone());
    assertThat(seat.await(removal).hasRefusal()).isFalse();
    assertThat(seat.await(inTime).getJob().hasDirect()).isTrue();
    assertThat(seat.ask(ANN, query).getRefusal().getReason()).isEqualTo(Refusal.Reason.CHANGED);
  }

  @Test
  void onlyWritersOfWhatIsHeldWaitAndNeverForLong() {
    assertThat(seat.ask(BOB, hold()).hasRefusal()).as("one who may not read it").isTrue();
    seat.have(ANN, hold());
    List<LoneSeat.Line> held =
        List.of(
            seat.send(ANN, Asks.begin(BeginPut.newBuilder().setPath("/busy/new"))),
            seat.send(ANN, Asks.submit(Asks.job("/busy/out").setMaps(1))));
    seat.have(ANN, Asks.begin(BeginPut.newBuilder().setPath("/other")));
    seat.loop.run(5_000);
    assertThat(held)
        .allMatch(line -> line.replies().stream().allMatch(reply -> reply.getWorking()));

    for (int renewal = 0; renewal < 12; renewal++) {
      seat.have(ANN, hold());
      seat.loop.run(5_000);
    }
    assertThat(held)
        .allMatch(line -> !line.replies().getLast().getWorking())
        .noneMatch(line -> line.replies().getLast().hasRefusal());
  }

  @Test
  @KnownBug(
      slug = "long_writers_fail_reader",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A query can fail with \"kept changing\" if long puts or jobs keep ending in its folder,"
              + " faster than it can be planned.",
      failsWith = "the put was committed during the hold")
  void soDoesAPutThatHasBegun() {
    var commit = Asks.begun(seat, ANN, "/busy/long", List.of("a"));
    seat.have(ANN, hold());
    LoneSeat.Line line = seat.send(ANN, Asks.commit(commit));
    seat.loop.run(5_000);
    assertThat(line.replies())
        .as("the put was committed during the hold")
        .allMatch(reply -> reply.getWorking());
  }

  private static Request.Builder hold() {
    var request = Request.newBuilder();
    request.getJobBuilder().getHoldWritersBuilder().addPaths("/busy").setMillis(10_000);
    return request;
  }
}
