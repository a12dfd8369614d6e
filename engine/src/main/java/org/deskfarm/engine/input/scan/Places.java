package org.deskfarm.engine.input.scan;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.text.ColumnNames;

/** Where each column is in one file. An exact name comes before one in other case or spacing. */
public final class Places {
  private static final int NAMES_SHOWN = 30;
  private static final int MISSING = -1;
  private static final int REPEATED = -2;

  private final List<String> names;
  private final int ownColumns;
  private final Supplier<String> description;
  private final Map<String, Integer> exact = new HashMap<>();
  private final Map<String, Integer> loose = new HashMap<>();
  private final Map<String, Integer> bare = new HashMap<>();
  private int[] byId;

  /** Of a file that names its columns apart from its rows. */
  Places(List<String> names, List<FolderValue> folders) {
    this(names, folders, () -> describeDeclared(names));
  }

  Places(List<String> own, List<FolderValue> folders, Supplier<String> description) {
    names = Stream.concat(own.stream(), folders.stream().map(FolderValue::name)).toList();
    ownColumns = own.size();
    this.description = description;
    for (int place = 0; place < names.size(); place++) {
      exact.merge(names.get(place), place, (_, _) -> REPEATED);
    }
    // Not on first use: a branch taken once per file would make the JIT drop the compiled map.
    byId = findAll();
  }

  public static String shown(List<String> names) {
    return names.stream()
        .limit(NAMES_SHOWN)
        .map(BadRecordException::quote)
        .collect(Collectors.joining(", ", "", names.size() > NAMES_SHOWN ? ", ..." : ""));
  }

  public static String describeDeclared(List<String> names) {
    return "the columns that were declared for the file are " + shown(names);
  }

  public int of(Column column) {
    int id = column.id();
    return id < byId.length && byId[id] >= 0 ? byId[id] : findLate(column);
  }

  /** Whether the file's header has it, and not just a folder's name. */
  public boolean isOwn(Column column) {
    return has(column) && lookUp(column) < ownColumns;
  }

  boolean has(Column column) {
    return lookUp(column) != MISSING;
  }

  private int findLate(Column column) {
    int place = lookUp(column);
    if (place >= 0) {
      return place;
    }
    String name = BadRecordException.quote(column.name());
    throw new BadRecordException(
        (place == MISSING ? "there is no column " : "there is more than one column ")
            + name
            + "; "
            + description.get());
  }

  private int lookUp(Column column) {
    if (column.id() >= byId.length) {
      byId = findAll();
    }
    return byId[column.id()];
  }

  private int[] findAll() {
    return Column.all().stream().map(Column::name).mapToInt(this::find).toArray();
  }

  private int find(String name) {
    int place = exact.getOrDefault(name, MISSING);
    if (place != MISSING) {
      return place;
    } else if (loose.isEmpty()) {
      for (int each = 0; each < names.size(); each++) {
        loose.merge(loosely(names.get(each)), each, (_, _) -> REPEATED);
        bare.merge(ColumnNames.withoutLayout(names.get(each)), each, (_, _) -> REPEATED);
      }
    }
    place = loose.getOrDefault(loosely(name), MISSING);
    if (place != MISSING) {
      return place;
    }
    place = bare.getOrDefault(ColumnNames.withoutLayout(name), MISSING);
    return place >= 0 && ColumnNames.differBySign(name, names.get(place)) ? MISSING : place;
  }

  private static String loosely(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
  }
}
