package org.deskfarm.client.put;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.store.state.Days;
import org.jspecify.annotations.Nullable;

/**
 * Tells a file that has lost a declared column from another table of its day, which never had it.
 * Columns are given without their layout.
 */
final class OddHeaders {
  /** The first file with each header: among dated ones, and among the rest. */
  private final Map<Set<String>, String> dated = new LinkedHashMap<>();

  private final Map<Set<String>, String> undated = new LinkedHashMap<>();

  /** The same for each series of files, such as a branch's. */
  private final Map<String, Map<Set<String>, String>> series = new HashMap<>();

  private final Map<List<String>, Set<String>> shared = new HashMap<>();

  private final Set<Set<String>> stored = new HashSet<>();

  /** For a file that the folder has already. */
  void addStored(String path, List<String> columns) {
    stored.add(add(path, columns));
  }

  /** Gives its columns. */
  Set<String> add(String path, List<String> columns) {
    Set<String> header = shared.computeIfAbsent(columns, Set::copyOf);
    int day = Days.of(path);
    for (Map<Set<String>, String> firsts :
        List.of(
            day == Days.UNDATED ? undated : dated,
            series.computeIfAbsent(seriesOf(path), _ -> new LinkedHashMap<>(2)))) {
      firsts.merge(header, path, (known, _) -> Days.of(known) <= day ? known : path);
    }
    return header;
  }

  /**
   * A file which shows that this one should have the column: an earlier one of its series, or one
   * that it is much like but for a renamed column.
   */
  @Nullable String witness(String path, Set<String> header, String column, Set<String> declared) {
    int day = Days.of(path);
    Map<Set<String>, String> namesakes = series.getOrDefault(seriesOf(path), Map.of());
    String since = namesakes.getOrDefault(header, path);
    for (var other : namesakes.entrySet()) {
      int otherDay = Days.of(other.getValue());
      // Names such as table1 and table2 are one series, and then both headers came at once.
      if (other.getKey().contains(column)
          && otherDay <= day
          && (otherDay != Days.of(since) || other.getValue().equals(since))) {
        return other.getValue();
      }
    }
    Map<Set<String>, String> firsts = day == Days.UNDATED ? undated : dated;
    int firstDay = Days.of(firsts.getOrDefault(header, path));
    for (var other : firsts.entrySet()) {
      Set<String> model = other.getKey();
      if (model.contains(column) && Days.of(other.getValue()) <= day) {
        // A header that came with the other, or that was taken before, is another table's.
        boolean alike =
            Days.of(other.getValue()) < firstDay
                && !stored.contains(header)
                && 2 * header.stream().filter(model::contains).count() > model.size();
        if (header.stream()
            .filter(own -> !own.isEmpty() && !model.contains(own) && !declared.contains(own))
            .anyMatch(own -> alike || (header.size() == model.size() && own.contains(column)))) {
          return other.getValue();
        }
      }
    }
    return null;
  }

  private static String seriesOf(String path) {
    return Days.of(path) == Days.UNDATED ? path : path.replaceAll("[0-9]+", "0");
  }
}
