package org.deskfarm.client.table;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one client has queried lately, so that it lists a table's files once for each
 * version and not once for each query. Whether one still holds is for the leader to say.
 */
public final class RecentTables {
  /** A file takes about 2 kB. */
  private static final long MOST_FILES = Runtime.getRuntime().maxMemory() / 8 / 2_000;

  private static final int MOST_TABLES = 200;

  /** The one that was used longest ago is first. */
  private final SequencedMap<String, DescribedTable> tables = new LinkedHashMap<>(16, 0.75f, true);

  synchronized @Nullable DescribedTable get(String path) {
    return tables.get(path);
  }

  synchronized void put(String path, DescribedTable table) {
    tables.put(path, table);
    while (tables.size() > MOST_TABLES
        || tables.values().stream().mapToLong(each -> each.description.files().size()).sum()
            > MOST_FILES) {
      tables.pollFirstEntry();
    }
  }

  synchronized void forget(String path) {
    tables.remove(path);
  }
}
