package org.deskfarm.peer.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.TagEvent;
import org.jspecify.annotations.Nullable;

/**
 * Which objects count as held, and how much room is left. The disk is never asked under its lock,
 * so only a call that may throw can wait for one that hangs. Events are sent under its lock, so the
 * coordinator hears of changes in the order in which they happened.
 */
final class Holdings {
  // No disk fills the margin while a measure of its free space is fresh.
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SAFE_MARGIN_BYTES = 1L << 30;

  private final Map<Long, Long> sizes = new HashMap<>();
  private final Volume volume;
  private final long ownersReserve;
  private final Consumer<StoreEvent> events;
  private long allowance;
  private long digest;
  private long used;
  private long estimatedFree;
  private long measuredAt;

  /** The sizes of the objects on their way here. */
  private long promised;

  /** The part of {@code promised} that the file system doesn't know of yet. */
  private long unwritten;

  Holdings(Volume volume, long allowance, long ownersReserve, Consumer<StoreEvent> events) {
    this.volume = volume;
    this.allowance = allowance;
    this.ownersReserve = ownersReserve;
    this.events = events;
  }

  /** Copies of shipped files come on top of the allowance, and go when the reserve is reached. */
  synchronized long roomForShipped() {
    return aboveReserve() > 0 ? allowance : 0;
  }

  synchronized void allow(long bytes) {
    allowance = bytes;
  }

  synchronized boolean contains(long id) {
    return sizes.containsKey(id);
  }

  synchronized long sizeOf(long id) {
    return sizes.getOrDefault(id, 0L);
  }

  synchronized List<Long> ids() {
    return new ArrayList<>(sizes.keySet());
  }

  /** {@code wanted} is asked under the lock, so no delete can slip in after its answer. */
  synchronized boolean add(long id, long size, BooleanSupplier wanted) {
    if (!wanted.getAsBoolean()) {
      return false;
    }
    remove(id);
    sizes.put(id, size);
    digest += ObjectIds.hash(id);
    used += size;
    return true;
  }

  synchronized boolean remove(long id) {
    Long size = sizes.remove(id);
    if (size == null) {
      return false;
    }
    digest -= ObjectIds.hash(id);
    used -= size;
    return true;
  }

  synchronized boolean removeAsDamaged(long id, boolean failedSeal) {
    boolean held = remove(id);
    if (held) {
      events.accept(StoreEvent.newBuilder().setDamaged(id).setFailedSeal(failedSeal).build());
    }
    return held;
  }

  synchronized void offerToDelete(long setAside) {
    events.accept(StoreEvent.newBuilder().setSetAside(setAside).build());
  }

  synchronized boolean announce(long id) {
    Long size = sizes.get(id);
    if (size != null) {
      var object = ObjectRef.newBuilder().setId(id).setSize(size);
      events.accept(StoreEvent.newBuilder().setAcquired(object).build());
    }
    return size != null;
  }

  synchronized void answerAcquire(long id) {
    if (!announce(id)) {
      events.accept(StoreEvent.newBuilder().setAcquireFailed(id).build());
    }
  }

  synchronized void answerVerify(long id, Examination.@Nullable Fingerprints passed) {
    var event = StoreEvent.newBuilder().setUnsound(id);
    if (passed != null && contains(id)) {
      event
          .setSound(id)
          .setSize(sizeOf(id))
          .setDigest(passed.digest())
          .setSignature(passed.signature());
    }
    events.accept(event.build());
  }

  synchronized void tell(TagEvent event) {
    events.accept(StoreEvent.newBuilder().setTags(event).build());
  }

  synchronized void announceAll() {
    var inventory = Inventory.newBuilder().addAllObjects(sizes.keySet());
    events.accept(StoreEvent.newBuilder().setInventory(inventory).build());
  }

  /** The free space is as it was last measured. */
  synchronized DiskState state() {
    long free = Math.min(allowance - used - promised, aboveReserve());
    return DiskState.newBuilder()
        .setInventoryDigest(digest)
        .setUsedBytes(used)
        .setFreeBytes(Math.max(0, free))
        .build();
  }

  /** Asks the file system how much is free. One that fails has no room. */
  void measure() throws IOException {
    long free = 0;
    try {
      free = volume.freeBytes();
    } finally {
      measured(free);
    }
  }

  /** Sets room aside for an object, {@code toWrite} of whose bytes aren't on the disk yet. */
  void promise(long size, long toWrite) throws IOException {
    measureIfInDoubt(toWrite);
    synchronized (this) {
      if (size < 0 || size > allowance - used - promised) {
        throw new IOException("its disk allowance of " + allowance + " bytes is used up");
      } else if (toWrite > aboveReserve()) {
        throw full();
      }
      promised += size;
      unwritten += toWrite;
    }
  }

  void requireRoom(long bytes) throws IOException {
    measureIfInDoubt(bytes);
    synchronized (this) {
      if (bytes > aboveReserve()) {
        throw full();
      }
      estimatedFree -= bytes;
    }
  }

  /** Called before each write, since the owner may have filled the disk in the meantime. */
  void willWrite(long bytes) throws IOException {
    measureIfInDoubt(bytes);
    synchronized (this) {
      if (estimatedFree - bytes < ownersReserve) {
        throw full();
      }
      estimatedFree -= bytes;
      unwritten -= bytes;
    }
  }

  synchronized void release(long size, long neverWritten) {
    promised -= size;
    unwritten -= neverWritten;
  }

  private long aboveReserve() {
    return estimatedFree - ownersReserve - unwritten;
  }

  /**
   * The system is asked before each write only when the reserve is near, since that costs as much
   * as writing a small piece.
   */
  private void measureIfInDoubt(long taking) throws IOException {
    if (inDoubt(taking)) {
      measure();
    }
  }

  private synchronized boolean inDoubt(long taking) {
    return System.nanoTime() - measuredAt > FRESH_NANOS
        || aboveReserve() - taking < SAFE_MARGIN_BYTES;
  }

  private synchronized void measured(long free) {
    estimatedFree = free;
    measuredAt = System.nanoTime();
  }

  private IOException full() {
    return new IOException(
        "its disk is full, but for the " + ownersReserve + " bytes that are left to its owner");
  }
}
