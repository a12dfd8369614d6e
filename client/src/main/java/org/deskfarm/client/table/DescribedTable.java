package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryTable;

/**
 * All that planning needs to know of one version of a table. Any number of queries may share it.
 */
final class DescribedTable {
  private static final int MOST_LISTED_CHUNKS = 50_000;

  final TableDescription description;
  final TableOutline outline;
  final QueryTable table;

  /** The outlined files whose chunks have been asked for since, by their paths. */
  private final Map<String, NamedFile> listed = new HashMap<>();

  private int listedChunks;

  DescribedTable(TableDescription description, TableOutline outline, QueryTable table) {
    this.description = description;
    this.outline = outline;
    this.table = table;
  }

  /** As {@link Tables#withAllChunks}, which is asked only for those that are new. */
  List<NamedFile> withAllChunks(List<NamedFile> files, Tables tables)
      throws IOException, InterruptedException {
    Map<String, NamedFile> whole = new HashMap<>();
    synchronized (listed) {
      files.forEach(file -> whole.put(file.getPath(), listed.getOrDefault(file.getPath(), file)));
    }
    List<NamedFile> lacking =
        whole.values().stream().filter(file -> file.getOutlinedChunks() > 0).toList();
    List<NamedFile> found = tables.withAllChunks(table.getPath(), lacking);
    synchronized (listed) {
      for (int at = 0; at < found.size(); at++) {
        listedChunks += lacking.get(at).getOutlinedChunks();
        if (listedChunks > MOST_LISTED_CHUNKS) {
          listed.clear();
          listedChunks = lacking.get(at).getOutlinedChunks();
        }
        listed.put(lacking.get(at).getPath(), found.get(at));
        whole.put(lacking.get(at).getPath(), found.get(at));
      }
    }
    return files.stream().map(file -> requireNonNull(whole.get(file.getPath()))).toList();
  }
}
