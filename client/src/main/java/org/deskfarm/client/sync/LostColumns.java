package org.deskfarm.client.sync;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.client.Names;
import org.deskfarm.client.put.DeclaredColumns;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TypedColumn;

/** Shows {@link DeclaredColumns} a sync's days before any is sent, and marks the bad files. */
final class LostColumns {
  private LostColumns() {}

  static void mark(SyncPlan plan, StoredFolder stored, PutReadings readings, Names names)
      throws IOException, InterruptedException {
    Map<SourceFile, SyncStep> due = new HashMap<>();
    plan.steps.values().forEach(step -> step.due.forEach(file -> due.put(file, step)));
    Map<Integer, List<SourceFile.Rereadable>> days =
        plan.filesOfAllParts().stream().collect(groupingBy(file -> stored.dayOf(file.name())));
    // Undated files that are stored already say nothing for those that come now.
    days.computeIfPresent(
        Days.UNDATED, (_, files) -> files.stream().filter(due::containsKey).toList());

    var columns = new DeclaredColumns(readings, stored.path);
    boolean complete = true;
    for (List<SourceFile.Rereadable> day : days.values()) {
      if (day.stream().anyMatch(due::containsKey)) {
        complete &= columns.readDay(day);
      }
    }
    if (complete) {
      return;
    }
    for (List<SourceFile.Rereadable> day : days.values()) {
      // Another PC may be about to store it.
      if (day.stream().noneMatch(f -> due.containsKey(f) || stored.files.containsKey(f.name()))) {
        var _ = columns.readDay(day);
      }
    }
    if (!stored.files.isEmpty()) {
      addStored(columns, stored, days.getOrDefault(Days.UNDATED, List.of()), names);
    }
    columns
        .lacking()
        .forEach(
            (file, why) -> {
              SyncStep step = due.get(file);
              if (step != null) {
                step.faults.putIfAbsent(file.name(), new IOException(why));
              }
            });
  }

  /** Undated files that only replace others need no more columns than those had. */
  private static void addStored(
      DeclaredColumns columns,
      StoredFolder stored,
      List<SourceFile.Rereadable> undated,
      Names names)
      throws IOException, InterruptedException {
    boolean anyNew = undated.stream().anyMatch(file -> !stored.files.containsKey(file.name()));
    Set<String> replaced =
        undated.stream()
            .map(file -> Paths.join(stored.path, file.name()))
            .collect(Collectors.toSet());
    addStored(
        columns,
        names.outline(stored.path),
        path -> anyNew || Days.of(path) != Days.UNDATED || replaced.contains(path));
  }

  static void addStored(DeclaredColumns columns, OpenedFiles stored, Predicate<String> counts) {
    for (NamedFile file : stored.getFilesList()) {
      if (counts.test(file.getPath())) {
        columns.addStored(
            file.getPath(),
            ColumnTypes.unpack(file.getManifest().getColumns()).getColumnsList().stream()
                .map(TypedColumn::getName)
                .toList());
      }
    }
  }
}
