package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.tags.NamedFiles.Named;
import org.deskfarm.format.ObjectIds;

/**
 * Links the objects in which each commit's files begin, so that a recovery can tell whether it has
 * them all. A commit only ever loses files, and their order is fixed. So links of any mix of ages
 * lead through every file that is left, and a purge changes only one tag.
 */
final class TagRings {
  /** For one tag. An output of the most reducers has no more. */
  static final int MOST_EMPTY_FILES = 10_001;

  /**
   * The files that begin in one object, and then some empty ones. The object may be {@linkplain
   * ObjectIds#objectless none}.
   */
  record Link(long object, long commit, List<Named> files, long next) {}

  private record Sharers(long commit, List<Named> files) {}

  private record Empty(long commit, Named named) {}

  private final Long2ObjectSortedMap<Sharers> byObject = new Long2ObjectAVLTreeMap<>();

  /** By commit. */
  private final Long2LongMap firstObjects = new Long2LongOpenHashMap();

  private final Long2IntOpenHashMap links = new Long2IntOpenHashMap();
  private final Long2LongMap lastTaken = new Long2LongOpenHashMap();
  private final Long2ObjectMap<Deque<Empty>> carried = new Long2ObjectOpenHashMap<>();
  private final Deque<Empty> unplaced = new ArrayDeque<>();

  void add(Named named) {
    long commit = commitOf(named.file());
    PackedManifest manifest = named.file().packed();
    if (manifest.chunkCount() == 0) {
      unplaced.add(new Empty(commit, named));
      return;
    }
    link(manifest.object(0), commit).files.add(named);
  }

  /**
   * Once all are added, finds room for one empty file in its commit's tags, or else in a new one
   * that has no object. False if none was left.
   */
  boolean placeAnEmptyFile() {
    Empty empty = unplaced.poll();
    if (empty == null) {
      return false;
    }
    int tags = links.get(empty.commit);
    if (carriedBy(empty.commit).size() < (long) tags * MOST_EMPTY_FILES) {
      carriedBy(empty.commit).addFirst(empty);
    } else {
      link(ObjectIds.objectless(empty.commit) + tags, empty.commit).files.add(empty.named);
    }
    return true;
  }

  boolean isEmpty() {
    return byObject.isEmpty() && unplaced.isEmpty();
  }

  /** Once all are placed. */
  Link take() {
    long object = byObject.lastLongKey();
    Sharers sharers = byObject.remove(object);
    long commit = sharers.commit;
    long first = firstObjects.get(commit);
    long next = lastTaken.getOrDefault(commit, first);
    if (carried.containsKey(commit)) {
      Deque<Empty> empties = carried.get(commit);
      for (int i = 0; i < MOST_EMPTY_FILES && !empties.isEmpty(); i++) {
        sharers.files.add(empties.remove().named);
      }
    }
    if (object != first) {
      lastTaken.put(commit, object);
    }
    // What a recovery has gathered so far must not pass for a whole commit in the next one.
    return new Link(
        object, commit, sharers.files, sharers.files.getFirst().folder().isStaged() ? 0 : next);
  }

  private Sharers link(long object, long commit) {
    return byObject.computeIfAbsent(
        object,
        _ -> {
          links.addTo(commit, 1);
          firstObjects.mergeLong(commit, object, Math::min);
          return new Sharers(commit, new ArrayList<>(1));
        });
  }

  private Deque<Empty> carriedBy(long commit) {
    return carried.computeIfAbsent(commit, _ -> new ArrayDeque<>(1));
  }

  /** Commits from before release 0.3.0 have no number, but each has its own key or date. */
  private static long commitOf(Inode file) {
    long commit =
        ObjectIds.hash(file.preparation == 0 ? file.birth : file.preparation) + file.createdMillis;
    for (byte part : file.packed().head().getKey().toByteArray()) {
      commit = ObjectIds.hash(commit) + part;
    }
    return commit;
  }
}
