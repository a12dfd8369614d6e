package org.deskfarm.core.quorum.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.SeatEcho;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderProbeTest implements Network {
  private final FakeLoop loop = new FakeLoop(1);
  private final List<Consumer<Boolean>> probes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerLeaderThatWakesAndAnswersSaysNothingOfItsSuccessor(boolean successorAnswers) {
    var probe = new LeaderProbe(loop, this, () -> 12);
    probe.probe(Contact.newBuilder().setName("sleeper").build(), 1);
    loop.run(1_000);
    probe.probe(Contact.newBuilder().setName("successor").build(), 2);

    probes.getLast().accept(successorAnswers);
    loop.run(successorAnswers ? 1_000 : 2_500);
    probes.getFirst().accept(true);
    loop.run(1_500);

    var echo = SeatEcho.newBuilder();
    probe.describe(echo, 2);
    assertThat(echo.getProbeFailed()).isEqualTo(!successorAnswers);
  }

  @Override
  public void probe(Contact peer, Consumer<Boolean> answered) {
    probes.add(answered);
  }

  @Override
  public Link to(Contact peer) {
    throw new AssertionError("a probe needs no link");
  }
}
