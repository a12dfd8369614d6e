package org.deskfarm.core.quorum.log;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;

/**
 * Where a peer keeps its sealed copy of the catalogue, and the draft of the next. Nothing waits for
 * a disk; callbacks run on the loop.
 */
public interface MetadataBackupStore {
  /** This peer may come to lead, and its first answer should not have to wait for a key. */
  default void prepareToSeal() {}

  /** Encrypts a piece so that no peer can read it, only the cluster's administrator. */
  CopyPiece seal(CopyLabel label, ByteString content);

  /** Adds a piece to the draft, or begins one with piece 0. {@code done} hears if it is synced. */
  void draft(CopyPiece piece, Consumer<Boolean> done);

  /** Replaces the copy with the draft, all at once. The old copy may be set aside. */
  void install(boolean keepOld, Consumer<Boolean> done);

  /** Adds a piece to the copy. */
  void extend(CopyPiece piece, Consumer<Boolean> done);

  /** Gives as much of the copy as can be read, which may be nothing. It writes nothing. */
  void fetch(Consumer<CatalogueCopy> copy);

  /** As {@link #fetch}, and unless the copy is unreadable it is then synced and can be extended. */
  default void load(Consumer<CatalogueCopy> copy) {
    fetch(copy);
  }
}
