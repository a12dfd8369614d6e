package org.deskfarm.core.store.leader;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;

import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.core.store.state.Puts;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a put that would take its user over a quota: by its sizes at first, and then by what
 * arrives.
 */
final class PutQuotas {
  private final Puts puts;
  private final QuotaKeeper keeper;

  PutQuotas(Puts puts, QuotaKeeper keeper) {
    this.puts = puts;
    this.keeper = keeper;
  }

  /** Job code may be stored already, which shows only when its put begins. */
  void check(BeginPut begin, Identity user) {
    Put resumed = puts.resumedBy(begin, user).orElse(null);
    long more = begin.getBytes() - (resumed == null ? 0 : resumed.usage().size());
    if (more > 0 && !begin.getCode()) {
      check(user.name(), new Usage(more, 0), resumed);
    }
  }

  void check(AddChunks add, Identity user) {
    Put put = puts.find(add.getLease());
    if (put != null && put.owner.equals(user.name()) && add.getChunksCount() > 0) {
      check(
          put.owner,
          add.getChunksList().stream().map(Put::usageOf).reduce(Usage.NONE, Usage::plus),
          put);
    }
  }

  /** Chunks of several puts may have been on their way through the log at once. */
  void checkCommit(Put put, Identity user) {
    if (put.owner.equals(user.name()) && !put.chunks.isEmpty()) {
      check(put.owner, Usage.NONE, put);
    }
  }

  private void check(String user, Usage more, @Nullable Put own) {
    String objection = keeper.objectionToPut(user, more, own);
    if (objection != null) {
      throw new Refused(FORBIDDEN, objection);
    }
  }
}
