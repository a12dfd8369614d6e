package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.TagBatch;
import org.jspecify.annotations.Nullable;

/**
 * A PC's synced objects. Eight bytes stand for each one's content: enough for parity to be really
 * computed, and for a wrong rebuild to show.
 */
final class ObjectDisk {
  /** A delete is not synced, so a power cut this soon brings the object back. */
  private static final long DELETE_SYNC_MILLIS = 2_000;

  record Held(ObjectRef object, long bytes, boolean rotten) {}

  private record Deleted(Held copy, long at) {}

  final long id;

  /** The PC's owner has used up all the room. */
  boolean full;

  /** It fails to read or write any tag. */
  boolean failsTags;

  long quarantinedInEpoch;

  long capacity = 100_000_000_000L;

  /** Each in a batch of its own. */
  final Map<Long, TagBatch> tags = new LinkedHashMap<>();

  private final Map<Long, Held> copies = new LinkedHashMap<>();
  private final List<Deleted> deleted = new ArrayList<>();
  private long digest;
  private long used;

  ObjectDisk(long id) {
    this.id = id;
  }

  /** As a backup or a cloning tool would take it. */
  ObjectDisk image() {
    var image = new ObjectDisk(id);
    copies.values().forEach(image::add);
    image.tags.putAll(tags);
    return image;
  }

  @Nullable Held find(long object) {
    return copies.get(object);
  }

  boolean holdsIntact(long object) {
    Held copy = copies.get(object);
    return copy != null && !copy.rotten;
  }

  List<Long> objects() {
    return List.copyOf(copies.keySet());
  }

  List<Long> intact() {
    return copies.keySet().stream().filter(this::holdsIntact).toList();
  }

  long freeBytes() {
    return full ? 0 : Math.max(0, capacity - used);
  }

  DiskState state() {
    return DiskState.newBuilder()
        .setInventoryDigest(digest)
        .setTagsDigest(tags.values().stream().mapToLong(tag -> tag.getTags(0).getDigest()).sum())
        .setQuarantinedInEpoch(quarantinedInEpoch)
        .setUsedBytes(used)
        .setFreeBytes(freeBytes())
        .build();
  }

  void add(Held copy) {
    remove(copy.object.getId());
    copies.put(copy.object.getId(), copy);
    digest += ObjectIds.hash(copy.object.getId());
    used += copy.object.getSize();
  }

  @Nullable Held remove(long object) {
    Held copy = copies.remove(object);
    if (copy != null) {
      digest -= ObjectIds.hash(object);
      used -= copy.object.getSize();
    }
    return copy;
  }

  void delete(long object, long now) {
    Held copy = remove(object);
    if (copy != null) {
      deleted.add(new Deleted(copy, now));
    }
  }

  void rot(long object) {
    copies.computeIfPresent(object, (_, copy) -> new Held(copy.object, copy.bytes, true));
  }

  void undoUnsyncedDeletes(long now) {
    for (Deleted each : deleted) {
      if (now - each.at < DELETE_SYNC_MILLIS && !copies.containsKey(each.copy.object.getId())) {
        add(each.copy);
      }
    }
    deleted.clear();
  }
}
