package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Naming;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link View} has shown, in about 25 bytes a path. Paths are kept as hashes, and two that
 * collided would pass for one that has changed.
 */
final class Shown {
  /** In place of the version of a file that has been shown in two. */
  private static final long SEVERAL = Long.MIN_VALUE;

  /**
   * What tells a folder from any other that has had its path, given that its parent is the same.
   */
  private record Folder(Naming naming, long createdMillis) {
    Folder(Entry folder) {
      this(folder.getNaming(), folder.getCreatedMillis());
    }
  }

  private final Long2ObjectMap<Folder> folders = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap versions = new Long2LongOpenHashMap();

  /**
   * A snapshot's folder is just like the one that it was taken of, so it goes by its version too.
   */
  private final Long2LongMap snapshots = new Long2LongOpenHashMap();

  /** The folders of one put are all alike. */
  private final Map<Folder, Folder> distinct = new HashMap<>();

  /** A folder stays as it was first shown. */
  synchronized void add(Entry entry) {
    long path = hash(entry.getPath());
    if (entry.getFolder() && entry.getStart() != 0) {
      snapshots.putIfAbsent(path, entry.getStart());
    }
    if (!entry.getFolder()) {
      versions.mergeLong(path, versionOf(entry), (a, b) -> a == b ? a : SEVERAL);
    } else if (!folders.containsKey(path)) {
      folders.put(path, distinct.computeIfAbsent(new Folder(entry), folder -> folder));
    }
  }

  /** Whether the entry has been shown, and nothing else has under its path. */
  synchronized boolean hasOnly(Entry entry) {
    long path = hash(entry.getPath());
    return entry.getFolder()
        ? new Folder(entry).equals(folders.get(path)) && snapshots.get(path) == entry.getStart()
        : versions.getOrDefault(path, SEVERAL) == versionOf(entry);
  }

  /** Null unless a folder has been shown there. */
  synchronized @Nullable Naming namingOf(String path) {
    Folder folder = folders.get(hash(path));
    return folder == null ? null : folder.naming;
  }

  synchronized int size() {
    return folders.size() + versions.size();
  }

  private static long versionOf(Entry file) {
    return 31 * file.getStart() + file.getSize();
  }

  private static long hash(String path) {
    return ByteBuffer.wrap(Digests.sha256().digest(path.getBytes(UTF_8))).getLong();
  }
}
