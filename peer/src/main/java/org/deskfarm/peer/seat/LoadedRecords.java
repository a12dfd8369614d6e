package org.deskfarm.peer.seat;

import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.SeatRecord;

/** The records that were read from a file. A large snapshot's parts are spooled as they come. */
final class LoadedRecords extends AbstractList<SeatRecord> {
  private final Path folder;
  private final SeatKeys keys;
  private final List<Supplier<SeatRecord>> records = new ArrayList<>();
  private int parts;

  LoadedRecords(Path folder, SeatKeys keys) {
    this.keys = keys;
    this.folder = folder;
  }

  @Override
  public boolean add(SeatRecord record) {
    if (!record.hasPart() || parts++ < SeatDisk.UNSPOOLED_PARTS) {
      return records.add(() -> record);
    }
    Checksummed part = PartSpool.spool(folder, record.getPart(), keys);
    return records.add(() -> SeatRecord.newBuilder().setPart(part.bytes()).build());
  }

  @Override
  public SeatRecord get(int index) {
    return records.get(index).get();
  }

  @Override
  public int size() {
    return records.size();
  }
}
