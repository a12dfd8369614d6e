package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.wire.BeginPut;
import org.junit.jupiter.api.Test;

class AwaitedCopiesTest {
  @Test
  void aCopyThatAnAnswerAwaitsGoesAheadOfABacklog() {
    var office = new FakeOffice(6, 1);
    for (int file = 0; file < 10; file++) {
      office.put("/old" + file, 200);
    }
    office.peers.getFirst().wipe();
    office.peers.getFirst().join();
    office.run(2_000);
    int lease = office.begin(BeginPut.newBuilder().setPath("/new")).getLease();
    long chunk = office.send(lease, 0, 1).getFirst();
    office.peers.forEach(peer -> peer.offersToKeepTags = true);
    office.holders(chunk).getFirst().offersToKeepTags = false;
    office.run(1_000);
    assertThat(office.leader().readyToCommit(1, LongStream.of(chunk))).isFalse();

    office.run(5_000);

    assertThat(office.holders(chunk)).hasSize(4);
    assertThat(office.fsck().getUnderReplicated()).as("the backlog").isGreaterThan(100);
  }
}
