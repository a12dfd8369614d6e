package org.deskfarm.core.quorum.log;

import org.deskfarm.format.wire.ReplyOrBuilder;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;

/** What an answer vouches for, which decides how many disks must have it first. */
public enum DurabilityLevel {
  /** The catalogue as it is. With fewer than three PCs at work, all of them will do. */
  CATALOGUE,
  /** That a put or a snapshot is stored. Its name must be on three PCs, as its bytes are. */
  PUT,
  /** That a job has committed. Likewise, but it may be asked long after that was so. */
  OUTPUT;

  public static DurabilityLevel of(Request request, ReplyOrBuilder reply) {
    StoreRequest store = request.getStore();
    boolean snapshot = store.hasChangeSnapshot() && !store.getChangeSnapshot().getRemove();
    // A put or a sync that finds a file unchanged says, by that, that it is stored.
    boolean compares = store.getOpen().getForPut() || store.hasListStamps();
    if ((store.hasCommitPut() || compares || snapshot) && !reply.hasRefusal()) {
      return PUT;
    }
    return ClientChanges.showsCommit(reply) ? OUTPUT : CATALOGUE;
  }
}
