package org.deskfarm.format.schema;

import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.wire.FileSummary;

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
}
