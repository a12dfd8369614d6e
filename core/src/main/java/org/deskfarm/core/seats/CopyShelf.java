package org.deskfarm.core.seats;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.format.wire.CatalogueCopy;

/** Where a peer keeps its copy of the catalogue. Nothing blocks; callbacks run on the loop. */
public interface CopyShelf {
  /** Encrypts a snapshot so that no peer can read it, only the cluster's administrator. */
  void seal(List<ByteString> snapshot, Consumer<List<ByteString>> sealed);

  /** Replaces the copy, all at once. If it can't, the old one stays. */
  void keep(CatalogueCopy copy);

  /** Gives a copy with no head if there is none, or it is damaged. */
  void fetch(Consumer<CatalogueCopy> copy);
}
