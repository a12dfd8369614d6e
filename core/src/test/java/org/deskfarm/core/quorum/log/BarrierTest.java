package org.deskfarm.core.quorum.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRecord;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class BarrierTest {
  private static final long COMMIT_MILLIS = 10;

  private final List<LogRecord> applied = new ArrayList<>();

  @RepeatedTest(20)
  void eachDecisionSeesAllThatIsAheadOfItAndOtherRecordsKeepTheirOrder(RepetitionInfo seed) {
    var loop = new FakeLoop(seed.getCurrentRepetition());
    Barrier barrier = barrier(loop);
    int plain = 0;
    int decided = 0;
    for (int step = 0; step < 300; step++) {
      switch (loop.random().nextInt(3)) {
        case 0 -> barrier.decide(() -> {});
        case 1 -> {
          decided++;
          barrier.decide(() -> barrier.append(record("decided", applied.size()), _ -> {}));
        }
        default -> {
          long latest = loop.now() + 2 * COMMIT_MILLIS;
          barrier.append(
              record("plain", plain++), _ -> assertThat(loop.now()).isLessThanOrEqualTo(latest));
        }
      }
      loop.run(loop.random().nextInt(6));
    }
    loop.run(10_000);

    assertThat(applied).hasSize(plain + decided);
    long nextPlain = 0;
    for (int place = 0; place < applied.size(); place++) {
      LogRecord record = applied.get(place);
      assertThat(record.getTimeMillis())
          .isEqualTo(record.getUser().equals("plain") ? nextPlain++ : place);
    }
  }

  @Test
  void decisionsWaitForEachOthersCommitsButNotForTheLoopsBacklog() {
    var loop = new FakeLoop(1);
    loop.backlogMillis = 300;
    Barrier barrier = barrier(loop);
    for (int submit = 0; submit < 10; submit++) {
      barrier.decide(() -> barrier.append(record("decided", applied.size()), _ -> {}));
    }
    loop.run(10 * COMMIT_MILLIS);
    assertThat(applied).hasSize(10);
  }

  @Test
  void nothingComesBetweenADecisionAndItsSequel() {
    var loop = new FakeLoop(1);
    Barrier barrier = barrier(loop);
    barrier.decide(
        () -> {
          barrier.append(record("first", applied.size()), _ -> {});
          barrier.decide(() -> barrier.append(record("sequel", applied.size()), _ -> {}));
        });
    barrier.decide(() -> barrier.append(record("other", applied.size()), _ -> {}));
    barrier.append(record("plain", 2), _ -> {});
    loop.run(1_000);

    assertThat(applied)
        .containsExactly(
            record("first", 0), record("sequel", 1), record("plain", 2), record("other", 3));
  }

  @RepeatedTest(20)
  void largeRecordsArriveWholeWhoeverLogsThem(RepetitionInfo seed) {
    var loop = new FakeLoop(seed.getCurrentRepetition());
    Barrier barrier = barrier(loop);
    List<LogRecord> sent = new ArrayList<>();
    Runnable send =
        () -> {
          LogRecord record = large(sent.size(), 1 + loop.random().nextInt(4));
          sent.add(record);
          Instalments.append(new FakeLog(loop, barrier), record, _ -> {});
        };
    for (int step = 0; step < 3; step++) {
      send.run();
      barrier.decide(
          () -> {
            send.run();
            barrier.decide(send);
            send.run();
          });
      loop.run(loop.random().nextInt(40));
    }
    loop.run(10_000);

    var instalments = new Instalments(List.of());
    assertThat(
            applied.stream().map(instalments::take).filter(Objects::nonNull).map(Object::hashCode))
        .containsExactlyInAnyOrderElementsOf(sent.stream().map(Object::hashCode).toList());
  }

  @Test
  void aMixtureOfTwoRecordsPiecesIsRefused() {
    var loop = new FakeLoop(1);
    Replica.Log log = new FakeLog(loop, barrier(loop));
    Instalments.append(log, large(1, 2), _ -> {});
    Instalments.append(log, large(2, 2), _ -> {});
    loop.run(1_000);
    var instalments = new Instalments(List.of());

    assertThat(instalments.take(applied.getFirst())).isNull();
    assertThatThrownBy(() -> instalments.take(applied.getLast())).isInstanceOf(Refused.class);
    assertThat(instalments.pieces()).isEmpty();
  }

  private static LogRecord large(int number, int pieces) {
    var move = Move.newBuilder().setFrom(number + "x".repeat((pieces - 1) * Instalments.BYTES));
    return LogRecord.newBuilder().setStore(StoreRecord.newBuilder().setMove(move)).build();
  }

  private Barrier barrier(FakeLoop loop) {
    return new Barrier(
        loop,
        (record, done) ->
            loop.after(
                COMMIT_MILLIS,
                () -> {
                  applied.add(record);
                  done.accept(Reply.getDefaultInstance());
                }));
  }

  private static LogRecord record(String kind, long number) {
    return LogRecord.newBuilder().setUser(kind).setTimeMillis(number).build();
  }
}
