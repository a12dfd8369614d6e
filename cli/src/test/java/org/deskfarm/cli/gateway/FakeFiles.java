package org.deskfarm.cli.gateway;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/** Names without content. */
final class FakeFiles implements Files {
  private final NavigableMap<String, Entry> files = new TreeMap<>();
  private long commits;

  /** New versions of these files, all of one commit. */
  void commit(String... paths) {
    commits++;
    for (String path : paths) {
      files.put(
          path,
          Entry.newBuilder().setPath(path).setStart(commits).setCreatedMillis(commits).build());
    }
  }

  @Override
  public List<Entry> list(String folder) {
    return files.values().stream()
        .filter(file -> file.getPath().startsWith(folder))
        .map(
            file -> {
              int slash = file.getPath().indexOf('/', folder.length());
              return slash < 0
                  ? file
                  : Entry.newBuilder()
                      .setPath(file.getPath().substring(0, slash))
                      .setFolder(true)
                      .build();
            })
        .distinct()
        .toList();
  }

  @Override
  public @Nullable Entry find(String path) {
    return files.get(path);
  }

  @Override
  public void read(Entry file, long from, long to, RangeReader.Target target) {
    throw new UnsupportedOperationException();
  }
}
