package org.deskfarm.core.quorum.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.RequestId;
import org.junit.jupiter.api.Test;

/** A log's records may not fit in memory together. One that can't be parsed shows which are. */
class StoredSeatTest {
  private static final ByteString UNPARSABLE = ByteString.copyFrom(new byte[] {-1});
  private static final LogRecord CHANGE =
      LogRecord.newBuilder()
          .setTimeMillis(7)
          .setRequest(RequestId.newBuilder().setSerial(1))
          .build();

  @Test
  void aSurveyParsesOnlyTheEndOfTheLog() {
    StoredSeat log = logOf(UNPARSABLE, CHANGE.toByteString());

    assertThat(log.timeMillis()).isEqualTo(7);
    assertThat(log.lastChange().getIndex()).isEqualTo(log.end().getIndex());
  }

  @Test
  void aRecoveryParsesEachRecordInItsTurn() {
    assertThat(
            logOf(CHANGE.toByteString(), UNPARSABLE)
                .batches()
                .flatMap(StoredSeat::recordsIn)
                .findFirst())
        .contains(CHANGE);
  }

  private static StoredSeat logOf(ByteString... records) {
    StoredSeat empty = StoredSeat.founding(1, Member.getDefaultInstance(), List.of());
    List<RaftEntry> entries = new ArrayList<>();
    for (ByteString record : records) {
      var operation =
          RaftOperation.newBuilder().setBatch(RaftBatch.newBuilder().addRecords(record));
      entries.add(
          RaftEntry.newBuilder()
              .setIndex(2 + entries.size())
              .setTerm(2)
              .setOperation(operation)
              .build());
    }
    return new StoredSeat(empty.charter(), empty.vote(), empty.snapshot(), empty.parts(), entries);
  }
}
