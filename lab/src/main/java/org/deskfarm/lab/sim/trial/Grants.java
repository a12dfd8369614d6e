package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.LogRecord;

/** The highest priority that the simulated user may give a job, after each record of the log. */
final class Grants {
  private final History history;
  private final NavigableMap<Integer, Integer> highest = new TreeMap<>(Map.of(0, 0));

  Grants(History history) {
    this.history = history;
  }

  void granted(int priority) {
    highest.put(history.length(), priority);
  }

  /** Whether the record's caller had the right at some moment since the log had that length. */
  boolean everAllowed(LogRecord record, int priority, int length) {
    return record.getAdmin() || since(length).stream().anyMatch(limit -> priority <= limit);
  }

  boolean everForbidden(LogRecord record, int priority, int length) {
    return !record.getAdmin() && since(length).stream().anyMatch(limit -> priority > limit);
  }

  private Collection<Integer> since(int length) {
    return highest.tailMap(requireNonNull(highest.floorKey(length)), true).values();
  }
}
