package org.deskfarm.lab.crowd;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the stand-ins have done and sent, counted by name. Any thread may use it. */
final class Tallies {
  static final String MAPS = "maps stored";
  static final String REDUCES = "reduces stored";
  static final String BROKEN_SESSIONS = "broken sessions";
  static final String INVENTORIES = "inventories";

  /** Begin the name of a kind of message. */
  static final String SENT = "sent ";

  static final String RECEIVED = "got ";

  private static final String MARK = "+";

  private final Map<String, Long> counts = new TreeMap<>();

  synchronized void add(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  synchronized long get(String what) {
    return counts.getOrDefault(what, 0L);
  }

  /** Returns the counts, and begins again from none. */
  synchronized Map<String, Long> take() {
    var taken = new TreeMap<>(counts);
    counts.clear();
    return taken;
  }

  /** The same, for the pipe from a {@link Room}. */
  List<String> takeLines() {
    return take().entrySet().stream()
        .map(each -> MARK + each.getValue() + " " + each.getKey())
        .toList();
  }

  /** Returns whether the line was one of those. */
  boolean addLine(String line) {
    if (line.startsWith(MARK)) {
      String[] words = line.split(" ", 2);
      add(words[1], Long.parseLong(words[0]));
    }
    return line.startsWith(MARK);
  }
}
