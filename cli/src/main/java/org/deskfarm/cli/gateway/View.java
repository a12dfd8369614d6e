package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The store under one bucket name, which never shows a folder in two versions. S3 has no sessions,
 * so a reader that goes on after a pause looks just like a new one, and both must be refused.
 * journal/gateway.md has the alternatives.
 */
final class View {
  /** In place of the version of a file that has been shown in two. */
  private static final long SEVERAL = Long.MIN_VALUE;

  private final Files files;

  /**
   * By path, with a slash after a folder's. Replacing a folder makes a new one, with a new date.
   */
  private final Map<String, Long> versions = new ConcurrentHashMap<>();

  View(Files files) {
    this.files = files;
  }

  /** The files that go into an answer must be {@link #show shown}. */
  List<Entry> list(String folder) throws IOException, InterruptedException {
    while (true) {
      int known = foldersKnown(folder);
      List<Entry> entries = files.list(folder);
      if (checkFolders(folder) == known) {
        return entries;
      }
    }
  }

  /** Null unless a file has this path. */
  @Nullable Entry find(String path) throws IOException, InterruptedException {
    while (true) {
      int known = foldersKnown(path);
      Entry file = files.find(path);
      if (file == null || file.getFolder()) {
        checkFolders(path);
        return null;
      } else if (isOnlyVersion(file) || checkFolders(path) == known) {
        show(file);
        return file;
      }
    }
  }

  void show(Entry file) {
    versions.merge(file.getPath(), versionOf(file), (a, b) -> a.equals(b) ? a : SEVERAL);
  }

  /**
   * A file that was replaced by itself may be read again whole, but not in ranges of any version.
   */
  void requireOnlyVersion(Entry file) {
    if (!isOnlyVersion(file)) {
      throw replaced(file.getPath());
    }
  }

  int size() {
    return versions.size();
  }

  private boolean isOnlyVersion(Entry file) {
    return versions.getOrDefault(file.getPath(), SEVERAL) == versionOf(file);
  }

  /** A look-up counts only if its folders were known before it, and are the same after it. */
  private int foldersKnown(String path) {
    return (int) foldersOf(path).stream().filter(each -> versions.containsKey(each + "/")).count();
  }

  /** Refuses if a folder on the way to this path has been replaced. Returns how many exist. */
  private int checkFolders(String path) throws IOException, InterruptedException {
    int existing = 0;
    for (String each : foldersOf(path)) {
      Entry folder = files.find(each);
      if (folder != null && folder.getFolder()) {
        existing++;
        long made = folder.getCreatedMillis();
        if (versions.computeIfAbsent(each + "/", _ -> made) != made) {
          throw replaced(each);
        }
      } else if (versions.containsKey(each + "/")) {
        throw replaced(each);
      }
    }
    return existing;
  }

  private static List<String> foldersOf(String path) {
    return IntStream.range(1, path.length())
        .filter(at -> path.charAt(at) == '/')
        .mapToObj(at -> path.substring(0, at))
        .toList();
  }

  private static long versionOf(Entry file) {
    return 31 * file.getStart() + file.getSize();
  }

  private static S3Exception replaced(String path) {
    return S3Exception.changed(
        "%s has changed since this bucket first showed it. Read it from the start under a new name, such as s3://%s-%d%s"
            .formatted(path, Views.BUCKET, System.currentTimeMillis() / 1000, path));
  }
}
