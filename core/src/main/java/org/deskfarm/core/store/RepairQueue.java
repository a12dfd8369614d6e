package org.deskfarm.core.store;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The order of repair: closest to loss first, and within that, what a job waits for. */
final class RepairQueue {
  /** What an object needs, most urgent first. */
  enum Need {
    /** One copy is present and nothing else could give its bytes, or only parity is left. */
    LAST_COPY,
    /** The same, but running a map again would give them. */
    LAST_MAP_OUTPUT,
    /** Fewer than three copies, counting those that are away. */
    LOST_COPY,
    /** One copy is present, but parity could rebuild it. */
    COVERED_LAST_COPY,
    /** Parity or extra copies for a put. */
    PROTECTION,
    /** The same for a job's output, which can be computed again. */
    OUTPUT_PROTECTION,
    /** More copies are present than it has use for. */
    SURPLUS,
    /** A copy is on a peer that misses the jobs, or on a crowded disk, and has no stand-in yet. */
    MOVE;

    boolean lastCopy() {
      return this == LAST_COPY || this == LAST_MAP_OUTPUT;
    }

    /** Whether it makes up for an absence or a loss. */
    boolean repair() {
      return !protection() && this != MOVE;
    }

    /** Whether it adds bytes that the promises can do without. */
    boolean optional() {
      return !repair() || this == COVERED_LAST_COPY;
    }

    boolean protection() {
      return this == PROTECTION || this == OUTPUT_PROTECTION;
    }
  }

  /** What the order depends on. {@code copies} counts those that are present or away. */
  record Health(Kind kind, int present, int copies, int wanted, boolean rebuildable) {
    /** Null if it needs nothing, or if nothing can be done until a holder returns. */
    @Nullable Need need() {
      if (present == 0) {
        return rebuildable && copies < COPIES ? Need.LAST_COPY : null;
      }
      if (present == 1 && (!rebuildable || copies == 1)) {
        return kind == Kind.MAP_OUTPUT ? Need.LAST_MAP_OUTPUT : Need.LAST_COPY;
      }
      if (copies < COPIES) {
        return Need.LOST_COPY;
      }
      if (present == 1) {
        return Need.COVERED_LAST_COPY;
      }
      if (copies < wanted) {
        return protectionOf(kind);
      }
      if (kind == Kind.MAP_OUTPUT) {
        // It goes with its job, and until then a reduce may be reading any copy in place.
        return null;
      }
      // One copy that came back is kept, so that the same absence needs no repair a second time.
      return present > Math.max(wanted, COPIES + 1) ? Need.SURPLUS : null;
    }
  }

  private final Map<Need, LongLinkedOpenHashSet> lines = new EnumMap<>(Need.class);

  static Need protectionOf(Kind kind) {
    return kind == Kind.OUTPUT ? Need.OUTPUT_PROTECTION : Need.PROTECTION;
  }

  /** Moves the object to that need's line. It keeps its place if it is there already. */
  void put(long id, Need need, boolean awaited) {
    if (!line(need).contains(id)) {
      remove(id);
      if (awaited) {
        line(need).addAndMoveToFirst(id);
      } else {
        line(need).add(id);
      }
    }
  }

  boolean contains(long id, Need need) {
    return line(need).contains(id);
  }

  void remove(long id) {
    lines.values().forEach(line -> line.remove(id));
  }

  /** Takes the first object of a line that isn't empty. */
  long take(Need need) {
    return line(need).removeFirstLong();
  }

  int size(Need need) {
    return line(need).size();
  }

  int size() {
    return lines.values().stream().mapToInt(Set::size).sum();
  }

  private LongLinkedOpenHashSet line(Need need) {
    return lines.computeIfAbsent(need, _ -> new LongLinkedOpenHashSet());
  }
}
