package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.status;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.submitted;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnreadAnswersTest {
  private final LoneSeat seat = new LoneSeat(0);

  @BeforeEach
  void putATable() {
    Asks.putChunks(seat, "/days", 2);
  }

  @Test
  void aPurgeTakesAnAnswerThatLiesUnread() {
    long query = answered(asked());

    assertThat(purge("/days/0")).isEmpty();

    assertThat(status(seat, query).getQuery().hasAnswer()).isFalse();
    assertThat(seat.coordinator.catalogue().frozenInputs()).isEmpty();
  }

  @Test
  void aRunningQueryIsNamedAndKeepsItsAnswerUntilTheNextPurge() {
    long query = asked();

    assertThat(purge("/days/0")).contains("job " + query);
    answered(query);
    purge("/days/1");

    assertThat(status(seat, query).getQuery().hasAnswer()).isFalse();
  }

  @Test
  void anAnswerOutlastsAnyNumberOfLaterQueries() {
    long query = answered(asked());

    for (int later = 0; later < 510; later++) {
      seat.have(ANN, Request.newBuilder().setJob(JobRequest.newBuilder().setCancel(asked())));
    }

    assertThat(status(seat, query).getQuery().hasAnswer()).isTrue();
  }

  @Test
  void anAnswerWhoseQueryAnEarlierReleaseForgotIsFreed() {
    answered(asked());
    List<ByteString> parts = new ArrayList<>(seat.coordinator.snapshot());
    // All that follows the head and the store.
    parts.subList(1 + seat.coordinator.catalogue().snapshot().size(), parts.size()).clear();
    seat.coordinator.restore(parts);
    assertThat(seat.coordinator.catalogue().frozenInputs()).hasSize(1);

    seat.failOver();
    seat.loop.run(1_000);

    assertThat(seat.coordinator.catalogue().frozenInputs()).isEmpty();
  }

  @Test
  void aPurgeOfAFileThatItNeverReadLeavesTheAnswer() {
    Asks.putChunks(seat, "/days", 4_098);
    seat.have(ANN, Asks.move("/days/0", "/notes"));
    long query = answered(asked());

    purge("/notes");

    assertThat(status(seat, query).getQuery().hasAnswer()).as("the answer is kept").isTrue();
  }

  private long asked() {
    var plan = new Plans("/days", 1);
    plan.scan();
    return submitted(seat, plan.query());
  }

  private long answered(long query) {
    seat.loop.run(100);
    LoggedJob stage = seat.coordinator.jobs().running().iterator().next();
    IntStream.range(0, stage.splits.count())
        .forEach(split -> seat.append(Asks.won(stage.id(), split), _ -> {}));
    seat.loop.run(1_000);
    assertThat(status(seat, query).getQuery().hasAnswer()).isTrue();
    return query;
  }

  private String purge(String path) {
    var remove = Remove.newBuilder().setPath(path).setPurge(true);
    return seat.have(ANN, store(StoreRequest.newBuilder().setRemove(remove)))
        .getStore()
        .getNotice();
  }
}
