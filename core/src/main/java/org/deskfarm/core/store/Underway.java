package org.deskfarm.core.store;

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

/** The repairs that have been ordered and not yet answered: one at a time for each object. */
final class Underway {
  private static final long RETRY_MILLIS = 1_000;
  private static final long ANSWER_PATIENCE_MILLIS = 60_000;

  private record Transfer(long id, Member target, long bytes, boolean repair, long deadline) {}

  private final Loop loop;
  private final ObjectTable table;
  private final Inspector inspector;
  private final Long2ObjectMap<Transfer> transfers = new Long2ObjectLinkedOpenHashMap<>();

  /** Being trimmed, or waiting after a failure. */
  private final LongSet resting = new LongOpenHashSet();

  /** Peers that failed to acquire an object. They are passed over until all others have too. */
  private final Long2ObjectMap<Set<Peer>> failures = new Long2ObjectOpenHashMap<>();

  private long bytes;

  Underway(Loop loop, ObjectTable table, Inspector inspector) {
    this.loop = loop;
    this.table = table;
    this.inspector = inspector;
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

  List<Peer> targets(LongStream objects) {
    return objects
        .filter(transfers::containsKey)
        .mapToObj(id -> transfers.get(id).target.peer)
        .toList();
  }

  /** Whether a copy that a peer has acquired counts as repair, and not as protection or a move. */
  boolean isRepair(long id) {
    Transfer transfer = transfers.get(id);
    return transfer != null ? transfer.repair : table.contains(id) && table.kind(id) != Kind.PARITY;
  }

  void started(long id, Member target, boolean repair, long expectedMillis) {
    long deadline = loop.now() + ANSWER_PATIENCE_MILLIS + 4 * expectedMillis;
    transfers.put(id, new Transfer(id, target, table.size(id), repair, deadline));
    target.acquiring++;
    bytes += table.size(id);
  }

  /** Called once the log has the new copy. */
  void acquired(Member member, long id) {
    if (end(member, id)) {
      forgetFailures(id);
      inspector.inspect(id);
    }
  }

  void failed(Member member, long id) {
    if (end(member, id) && table.contains(id)) {
      failures.computeIfAbsent(id, _ -> new HashSet<>()).add(member.peer);
      loop.after(RETRY_MILLIS, rest(id));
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
      inspector.suspect(id);
    };
  }

  /** Fails the transfers that are overdue, or whose target has left. */
  void giveUpOnHopeless() {
    long now = loop.now();
    transfers.values().stream()
        .filter(transfer -> transfer.deadline < now || !transfer.target.reconciled)
        .toList()
        .forEach(transfer -> failed(transfer.target, transfer.id));
  }

  private boolean end(Member member, long id) {
    Transfer transfer = transfers.get(id);
    if (transfer == null || !transfer.target.equals(member)) {
      return false;
    }
    transfers.remove(id);
    member.acquiring--;
    bytes -= transfer.bytes;
    return true;
  }
}
