package org.deskfarm.format.schema;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;

/**
 * How many more texts than numbers and dates each column of a file has, markers aside. Each is
 * stored with the file's rows added, so a column of nothing but numbers has 0, and so has one of
 * which less is known.
 */
public final class TextLeads {
  /** Every seat holds them for every file. */
  private static final int MOST_COLUMNS = 500;

  private TextLeads() {}

  public static boolean areKeptFor(int place) {
    return place < MOST_COLUMNS;
  }

  public static List<Long> pack(LongStream leads, long rows) {
    List<Long> stored = leads.limit(MOST_COLUMNS).map(lead -> lead + rows).boxed().toList();
    return stored.reversed().stream().dropWhile(each -> each == 0).toList().reversed();
  }

  static long of(FileSummary summary, int place) {
    return (place < summary.getTextLeadsCount() ? summary.getTextLeads(place) : 0)
        - summary.getRows();
  }

  /** Any value that release 0.6.0 counted for neither side may have been an amount. */
  static long least(FileSummary summary, int place, TypedColumn column) {
    long lead = of(summary, place);
    return mayOmitCodes(summary, column) ? lead - (summary.getRows() - Math.abs(lead)) : lead;
  }

  /**
   * Tells which of a table's files are to be judged again, since by its {@link #least} lead such a
   * file may have mostly amounts in a column that has some.
   */
  public static Predicate<NamedFile> unsure(List<NamedFile> files) {
    Map<ByteString, List<TypedColumn>> lists = new HashMap<>();
    for (NamedFile file : files) {
      lists.computeIfAbsent(
          file.getManifest().getColumns(), packed -> ColumnTypes.unpack(packed).getColumnsList());
    }
    Set<String> withFigures =
        lists.values().stream()
            .flatMap(List::stream)
            .filter(column -> !Collections.disjoint(ColumnFacts.traitsOf(column), Doubt.FIGURES))
            .map(TextLeads::key)
            .collect(Collectors.toSet());
    return file -> {
      FileSummary summary = file.getManifest().getSummary();
      List<TypedColumn> columns = lists.getOrDefault(file.getManifest().getColumns(), List.of());
      return !summary.getLeadsCountCodes()
          && IntStream.range(0, columns.size())
              .anyMatch(
                  place -> {
                    long least = least(summary, place, columns.get(place));
                    return least <= 0
                        && least < of(summary, place)
                        && withFigures.contains(key(columns.get(place)));
                  });
    };
  }

  private static boolean mayOmitCodes(FileSummary summary, TypedColumn column) {
    return !summary.getLeadsCountCodes()
        && summary.getLeadsOmitMarkers()
        && ColumnFacts.has(column, ValueTrait.CODED);
  }

  private static String key(TypedColumn column) {
    return ColumnNames.withoutLayout(column.getName());
  }
}
