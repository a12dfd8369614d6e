package org.deskfarm.lab.crowd;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.Inventory;

/** A stand-in's disk: the objects' ids and sizes, without their bytes. Any thread may write. */
final class StandInDisk {
  private static final long CAPACITY_BYTES = 100_000_000_000L;

  private final Long2LongMap sizes = new Long2LongOpenHashMap();
  private long usedBytes;
  private long digest;

  synchronized void write(long object, long size) {
    if (!sizes.containsKey(object)) {
      sizes.put(object, size);
      usedBytes += size;
      digest += ObjectIds.hash(object);
    }
  }

  synchronized void erase(long object) {
    if (sizes.containsKey(object)) {
      usedBytes -= sizes.remove(object);
      digest -= ObjectIds.hash(object);
    }
  }

  /** The leader then has to compare the whole inventory. */
  synchronized void loseOne() {
    sizes.keySet().longStream().findFirst().ifPresent(this::erase);
  }

  synchronized Inventory inventory() {
    return Inventory.newBuilder().addAllObjects(sizes.keySet()).build();
  }

  synchronized DiskState state() {
    return DiskState.newBuilder()
        .setInventoryDigest(digest)
        .setUsedBytes(usedBytes)
        .setFreeBytes(CAPACITY_BYTES - usedBytes)
        .build();
  }
}
