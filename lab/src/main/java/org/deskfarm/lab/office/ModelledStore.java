package org.deskfarm.lab.office;

import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ObjectRef;

/** What the modelled days and jobs need of a store: the product's, or one to compare it with. */
interface ModelledStore {
  /** Every chunk that was put, oldest first. */
  List<ObjectRef> claims();

  /** Throws {@link Refused} if there is no room. */
  void put(String path, long storedBytes);

  /**
   * Replaces last night's output. Throws {@link Refused} if there is no room.
   *
   * @param byBand whether each floor writes its part of it to its own PCs
   */
  void publish(long storedBytes, boolean byBand);

  /** The share of the latest output that could be read now. */
  double readableOutput();

  double readableClaims();

  /** Says that a job has begun to read these chunks, or has ended. */
  void reading(List<ObjectRef> chunks, boolean begun);

  List<StoragePc> presentHolders(ObjectRef chunk);

  /** Whether a zone with no copy of a chunk would rather rebuild it than have it cross. */
  boolean rebuildsOn(int zone, ObjectRef chunk);

  /** Rebuilds a chunk on the reader, and returns the PCs that were read: none if it can't. */
  List<StoragePc> rebuild(ObjectRef chunk, StoragePc reader);

  long usedBytes(StoragePc desk);

  /** One compressed copy of the claims and the outputs. */
  long dataBytes();

  /** Counts the chunks of claims that are gone for good. */
  long lost();
}
