package org.deskfarm.lab.pc;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/** A modelled PC's synced objects and tags. An office's disks may hold 50 million between them. */
public final class ObjectDisk {
  /** How much is modelled. Each level adds to the one before. */
  public enum Detail {
    /** It doesn't offer to keep tags, so that the leader does no work for them. */
    SIZES,
    TAGS,
    /**
     * Eight bytes stand for each object's content: enough for parity to be really computed, and for
     * a wrong rebuild to show.
     */
    CONTENTS
  }

  /** A delete is not synced, so a power cut this soon brings the object back. */
  private static final long DELETE_SYNC_MILLIS = 2_000;

  private static final long USUAL_CAPACITY = 100_000_000_000L;

  public record Held(ObjectRef object, long bytes, boolean rotten) {}

  private record Deleted(Held copy, long at) {}

  public final long id;
  public final ModelTags tags = new ModelTags();

  /** The PC's owner has used up all the room. */
  public boolean full;

  /** It fails to read or write any tag. */
  public boolean failsTags;

  /** Every write of an object fails, though it reports room. */
  public boolean refusesObjects;

  /** It seems to differ from the catalogue, and a listing of it never ends. */
  public boolean unlistable;

  public long quarantinedInEpoch;
  public long capacity;

  /** The room that tasks take for files of their own. */
  public double scratchBytes;

  private final Detail detail;
  private final Long2LongOpenHashMap sizes = new Long2LongOpenHashMap();

  /** Only those that are not {@link #usualBytes}, such as parity's. */
  private final Long2LongMap contents = new Long2LongOpenHashMap(0);

  private final LongSet rotten = new LongOpenHashSet(0);
  private final Deque<Deleted> deleted = new ArrayDeque<>(0);
  private long digest;
  private long used;
  private long removals;

  public ObjectDisk(long id) {
    this(id, USUAL_CAPACITY, Detail.CONTENTS);
  }

  public ObjectDisk(long id, long capacity, Detail detail) {
    this.id = id;
    this.capacity = capacity;
    this.detail = detail;
  }

  /** The eight bytes that stand for an object other than parity. */
  public static long usualBytes(long object) {
    return ObjectIds.hash(object);
  }

  /** As a backup or a cloning tool would take it. */
  public ObjectDisk image() {
    var image = new ObjectDisk(id, capacity, detail);
    sizes.keySet().forEach(object -> image.add(requireNonNull(find(object))));
    image.tags.putAll(tags);
    return image;
  }

  public @Nullable Held find(long object) {
    if (!holds(object)) {
      return null;
    }
    return new Held(
        ObjectRef.newBuilder().setId(object).setSize(size(object)).build(),
        contents.getOrDefault(object, usualBytes(object)),
        rotten.contains(object));
  }

  public boolean holds(long object) {
    return sizes.containsKey(object);
  }

  public boolean holdsIntact(long object) {
    return holds(object) && !rotten.contains(object);
  }

  /** 0 if it isn't here. */
  public long size(long object) {
    return sizes.get(object);
  }

  public List<Long> objects() {
    return new LongArrayList(sizes.keySet());
  }

  public List<Long> intact() {
    return objects().stream().filter(this::holdsIntact).toList();
  }

  public long usedBytes() {
    return used;
  }

  /** How many objects it has lost or deleted. */
  public long removals() {
    return removals;
  }

  public long freeBytes() {
    return full ? 0 : Math.max(0, capacity - used - (long) scratchBytes);
  }

  /** Spares a disk that is about to be filled from growing its tables step by step. */
  public void expect(int objects, int tagged) {
    sizes.ensureCapacity(objects);
    tags.expect(tagged);
  }

  public void add(long object, long size) {
    if (!holds(object)) {
      sizes.put(object, size);
      digest += ObjectIds.hash(object);
      used += size;
    }
  }

  public void add(Held copy) {
    long object = copy.object.getId();
    remove(object);
    add(object, copy.object.getSize());
    if (detail == Detail.CONTENTS && copy.bytes != usualBytes(object)) {
      contents.put(object, copy.bytes);
    }
    if (copy.rotten) {
      rot(object);
    }
  }

  public @Nullable Held remove(long object) {
    Held copy = find(object);
    if (copy != null) {
      used -= sizes.remove(object);
      removals++;
      digest -= ObjectIds.hash(object);
      contents.remove(object);
      rotten.remove(object);
    }
    return copy;
  }

  public void rot(long object) {
    if (holds(object)) {
      rotten.add(object);
    }
  }

  List<Long> rotten() {
    return new LongArrayList(rotten);
  }

  DiskState state() {
    var state =
        DiskState.newBuilder()
            .setInventoryDigest(digest)
            .setQuarantinedInEpoch(quarantinedInEpoch)
            .setUsedBytes(used)
            .setFreeBytes(freeBytes());
    return (detail == Detail.SIZES ? state : state.setTagsDigest(tags.digest())).build();
  }

  void deleteUnsynced(long object, long now) {
    Held copy = remove(object);
    if (copy != null) {
      syncOldDeletes(now);
      deleted.add(new Deleted(copy, now));
    }
  }

  void undoUnsyncedDeletes(long now) {
    syncOldDeletes(now);
    for (Deleted each : deleted) {
      if (!holds(each.copy.object.getId())) {
        add(each.copy);
      }
    }
    deleted.clear();
  }

  private void syncOldDeletes(long now) {
    while (!deleted.isEmpty() && now - deleted.getFirst().at >= DELETE_SYNC_MILLIS) {
      deleted.remove();
    }
  }
}
