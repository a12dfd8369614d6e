package org.deskfarm.format.schema;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;

/**
 * Whether some files make one table, by their columns' names. Queries and downloads both ask it.
 */
public final class FolderColumns {
  private final Map<List<String>, Set<String>> keysByHeader = new HashMap<>();

  /** Each set of columns that some rows have, with its first file. */
  private final Map<Set<String>, String> layouts = new LinkedHashMap<>();

  // By a name without its layout.
  private final Map<String, Spelling> spellings = new HashMap<>();
  private final Map<String, Doubt> signed = new LinkedHashMap<>();

  private record Spelling(String name, String path) {}

  /** A file with no rows adds none to the table, so it need not fit. */
  public void add(String path, List<String> names, boolean hasRows) {
    Set<String> keys = keysByHeader.computeIfAbsent(names, _ -> addHeader(path, names));
    if (!hasRows || keys.isEmpty()) {
      return;
    }
    layouts.putIfAbsent(keys, path);
  }

  /** Why the files are not one table, whichever columns are used. */
  public Optional<String> problem() {
    Map<Set<String>, String> apart = new LinkedHashMap<>(layouts);
    Set<String> joined = new HashSet<>(layouts.keySet().stream().findFirst().orElse(Set.of()));
    for (int before = -1; before != apart.size(); ) {
      before = apart.size();
      for (Set<String> keys : List.copyOf(apart.keySet())) {
        if (!Collections.disjoint(joined, keys)) {
          joined.addAll(keys);
          apart.remove(keys);
        }
      }
    }
    return apart.values().stream()
        .findFirst()
        .map(
            path ->
                "%s has no column in common with %s, so they are not one table; choose the files with a pattern, such as *.csv"
                    .formatted(path, layouts.values().iterator().next()));
  }

  /** Why one of the table's columns can't be used. */
  public Optional<Doubt> doubt(String name) {
    return Optional.ofNullable(signed.get(ColumnNames.withoutLayout(name)));
  }

  /** As {@link #problem}, for a reader of every column. */
  public Optional<String> problemOfWhole() {
    return problem()
        .or(
            () ->
                signed.entrySet().stream()
                    .findFirst()
                    .map(
                        each ->
                            "the column \"%s\" %s. %s"
                                .formatted(
                                    Objects.requireNonNull(spellings.get(each.getKey())).name,
                                    each.getValue().cause(),
                                    each.getValue().cure())));
  }

  private Set<String> addHeader(String path, List<String> names) {
    List<String> keys = ColumnNames.comparable(names);
    for (int place = 0; place < names.size(); place++) {
      String name = names.get(place);
      Spelling first = spellings.putIfAbsent(keys.get(place), new Spelling(name, path));
      if (first != null && ColumnNames.mayDifferBySign(first.name, name)) {
        signed.putIfAbsent(
            keys.get(place),
            new Doubt(
                Allowed.NOTHING,
                "is %s in %s but %s in %s, which a minus may make another column"
                    .formatted(first.name, first.path, name, path),
                "Put the files with one spelling, by --skip-rows 1 and --columns, or keep them"
                    + " apart."));
      }
    }
    return Set.copyOf(
        ColumnNames.withoutLayout(names.stream().filter(name -> !name.isEmpty()).toList()));
  }
}
