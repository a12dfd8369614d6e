package org.deskfarm.core.jobs;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The maps that any of a crowd's gatherers has asked for lately. Most ask for the same ones. */
final class Wants {
  /** Longer than a request is held. */
  private static final long MEMORY_MILLIS = 2_000;

  private static final long REPEAT_MILLIS = 500;

  private final Int2LongMap notedAt = new Int2LongLinkedOpenHashMap();

  /** Returns those that nobody else has asked for just now. */
  List<Integer> note(List<Integer> maps, long now) {
    List<Integer> fresh = new ArrayList<>();
    for (int map : maps) {
      if (notedAt.getOrDefault(map, Long.MIN_VALUE) <= now - REPEAT_MILLIS) {
        notedAt.put(map, now);
        fresh.add(map);
      }
    }
    return fresh;
  }

  List<Integer> recent(long now) {
    notedAt.values().removeIf((long time) -> now - time > MEMORY_MILLIS);
    return new IntArrayList(notedAt.keySet());
  }
}
