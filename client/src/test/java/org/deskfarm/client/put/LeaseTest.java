package org.deskfarm.client.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Reply;
import org.junit.jupiter.api.Test;

class LeaseTest {
  @Test
  void aResumedPutSendsAChunkAgainThatChangedButKeptItsCrc() throws Exception {
    Cut sent = endingInItsCrc(1);
    Cut changed = endingInItsCrc(2);
    assertThat(changed.chunk().getChecksum()).isEqualTo(sent.chunk().getChecksum());
    var begun = Reply.newBuilder();
    begun
        .getStoreBuilder()
        .getPutBegunBuilder()
        .addArrived(PutChunk.newBuilder().setChunk(sent.chunk()).setDigest(Lease.digest(sent)));

    var lease = new Lease(_ -> begun.build(), BeginPut.getDefaultInstance());

    assertThat(lease.arrived(PutChunk.getDefaultInstance(), endingInItsCrc(1))).isNotNull();
    assertThat(lease.arrived(PutChunk.getDefaultInstance(), changed)).isNull();
  }

  /** As after the coordinator was put back to an earlier day. */
  @Test
  void twoPutsThatAreGivenTheSameLeaseNumberTheirObjectsApart() throws Exception {
    var begun = Reply.newBuilder();
    begun.getStoreBuilder().getPutBegunBuilder().setLease(7);
    Set<Long> ids = new HashSet<>();
    for (int put = 0; put < 3; put++) {
      ids.add(new Lease(_ -> begun.build(), BeginPut.getDefaultInstance()).newObjectId());
    }
    assertThat(ids).hasSize(3).allMatch(id -> ObjectIds.lease(id) == 7);
  }

  private static Cut endingInItsCrc(long number) throws IOException {
    var record = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putLong(number);
    var crc = new CRC32C();
    crc.update(record.array(), 0, Long.BYTES);
    List<Cut> cuts = new ArrayList<>();
    var cutter = new ChunkCutter(100, new ArrayDeque<>(), cuts::add);
    cutter.write(record.putInt((int) crc.getValue()).array(), 0, 12);
    cutter.close();
    return cuts.getFirst();
  }
}
