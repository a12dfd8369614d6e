package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.jspecify.annotations.Nullable;

/** The repairs that have been ordered and not yet answered: one at a time for each object. */
public final class PendingRepairs {
  private static final long RETRY_MILLIS = 1_000;
  private static final long ANSWER_PATIENCE_MILLIS = 60_000;

  /**
   * Bytes, on a PC with little CPU to spare. Ordering its work again would only slow the others.
   */
  private static final long SLOWEST_MULTIPLIED_PER_MILLI = 5_000;

  /** A delivery's target reports before its builder does, but its report may take longer. */
  private static final long DELIVERY_PATIENCE_MILLIS = 2_000;

  /** An object on its way to a peer: the errand's own, or one of its deliveries. */
  private record Transfer(
      long id, Member target, RepairTask repairTask, long bytes, boolean repair, long deadline) {
    boolean delivered() {
      return id != repairTask.id;
    }
  }

  private final Loop loop;
  private final ObjectTable table;
  private final RedundancyMonitor monitor;
  private final Long2ObjectMap<Transfer> transfers = new Long2ObjectLinkedOpenHashMap<>();

  /** Being trimmed, or waiting after a failure. */
  private final LongSet resting = new LongOpenHashSet();

  /** Peers that failed to acquire an object. They are passed over until all others have too. */
  private final Long2ObjectMap<Set<PeerRecord>> failures = new Long2ObjectOpenHashMap<>();

  private long bytes;

  PendingRepairs(Loop loop, ObjectTable table, RedundancyMonitor monitor) {
    this.loop = loop;
    this.table = table;
    this.monitor = monitor;
  }

  int size() {
    return transfers.size();
  }

  /** What they will add to the disks. */
  long bytes() {
    return bytes;
  }

  boolean busy(long id) {
    return transfers.containsKey(id) || resting.contains(id);
  }

  /** Null unless a depot is to renew this run. */
  @Nullable RepairTask renewalOf(long id) {
    Transfer transfer = transfers.get(id);
    return transfer == null || transfer.repairTask.copiesLeft == 0 ? null : transfer.repairTask;
  }

  /** For an order that another replaces. */
  void forget(RepairTask repairTask) {
    var _ = end(repairTask.target, repairTask.id);
  }

  List<PeerRecord> targets(LongStream objects) {
    return objects
        .filter(transfers::containsKey)
        .mapToObj(id -> transfers.get(id).target.peer)
        .toList();
  }

  /** Whether a copy that a peer has acquired counts as repair, and not as protection or a move. */
  public boolean isRepair(long id) {
    Transfer transfer = transfers.get(id);
    return transfer != null
        ? transfer.repair
        : table.contains(id) && table.kind(id) != ObjectPurpose.PARITY;
  }

  void started(RepairTask repairTask, boolean repair, long expectedMillis) {
    long size = table.size(repairTask.id);
    long multiplied = size * repairTask.terms.size() * (1 + repairTask.deliveries.size());
    long patience = ANSWER_PATIENCE_MILLIS + multiplied / SLOWEST_MULTIPLIED_PER_MILLI;
    long deadline = loop.now() + patience + 4 * expectedMillis;
    transfers.put(
        repairTask.id,
        new Transfer(repairTask.id, repairTask.target, repairTask, size, repair, deadline));
    repairTask.deliveries.forEach(
        (id, to) ->
            transfers.put((long) id, new Transfer(id, to, repairTask, size, repair, deadline)));
    repairTask.count(1, size);
    bytes += size * (1 + repairTask.deliveries.size());
  }

  /** Called once the log has the new copy. */
  public void acquired(Member member, long id) {
    Transfer transfer = end(member, id);
    if (transfer == null) {
      return;
    }
    member.acquired();
    monitor.trials.end(id, TrialCopies.Finding.COPIED, loop.now());
    forgetFailures(id);
    transfer.repairTask.then.run();
    monitor.inspect(id);
    for (Transfer delivery : deliveriesOf(transfer)) {
      loop.after(DELIVERY_PATIENCE_MILLIS, () -> giveUp(delivery));
    }
  }

  public void failed(Member member, long id) {
    Transfer transfer = end(member, id);
    if (transfer == null) {
      return;
    }
    for (Transfer delivery : deliveriesOf(transfer)) {
      end(delivery.target, delivery.id);
      loop.after(RETRY_MILLIS, rest(delivery.id));
    }
    passOver(member, id);
    monitor.trials.failed(id);
    if (table.contains(id)) {
      loop.after(RETRY_MILLIS, rest(id));
      if (transfer.repairTask.sourcesStayed()) {
        member.failedToAcquire(loop.now());
      }
    }
  }

  boolean failedAt(long id, Member member) {
    return failures.getOrDefault(id, Set.of()).contains(member.peer);
  }

  void forgetFailures(long id) {
    failures.remove(id);
  }

  /** Leaves the object alone until the returned action has run. */
  Runnable rest(long id) {
    resting.add(id);
    return () -> {
      resting.remove(id);
      monitor.suspect(id);
    };
  }

  /**
   * Ends the transfers that are overdue, or whose peers have failed. A repair starts again at once.
   */
  void giveUpOnHopeless() {
    long now = loop.now();
    for (Transfer transfer : List.copyOf(transfers.values())) {
      if (transfer.repair && transfer.repairTask.heldUp(now)) {
        end(transfer.target, transfer.id);
        passOver(transfer.target, transfer.id);
        monitor.inspect(transfer.id);
      } else if (transfer.deadline < now || transfer.target.left) {
        giveUp(transfer);
      }
    }
  }

  private void passOver(Member member, long id) {
    if (table.contains(id)) {
      failures.computeIfAbsent(id, _ -> new HashSet<>()).add(member.peer);
    }
  }

  private void giveUp(Transfer transfer) {
    if (transfer.equals(transfers.get(transfer.id))) {
      failed(transfer.target, transfer.id);
    }
  }

  /** What is still awaited of the deliveries that this transfer's target was ordered to make. */
  private List<Transfer> deliveriesOf(Transfer transfer) {
    if (transfer.delivered()) {
      return List.of();
    }
    return transfer.repairTask.deliveries.keySet().stream()
        .map(id -> transfers.get((long) id))
        .filter(other -> other != null && other.repairTask.equals(transfer.repairTask))
        .toList();
  }

  private @Nullable Transfer end(Member member, long id) {
    Transfer transfer = transfers.get(id);
    if (transfer == null || !transfer.target.equals(member)) {
      return null;
    }
    transfers.remove(id);
    transfer.repairTask.count(transfer.delivered() ? 0 : -1, transfer.bytes);
    bytes -= transfer.bytes;
    return transfer;
  }
}
