package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;

import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.RevokePeers;
import org.junit.jupiter.api.Test;

/** A change is made at most once, and one that is refused is never made. */
class AnswersTest {
  private final AtomicInteger made = new AtomicInteger();
  private Answers answers = new Answers(CoordinatorImage.getDefaultInstance());

  @Test
  void aDroppedCallersRepeatIsNeitherMadeNorRefused() {
    LogRecord sleeper = record(-1, 1);
    apply(sleeper);
    for (int caller = 0; caller < Answers.CALLERS; caller++) {
      apply(record(caller, 1));
    }
    var image = CoordinatorImage.newBuilder();
    answers.save(image);
    answers = new Answers(image.build());
    made.set(0);

    assertThat(apply(record(-1, 2)).hasForgotten()).as("its next change").isFalse();
    assertThat(apply(sleeper).hasForgotten()).isTrue();
    assertThat(apply(record(-2, 1)).hasForgotten()).as("a newcomer's change").isFalse();
    assertThat(made).hasValue(2);
  }

  @Test
  void largeAnswersAreDroppedBeforeTheyFillASeat() {
    var large = Reply.newBuilder();
    large.getJobBuilder().getStatusBuilder().setName("n".repeat(100_000));
    LogRecord first = record(0, 1);
    for (int caller = 0; caller < 1_000; caller++) {
      answers.once(record(caller, 1), large::clone);
    }

    var image = CoordinatorImage.newBuilder();
    answers.save(image);
    assertThat((long) image.build().getSerializedSize()).isLessThan(Answers.MOST_BYTES + 200_000);
    assertThat(new Answers(image.build()).footprint()).isEqualTo(answers.footprint());
    assertThat(apply(first).hasForgotten()).isTrue();
  }

  @Test
  void theLeadersOwnRefusalIsTheAnswerToEveryCopyOfTheRequest() {
    var seat = new LoneSeat(0);
    var all = RevokePeers.newBuilder().addNames("1").addNames("2").addNames("3");
    var request =
        Request.newBuilder().setStamp(1).setAccess(AccessRequest.newBuilder().setRevokePeers(all));

    Reply refusal = seat.ask(ADMIN, request);

    assertThat(refusal.getRefusal().getMessage()).contains("seat");
    LogRecord copy =
        LogRecord.newBuilder().setRequest(request.getId()).setAccess(request.getAccess()).build();
    assertThat(seat.coordinator.apply(copy).getRefusal()).isEqualTo(refusal.getRefusal());
  }

  private LogRecord record(long caller, long serial) {
    return LogRecord.newBuilder()
        .setRequest(RequestId.newBuilder().setCaller(caller).setSerial(serial))
        .setStamp(answers.stamp())
        .build();
  }

  private Reply apply(LogRecord record) {
    return answers.once(
        record,
        () -> {
          made.incrementAndGet();
          return Reply.newBuilder();
        });
  }
}
