package org.deskfarm.lab.crowd;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Consumer;
import org.deskfarm.core.seats.CopyShelf;
import org.deskfarm.core.seats.SeatDisk;
import org.deskfarm.core.seats.SeatDisk.Contents;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.SeatRecord;

/** For a peer that may hold no seat, and so is given neither a log nor a copy to keep. */
final class NoSeatFiles implements SeatDisk, CopyShelf {
  @Override
  public Contents load() {
    return new Contents(Condition.INTACT, List.of());
  }

  @Override
  public void append(SeatRecord record) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void replace(List<SeatRecord> records) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void compact(List<SeatRecord> records) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sync(Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void seal(List<ByteString> snapshot, Consumer<List<ByteString>> sealed) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void keep(CatalogueCopy copy) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void fetch(Consumer<CatalogueCopy> copy) {
    throw new UnsupportedOperationException();
  }
}
