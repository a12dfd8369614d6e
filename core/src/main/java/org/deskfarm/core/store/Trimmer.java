package org.deskfarm.core.store;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.StoreOrder;

/**
 * Gives up a copy only after three other holders, or all that are present, have read theirs through
 * and found them sound. Rot goes unseen until then, so the copy to go could be the last sound one.
 */
final class Trimmer {
  private static final long PATIENCE_MILLIS = 30_000;

  /** A fifth of a slow disk. */
  private static final long VERIFIED_BYTES_PER_MILLI = 20_000;

  private static final long BOOKED_AHEAD_MILLIS = 1_000;

  /** Each trim is seven messages and a record, and thousands of disks could swamp the leader. */
  private static final int MOST_AT_ONCE = 400;

  /** A large job needs the leader and the disks. */
  private static final int MOST_WHILE_SHUFFLING = 16;

  private record Trim(
      long id,
      Member holder,
      List<Peer> keepers,
      List<Member> awaited,
      long deadline,
      Runnable done) {}

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final Function<Member, Reconciler> reconcilers;
  private final Long2ObjectMap<Trim> trims = new Long2ObjectLinkedOpenHashMap<>();

  Trimmer(Loop loop, ObjectTable table, Members members, Function<Member, Reconciler> reconcilers) {
    this.loop = loop;
    this.table = table;
    this.members = members;
    this.reconcilers = reconcilers;
  }

  /** Whether the leader and these keepers' disks have time for a trim that can wait. */
  boolean hasTime(List<Peer> keepers, boolean shuffling) {
    return trims.size() < (shuffling ? MOST_WHILE_SHUFFLING : MOST_AT_ONCE)
        && witnesses(keepers).stream()
            .allMatch(witness -> witness.verifyingUntil <= loop.now() + BOOKED_AHEAD_MILLIS);
  }

  /** A keeper must be present. {@code done} runs once the copy is trimmed, or is not to be. */
  void trim(Member holder, long id, List<Peer> keepers, Runnable done) {
    var awaited = new ArrayList<>(witnesses(keepers));
    long readBy = loop.now();
    for (Member witness : awaited) {
      witness.verifyingUntil =
          Math.max(loop.now(), witness.verifyingUntil) + table.size(id) / VERIFIED_BYTES_PER_MILLI;
      readBy = Math.max(readBy, witness.verifyingUntil);
      witness.session.order(StoreOrder.newBuilder().setVerify(id).build());
    }
    trims.put(id, new Trim(id, holder, keepers, awaited, readBy + PATIENCE_MILLIS, done));
  }

  void verified(Member witness, long id, boolean sound) {
    Trim trim = trims.get(id);
    if (trim == null || !trim.awaited.remove(witness)) {
      return;
    }
    if (sound && !trim.awaited.isEmpty()) {
      return;
    }
    if (sound && trim.holder.reconciled && reconcilers.apply(trim.holder).canTrim()) {
      trims.remove(id);
      reconcilers.apply(trim.holder).trim(id, trim.keepers, trim.done);
    } else {
      giveUp(trim);
    }
  }

  /** Calls off the trims that are overdue, or that wait for a peer that has left. */
  void giveUpOnHopeless() {
    long now = loop.now();
    trims.values().stream()
        .filter(
            trim -> trim.deadline < now || !trim.awaited.stream().allMatch(each -> each.reconciled))
        .toList()
        .forEach(this::giveUp);
  }

  private void giveUp(Trim trim) {
    trims.remove(trim.id);
    trim.done.run();
  }

  private List<Member> witnesses(List<Peer> keepers) {
    return members.reconciled(keepers).stream()
        .sorted(
            Comparator.comparing((Member each) -> each.doubtful(loop.now()))
                .thenComparingLong(each -> each.verifyingUntil))
        .limit(COPIES)
        .toList();
  }
}
