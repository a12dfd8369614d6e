package org.deskfarm.cli.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Naming;
import org.jspecify.annotations.Nullable;

/** Names without content. */
class FakeFiles implements Files {
  private final NavigableMap<String, Entry> files = new TreeMap<>();
  private final Map<String, Long> folders = new HashMap<>();
  private long commits;

  /** New versions of these files, all of one commit. */
  void commit(String... paths) {
    commits++;
    for (String path : paths) {
      for (int end = path.indexOf('/', 1); end > 0; end = path.indexOf('/', end + 1)) {
        folders.putIfAbsent(path.substring(0, end), commits);
      }
      files.put(path, Entry.newBuilder().setPath(path).setStart(commits).setSize(1).build());
    }
  }

  /** All empty files look alike: they have no object. */
  void empty(String path) {
    files.put(path, Entry.newBuilder().setPath(path).build());
  }

  /** Takes a folder away, and commits these files. */
  void replace(String folder, String... paths) {
    files.keySet().removeIf(path -> path.startsWith(folder + "/"));
    folders.keySet().removeIf(path -> (path + "/").startsWith(folder + "/"));
    commit(paths);
  }

  @Override
  public List<Entry> list(String folder) {
    return files.values().stream()
        .filter(file -> file.getPath().startsWith(folder))
        .map(
            file -> {
              int slash = file.getPath().indexOf('/', folder.length());
              return slash < 0 ? file : folder(file.getPath().substring(0, slash));
            })
        .distinct()
        .toList();
  }

  @Override
  public @Nullable Entry find(String path) {
    return folders.containsKey(path) ? folder(path) : files.get(path);
  }

  /** The clock stands still, so only its naming tells a folder from another. */
  private Entry folder(String path) {
    return Entry.newBuilder()
        .setPath(path)
        .setFolder(true)
        .setNaming(naming(folders.get(path)))
        .build();
  }

  private static Naming naming(long commit) {
    return Naming.newBuilder().setSerial(commit).build();
  }

  @Override
  public void read(Entry file, long from, long to, RangeReader.Target target) {
    throw new UnsupportedOperationException();
  }
}
