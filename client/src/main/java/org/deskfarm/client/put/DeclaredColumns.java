package org.deskfarm.client.put;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;

/**
 * Looks for the columns that the options of a put or a sync name. A name that no file has is a
 * slip. A day may lack one of {@code --types} only if no earlier day has it, since a column that
 * the source has renamed would be NULL from then on. Nor may one file of a day lose it.
 */
public final class DeclaredColumns {
  private final PutReadings readings;
  private final String folder;

  /** The start of the refusal for each name that hasn't been seen. */
  private final Map<String, String> missing = new LinkedHashMap<>();

  /** Of the files that are to be stored, and have rows. */
  private final Map<Integer, Day> days = new TreeMap<>();

  /** By column, the first dated file that has it; and an undated one. */
  private final Map<String, String> firstDated = new HashMap<>();

  private final Map<String, String> undated = new HashMap<>();

  private final OddHeaders headers = new OddHeaders();

  /** Those of the files to be stored that lack any declared column, with the columns they have. */
  private final Map<SourceFile, Set<String>> partial = new LinkedHashMap<>();

  private static final class Day {
    final List<SourceFile> files = new ArrayList<>();
    final Set<String> columns = new HashSet<>();
    final Map<String, String> declared = new LinkedHashMap<>();
  }

  public DeclaredColumns(PutReadings readings, String folder) {
    this.readings = readings;
    this.folder = folder;
    TextOptions given = readings.given();
    if (given != null && !readings.forTable) {
      given.getTypesList().forEach(type -> expect("--types", type.getName()));
      given.getIndexColumnsList().forEach(name -> expect("--index", name));
    }
  }

  /** Notes the header of a file that is to be stored. */
  synchronized void add(SourceFile file, List<String> header, boolean hasRows) {
    List<String> columns = ColumnNames.withoutLayout(header);
    columns.forEach(missing::remove);
    if (hasRows && !typesOf(file).isEmpty() && !readings.forTable) {
      String path = pathOf(file);
      Day day = days.computeIfAbsent(Days.of(path), _ -> new Day());
      day.files.add(file);
      day.columns.addAll(columns);
      typesOf(file).forEach(type -> day.declared.put(keyOf(type), type.getName()));
      addOther(path, header);
      Set<String> own = headers.add(path, columns);
      if (!typesOf(file).stream().map(DeclaredColumns::keyOf).allMatch(own::contains)) {
        partial.put(file, own);
      }
    }
  }

  /** Whether the folder's other files can matter to {@link #lackingAlone}. */
  synchronized boolean anyLacks() {
    return !partial.isEmpty();
  }

  /** Notes the header of a file which is in the folder already. */
  public synchronized void addStored(String path, List<String> header) {
    addOther(path, header);
    headers.addStored(path, ColumnNames.withoutLayout(header));
  }

  private void addOther(String path, List<String> header) {
    int day = Days.of(path);
    for (String column : ColumnNames.withoutLayout(header)) {
      (day == Days.UNDATED ? undated : firstDated)
          .merge(column, path, (known, _) -> Days.of(known) <= day ? known : path);
    }
  }

  /**
   * Reads the headers of one day's files, until they have shown all its declared columns. Returns
   * false if they lack one.
   */
  public boolean readDay(Collection<SourceFile.Rereadable> files) {
    Day day = null;
    for (SourceFile.Rereadable file : files) {
      if (!typesOf(file).isEmpty() && read(file)) {
        day = days.get(Days.of(pathOf(file)));
        if (day != null && day.columns.containsAll(day.declared.keySet())) {
          return true;
        }
      }
    }
    return day == null;
  }

  /** Reads the files' headers, from the last, until each name has been found. */
  public void requireAmong(List<SourceFile.Rereadable> files) throws IOException {
    boolean anyHeader = false;
    for (SourceFile.Rereadable file : files.reversed()) {
      if (missing.isEmpty()) {
        return;
      }
      anyHeader |= read(file) && file.size() > 0;
    }
    if (anyHeader) {
      requireFound();
    }
  }

  synchronized void requireFound() throws IOException {
    if (!missing.isEmpty()) {
      throw new IOException(
          missing.values().iterator().next()
              + ", but no file has such a column. Nothing was stored");
    }
  }

  /** The files of the days that have lost a declared column, each with what to say of it. */
  public synchronized Map<SourceFile, String> lacking() {
    Map<SourceFile, String> found = new LinkedHashMap<>();
    days.forEach(
        (date, day) ->
            day.declared.forEach(
                (column, name) -> {
                  String earlier = (date == Days.UNDATED ? undated : firstDated).get(column);
                  if (!day.columns.contains(column)
                      && earlier != null
                      && Days.of(earlier) <= date) {
                    day.files.forEach(file -> found.putIfAbsent(file, lacks(file, name, earlier)));
                  }
                }));
    return found;
  }

  /** The same for the files that have lost one, though others of their day have it. */
  synchronized Map<SourceFile, String> lackingAlone() {
    Map<SourceFile, String> found = new LinkedHashMap<>();
    partial.forEach(
        (file, own) -> {
          Set<String> declared =
              typesOf(file).stream().map(DeclaredColumns::keyOf).collect(toSet());
          for (TypedColumn type : typesOf(file)) {
            String witness =
                own.contains(keyOf(type))
                    ? null
                    : headers.witness(pathOf(file), own, keyOf(type), declared);
            if (witness != null) {
              found.putIfAbsent(file, lacks(file, type.getName(), witness));
            }
          }
        });
    return found;
  }

  private String lacks(SourceFile file, String column, String earlier) {
    return "%s lacks the column %s, which --types names and %s has; mend its header, or leave that column out of --types"
        .formatted(
            file instanceof SourceFile.Rereadable local ? local.origin() : pathOf(file),
            column,
            earlier);
  }

  private boolean read(SourceFile.Rereadable file) {
    TextOptions reading = readings.of(file.name());
    if (reading == null) {
      return false;
    }
    try (InputStream bytes = file.open();
        var rows =
            Inference.rows(Source.ofStream(file.origin(), bytes, null, file.size()), reading)) {
      add(file, rows.columnNames(), hasRows(rows));
      return true;
    } catch (IOException | TaskException _) {
      // It is named as a bad file when it is sent.
      return false;
    }
  }

  private static boolean hasRows(RowReader rows) throws IOException {
    try {
      return rows.next();
    } catch (TaskException doubtfulRow) {
      return true;
    }
  }

  private List<TypedColumn> typesOf(SourceFile file) {
    TextOptions reading = readings.of(file.name());
    return reading == null || !Paths.names(file.name()).stream().allMatch(InputNames::isInput)
        ? List.of()
        : reading.getTypesList();
  }

  private String pathOf(SourceFile file) {
    return file.name().isEmpty() ? folder : Paths.join(folder, file.name());
  }

  private static String keyOf(TypedColumn type) {
    return ColumnNames.withoutLayout(type.getName());
  }

  private void expect(String option, String name) {
    missing.putIfAbsent(ColumnNames.withoutLayout(name), option + " names " + name);
  }
}
