package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.RaftAppend;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;

/** A link that is slow must not be sent more for that reason. */
class SlowLinksTest {
  private static final int PROMPT_MICROS = 250;
  private static final int MANY_ENTRIES = 400;

  private final Office office = new Office(1, 12);

  @Test
  void aNewcomerIsSentEachStretchOfTheLogOnceHoweverLongThatTakes() {
    List<String> stretches = new ArrayList<>();
    office.network.transit(
        (_, to, message) -> {
          RaftAppend append = message.getSeat().getAppend();
          if (append.getEntriesCount() < MANY_ENTRIES) {
            return PROMPT_MICROS;
          }
          stretches.add(to.name() + " from " + append.getPreviousIndex());
          return 1_800_000;
        });
    logManyEntries(office);

    office.members().getLast().crash();
    office.timeline.runFor(5_000);

    assertThat(stretches).isNotEmpty().doesNotHaveDuplicates();
    office.awaitFullSeats();
  }

  @Test
  void aStretchThatWasLostIsSentAgain() {
    Pc leader = office.leader();
    String standby = office.members().getLast().name();
    List<Long> acknowledged = new ArrayList<>();
    var losing = new AtomicBoolean();
    // Its first answer is held up while the log grows, and the stretch that this draws is lost.
    office.members().getLast().disk.syncsTake(() -> acknowledged.isEmpty() ? 900_000 : 1_000);
    office.network.reachability(
        (from, to) ->
            !losing.get()
                || !from.identity().name().equals(leader.name())
                || !to.identity().name().equals(standby));
    office.network.transit(
        (from, _, message) -> {
          if (from.name().equals(standby) && message.getSeat().hasAppended()) {
            if (acknowledged.isEmpty()) {
              losing.set(true);
              office.timeline.after(50, () -> losing.set(false));
            }
            acknowledged.add(message.getSeat().getAppended().getLastIndex());
          }
          return PROMPT_MICROS / 10;
        });
    office.syncsTake(() -> 100);
    logManyEntries(office);
    long end = office.log().position().getIndex();

    office.timeline.runFor(5_000);

    assertThat(acknowledged.getFirst()).isLessThan(end - MANY_ENTRIES);
    assertThat(acknowledged.getLast()).isGreaterThanOrEqualTo(end);
  }

  @Test
  void aMemberCatchesUpThoughEveryMessageTimesOutBeforeItsAnswerComes() {
    var small = new Office(1, 5);
    String far = small.followers().getLast().name();
    long began = small.timeline.micros();
    var acknowledged = new AtomicLong();
    small.network.transit(
        (from, _, message) -> {
          if (!from.name().equals(far)) {
            return PROMPT_MICROS;
          }
          acknowledged.accumulateAndGet(message.getSeat().getAppended().getLastIndex(), Math::max);
          // The queue grows slowly, so the member is never silent.
          return Math.min(2_500_000, (small.timeline.micros() - began) / 2);
        });
    small.timeline.runFor(6_000);
    logManyEntries(small);
    long end = small.log().position().getIndex();

    small.timeline.runFor(10_000);

    assertThat(acknowledged).hasValueGreaterThanOrEqualTo(end);
  }

  @Test
  void whoeverChecksOnAQuietLeaderIsNotSentTheAddressBook() {
    Client client = office.client();
    client.change();
    office.timeline.runFor(1_000);
    List<Seating> answers = new ArrayList<>();
    office.network.transit(
        (_, to, message) -> {
          if (to.role() == Identity.Role.PEER) {
            return PROMPT_MICROS;
          } else if (message.hasSeating()) {
            answers.add(message.getSeating());
          }
          return 500_000;
        });

    client.change();

    assertThat(answers).hasSizeGreaterThan(1).allMatch(answer -> answer.getPeersCount() == 0);
  }

  private static void logManyEntries(Office office) {
    Client client = office.client();
    for (int entry = 0; entry < 2 * MANY_ENTRIES; entry++) {
      client.change();
    }
  }
}
