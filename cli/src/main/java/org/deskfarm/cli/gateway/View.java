package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Naming;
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
   * What tells a folder from any other that has had its path, given that its parent is the same.
   */
  private record Folder(Naming naming, long createdMillis) {
    Folder(Entry folder) {
      this(folder.getNaming(), folder.getCreatedMillis());
    }
  }

  private final Map<String, Folder> folders = new ConcurrentHashMap<>();
  private final Map<String, Long> versions = new ConcurrentHashMap<>();

  View(Files files) {
    this.files = files;
  }

  /** What goes into an answer must be {@link #show shown}. */
  List<Entry> list(String folder) throws IOException, InterruptedException {
    while (true) {
      boolean known = pinFolders(folder);
      List<Entry> entries = files.list(folder);
      checkFolders(folder);
      if (known || entries.isEmpty()) {
        Naming above = latestNaming(folder);
        return entries.stream().map(entry -> dated(entry, above)).toList();
      }
    }
  }

  /** Null unless a file has this path. */
  @Nullable Entry find(String path) throws IOException, InterruptedException {
    while (true) {
      boolean known = pinFolders(path);
      Entry file = files.find(path);
      // Bytes that were shown before are of the pinned folders, wherever they are now.
      if (file == null || file.getFolder() || file.getSize() == 0 || !isOnlyVersion(file)) {
        checkFolders(path);
      }
      if (file == null || file.getFolder()) {
        return null;
      } else if (known) {
        show(file);
        return dated(file, latestNaming(path));
      }
    }
  }

  /** Whether a file or a folder has this path. A folder counts as shown from now on. */
  boolean has(String path) throws IOException, InterruptedException {
    return checkFolders(path + "/") || files.find(path) != null;
  }

  /** For a table that was made of the source after {@link #has} found it. */
  void showTable(String source, Entry table) throws IOException, InterruptedException {
    checkFolders(source + "/");
    show(table);
  }

  void show(Entry entry) {
    if (entry.getFolder()) {
      folders.putIfAbsent(entry.getPath(), new Folder(entry));
    } else {
      versions.merge(entry.getPath(), versionOf(entry), (a, b) -> a.equals(b) ? a : SEVERAL);
    }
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
    return folders.size() + versions.size();
  }

  private boolean isOnlyVersion(Entry file) {
    return versions.getOrDefault(file.getPath(), SEVERAL) == versionOf(file);
  }

  /**
   * A look-up counts only if all its folders were known before it, and are the same after it. False
   * if one doesn't exist.
   */
  private boolean pinFolders(String path) throws IOException, InterruptedException {
    return foldersOf(path).stream().allMatch(folders::containsKey) || checkFolders(path);
  }

  /** Refuses if a folder on the way to this path has been replaced. True if they all exist. */
  private boolean checkFolders(String path) throws IOException, InterruptedException {
    for (String each : foldersOf(path)) {
      boolean known = folders.containsKey(each);
      Entry folder = files.find(each);
      if (folder == null || !folder.getFolder()) {
        if (known) {
          throw replaced(each);
        }
        return false;
      }
      show(folder);
      if (!new Folder(folder).equals(folders.get(each))) {
        throw replaced(each);
      }
    }
    return true;
  }

  private Naming latestNaming(String path) {
    return foldersOf(path).stream()
        .map(folders::get)
        .filter(Objects::nonNull)
        .map(Folder::naming)
        .max(Comparator.comparingLong(Naming::getSerial))
        .orElse(Naming.getDefaultInstance());
  }

  /** A file got its whole path when it, or a folder above it, was last named. */
  private static Entry dated(Entry entry, Naming above) {
    return entry.getFolder() || entry.getNaming().getSerial() >= above.getSerial()
        ? entry
        : entry.toBuilder().setNaming(above).build();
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
