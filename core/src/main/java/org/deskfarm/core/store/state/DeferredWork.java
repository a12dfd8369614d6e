package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import org.deskfarm.format.wire.DeferredFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * What a large commit leaves to later records, so that no one of them stops a seat for long:
 * planning the parity of its chunks, and releasing a job's objects. It is replicated state. Until
 * its turn a chunk has its three copies, as it has until the parity is built anyway.
 */
public final class DeferredWork {
  /**
   * About 40 ms of work. It decides which chunks share parity, so it is part of the log's format.
   */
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

  /** One batch is done at once. More are of equal size, so that none is too small for parity. */
  private void add(LongList objects, DeferredFact.Builder batch) {
    int count = Math.ceilDiv(objects.size(), BATCH);
    for (long i = 0; i < count; i++) {
      batch.clearObjects();
      objects
          .subList((int) (i * objects.size() / count), (int) ((i + 1) * objects.size() / count))
          .forEach((long id) -> batch.addObjects(id));
      if (count == 1) {
        run(batch.build());
      } else {
        batches.add(batch.build());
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
