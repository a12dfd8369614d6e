package org.deskfarm.lab.sim;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Consumer;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Contents;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.SeatRecord;

/** For a peer that may hold no seat, and is given no log. As a keeper, it stores nothing. */
public final class NoSeatFiles implements SeatDisk, MetadataBackupStore {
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
  public void setAside(List<SeatRecord> records) {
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
  public CopyPiece seal(CopyLabel label, ByteString content) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void draft(CopyPiece piece, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void install(boolean keepOld, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void extend(CopyPiece piece, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void fetch(Consumer<CatalogueCopy> copy) {
    copy.accept(CatalogueCopy.getDefaultInstance());
  }
}
