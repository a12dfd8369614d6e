package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Need;

/**
 * The one order of all repair: by what an object needs, and then by how soon it will be read. Each
 * pair has a line of its own, so work that has to wait holds up no other kind.
 */
final class RepairQueue {
  /** The objects of one priority, in the order in which they came. */
  static final class Line {
    final Need need;
    final Demand demand;
    private final LongLinkedOpenHashSet objects = new LongLinkedOpenHashSet();

    private Line(Need need, Demand demand) {
      this.need = need;
      this.demand = demand;
    }

    int size() {
      return objects.size();
    }
  }

  private final List<Line> lines = new ArrayList<>();
  private final Long2ObjectMap<Line> lineOf = new Long2ObjectOpenHashMap<>();

  RepairQueue() {
    for (Need need : Need.values()) {
      for (Demand demand : Demand.values()) {
        lines.add(new Line(need, demand));
      }
    }
  }

  /** Most urgent first. */
  List<Line> lines() {
    return lines;
  }

  @SuppressWarnings("EnumOrdinal")
  Line line(Need need, Demand demand) {
    return lines.get(need.ordinal() * (lines.size() / Need.COUNT) + demand.ordinal());
  }

  /** Moves the object to that line. It keeps its place if it is there already. */
  void put(long id, Line line) {
    Line old = lineOf.put(id, line);
    if (old != null && !old.equals(line)) {
      old.objects.remove(id);
    }
    line.objects.add(id);
  }

  boolean contains(long id, Need need) {
    Line line = lineOf.get(id);
    return line != null && line.need == need;
  }

  void remove(long id) {
    Line line = lineOf.remove(id);
    if (line != null) {
      line.objects.remove(id);
    }
  }

  /** Takes the first object of a line that isn't empty. */
  long take(Line line) {
    long id = line.objects.removeFirstLong();
    lineOf.remove(id);
    return id;
  }

  int size(Need need) {
    return lines.stream().filter(line -> line.need == need).mapToInt(Line::size).sum();
  }

  int size() {
    return lineOf.size();
  }
}
