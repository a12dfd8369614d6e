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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;

/**
 * Whether some files make one table, by their columns' names. Queries and downloads both ask it.
 */
public final class FolderColumns {
  /** Hive keeps a column in folders' names, as in {@code year=2024}. */
  private static final Pattern PARTITION = Pattern.compile("(?<=/)([^/=]+)=[^/]*(?=/)");

  private final Map<List<String>, Set<String>> keysByHeader = new HashMap<>();

  /** Each set of columns that some rows have, with its first file. */
  private final Map<Set<String>, String> layouts = new LinkedHashMap<>();

  // By a name without its layout.
  private final Map<String, Spelling> spellings = new HashMap<>();
  private final Map<String, String> firstFolders = new HashMap<>();
  private final Set<String> inSeveralFolders = new HashSet<>();
  private final Map<String, Spelling> onlyInFolders = new LinkedHashMap<>();
  private final Map<String, Doubt> signed = new LinkedHashMap<>();

  private record Spelling(String name, String path) {}

  /** A file with no rows adds none to the table, so it need not fit. */
  public void add(String path, List<String> names, boolean hasRows) {
    Set<String> keys = keysByHeader.computeIfAbsent(names, _ -> addHeader(path, names));
    if (!hasRows || keys.isEmpty()) {
      return;
    }
    layouts.putIfAbsent(keys, path);
    for (Matcher folder = PARTITION.matcher(path); folder.find(); ) {
      String key = ColumnNames.withoutLayout(folder.group(1));
      String first = firstFolders.putIfAbsent(key, folder.group());
      if (first != null && !first.equals(folder.group())) {
        inSeveralFolders.add(key);
      }
      if (!keys.contains(key)) {
        onlyInFolders.putIfAbsent(key, new Spelling(folder.group(1), path));
      }
    }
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
    String key = ColumnNames.withoutLayout(name);
    Spelling folder = onlyInFolders.get(key);
    return folder == null
        ? Optional.ofNullable(signed.get(key))
        : Optional.of(
            new Doubt(
                Allowed.NOTHING,
                "is only in the names of folders for some files, such as "
                    + folder.path
                    + ", whose rows would lack it",
                "Take one folder at a time."));
  }

  /** As {@link #problem}, for a reader of every column, to which rows must not look alike. */
  public Optional<String> problemOfWhole() {
    Stream<String> lost =
        onlyInFolders.entrySet().stream()
            .filter(
                each ->
                    inSeveralFolders.contains(each.getKey())
                        || spellings.containsKey(each.getKey()))
            .map(each -> each.getValue().name);
    Stream<String> merged =
        signed.keySet().stream().map(key -> Objects.requireNonNull(spellings.get(key)).name);
    return problem()
        .or(
            () ->
                Stream.concat(lost, merged)
                    .flatMap(
                        name ->
                            doubt(name)
                                .map(
                                    doubt ->
                                        "the column \"%s\" %s. %s"
                                            .formatted(name, doubt.cause(), doubt.cure()))
                                .stream())
                    .findFirst());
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
