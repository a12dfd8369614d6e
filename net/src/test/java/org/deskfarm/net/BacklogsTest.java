package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Message;
import org.junit.jupiter.api.Test;

class BacklogsTest {
  private static final long HEAP_BYTES = 2L << 30;

  private final Backlogs backlogs = new Backlogs(HEAP_BYTES);

  @Test
  void tenThousandLinksThatNobodyReadsStayWithinABoundAndLeaveRoomForHeartbeatsAndVotes() {
    List<Backlogs.Account> stuck = accounts(10_000);
    var random = new SplittableRandom(1);
    long taken = 0;
    for (Backlogs.Account link : stuck) {
      for (int message = 0; message < 100; message++) {
        int size = random.nextInt(1 << random.nextInt(1, 23));
        taken += link.take(size, false) == null ? 0 : size;
      }
    }

    assertThat(taken).isBetween(HEAP_BYTES / 8, HEAP_BYTES / 3);
    assertThat(accounts(1_000)).allMatch(link -> link.take(500, false) != null);
    assertThat(accounts(15)).allMatch(seat -> seat.take(1_000_000, true) != null);
    stuck.forEach(Backlogs.Account::close);
    assertThat(backlogs.new Account().take(250_000_000, false)).isNotNull();
  }

  @Test
  void aLinkThatBreaksGivesBackItsRoom() {
    try (var loop = new EventLoop()) {
      var remote = new Identity(Identity.Role.PEER, "pc");
      var link = new ControlLink(remote, "", new TrunkPacers(), backlogs, loop, () -> null);
      link.send(Message.getDefaultInstance());
      assertThat(backlogs.unsentBytes()).isPositive();

      link.markBroken();
      link.send(Message.getDefaultInstance());

      assertThat(backlogs.unsentBytes()).isZero();
    }
  }

  @Test
  void whenTheLoopIsFarBehindEveryLinkButASeatsPausesAtItsShare() {
    long read = 0;
    for (Backlogs.Account link : accounts(10_000)) {
      do {
        read += 1_000;
      } while (link.received(1_000, false));
    }

    assertThat(read).isLessThan(HEAP_BYTES / 8);
    assertThat(backlogs.new Account().received(1_000, false)).isTrue();
    assertThat(backlogs.new Account().received(1_000_000, true)).isTrue();
  }

  private List<Backlogs.Account> accounts(int count) {
    return Stream.generate(() -> backlogs.new Account()).limit(count).toList();
  }
}
