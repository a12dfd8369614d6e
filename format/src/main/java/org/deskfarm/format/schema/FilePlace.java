package org.deskfarm.format.schema;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TypedColumn;

/**
 * Where a file lies, as far as that gives it columns. Planners and readers all take it from here.
 *
 * @param path without the name of any snapshot
 * @param partitions the columns that its writer put in folders' names
 */
public record FilePlace(String path, List<TypedColumn> partitions) {
  /** A declared table has only the columns that it declares. */
  private static final FilePlace IN_TABLE = of("");

  public static FilePlace of(String path) {
    return new FilePlace(path, List.of());
  }

  public static FilePlace of(NamedFile file) {
    return file.getManifest().hasTable()
        ? IN_TABLE
        : new FilePlace(
            plain(file.getPath(), file.getSnapshotDepth()), file.getManifest().getPartitionsList());
  }

  public static FilePlace of(Split split) {
    return split.hasPart()
        ? IN_TABLE
        : new FilePlace(
            plain(split.getPath(), split.getSnapshotDepth()), split.getPartitionsList());
  }

  /** As {@link NamedFile#getSnapshotDepth}, for a file that may be in one of these snapshots. */
  public static int snapshotDepth(String path, List<String> snapshots) {
    int depth = 0;
    for (String top : snapshots) {
      if (path.startsWith(top + "/")) {
        depth = Math.max(depth, top.split("/", -1).length - 1);
      }
    }
    return depth;
  }

  private static String plain(String path, int snapshotDepth) {
    if (snapshotDepth == 0) {
      return path;
    }
    List<String> names = Arrays.asList(path.split("/", -1));
    if (snapshotDepth < names.size()) {
      names.set(snapshotDepth, names.get(snapshotDepth).replaceFirst("@[^@]*$", ""));
    }
    return String.join("/", names);
  }
}
