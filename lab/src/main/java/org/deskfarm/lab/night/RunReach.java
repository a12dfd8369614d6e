package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.lab.night.RunStream.Run;
import org.deskfarm.lab.sim.Timeline;

/**
 * Which runs of a stream no home can fetch, as of the last second. A run that was found on a PC is
 * not looked for again until that PC leaves or deletes something.
 */
final class RunReach {
  private static final long SURVEY_MILLIS = 1_000;

  private record Found(long removals, List<Run> runs) {}

  private final Timeline timeline;
  private final Map<NightPc, Found> found = new LinkedHashMap<>();
  private final Set<Run> sought = new LinkedHashSet<>();
  private final NavigableMap<Long, Run> outOfReach = new TreeMap<>();

  RunReach(Timeline timeline) {
    this.timeline = timeline;
    survey();
  }

  void listed(Run run) {
    sought.add(run);
  }

  /** Between these offsets. */
  Collection<Run> outOfReach(long from, long to) {
    return outOfReach.subMap(from, to).values();
  }

  private void survey() {
    for (var each = found.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<NightPc, Found> entry = each.next();
      if (!entry.getKey().awake() || entry.getKey().disk.removals() != entry.getValue().removals) {
        sought.addAll(entry.getValue().runs);
        each.remove();
      }
    }
    sought.removeIf(this::isSettled);
    outOfReach.clear();
    sought.forEach(run -> outOfReach.put(run.offset, run));
    timeline.after(SURVEY_MILLIS, this::survey);
  }

  private boolean isSettled(Run run) {
    NightPc source = run.source();
    if (source != null) {
      found
          .computeIfAbsent(source, _ -> new Found(source.disk.removals(), new ArrayList<>()))
          .runs
          .add(run);
    }
    return !run.outOfReach();
  }
}
