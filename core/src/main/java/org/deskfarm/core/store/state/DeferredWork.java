package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.DeferredFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * What a large commit leaves to later records, so that no one of them stops a seat for long:
 * marking its chunks as committed, and releasing a job's objects. It is replicated state. Until its
 * turn a chunk has its three copies, as it has until the parity is built anyway.
 */
public final class DeferredWork {
  /** Also the most chunks that are planned together. */
  public static final int BATCH = 8_192;

  private final ObjectTable table;
  private final ParityGroups groups;
  private final LongConsumer release;
  private final Deque<DeferredFact> batches = new ArrayDeque<>();

  DeferredWork(ObjectTable table, ParityGroups groups, LongConsumer release) {
    this.table = table;
    this.groups = groups;
    this.release = release;
  }

  public boolean pending() {
    return !batches.isEmpty();
  }

  /** As {@link ParityGroups#protect}. */
  void protect(LongList chunks, ObjectPurpose kind) {
    add(chunks, DeferredFact.newBuilder().setKind(kind.code()));
  }

  void release(LongList objects) {
    add(objects, DeferredFact.newBuilder());
  }

  /** Whether a chunk is committed as this kind, though the table has yet to say so. */
  public boolean becomes(long chunk, ObjectPurpose kind) {
    return batches.stream()
        .anyMatch(
            batch -> batch.getKind() == kind.code() && batch.getObjectsList().contains(chunk));
  }

  void step() {
    run(batches.remove());
  }

  void save(Snapshot.Writer out) {
    batches.forEach(batch -> out.add(StoreFact.newBuilder().setDeferred(batch)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.DEFERRED)) {
      batches.add(in.next().getDeferred());
    }
  }

  /** They are of equal size, so that none is too small for parity. */
  static List<LongList> batchesOf(LongList objects) {
    long count = Math.ceilDiv(objects.size(), BATCH);
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                objects.subList(
                    (int) (i * objects.size() / count), (int) ((i + 1) * objects.size() / count)))
        .toList();
  }

  /** One batch is done at once. */
  private void add(LongList objects, DeferredFact.Builder work) {
    for (LongList part : batchesOf(objects)) {
      DeferredFact batch = work.clearObjects().addAllObjects(part).build();
      if (objects.size() <= BATCH) {
        run(batch);
      } else {
        batches.add(batch);
      }
    }
  }

  private void run(DeferredFact batch) {
    var objects = new LongArrayList(batch.getObjectsList());
    if (batch.hasKind()) {
      // Their file may have been purged meanwhile.
      objects.removeIf((long id) -> !table.contains(id));
      groups.protect(objects, ObjectPurpose.of(batch.getKind()));
    } else {
      objects.forEach(release);
    }
  }
}
