package org.deskfarm.peer.seat;

import java.util.List;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SeatRecord;

/** How far a log has got by its contents: its epoch, and its highest term and index in that. */
final class LogReach {
  private LogReach() {}

  static Position of(List<SeatRecord> records) {
    return extend(Position.getDefaultInstance(), records);
  }

  static Position extend(Position before, List<SeatRecord> records) {
    Position.Builder reach = before.toBuilder();
    for (SeatRecord record : records) {
      if (record.getCharter().getEpoch() > reach.getEpoch()) {
        reach.clear().setEpoch(record.getCharter().getEpoch());
      }
      long index = Math.max(record.getSnapshot().getIndex(), record.getEntry().getIndex());
      reach.setTerm(Math.max(reach.getTerm(), record.getVote().getTerm()));
      reach.setIndex(Math.max(reach.getIndex(), index));
    }
    return reach.build();
  }
}
