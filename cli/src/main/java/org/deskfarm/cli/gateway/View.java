package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
  private final Files files;
  private final Shown shown = new Shown();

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
      if (file == null || file.getFolder() || file.getSize() == 0 || !shown.hasOnly(file)) {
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

  /** A closed file comes with no size, and readers would pass over it as empty. */
  void show(Entry entry) {
    if (entry.getClosed() && !entry.getFolder()) {
      throw S3Exception.denied(entry.getPath() + " is not shared with you.");
    }
    shown.add(entry);
  }

  long namings() throws IOException, InterruptedException {
    return files.namings();
  }

  /**
   * A file that was replaced by itself may be read again whole, but not in ranges of any version.
   */
  void requireOnlyVersion(Entry file) {
    if (!shown.hasOnly(file)) {
      throw replaced(file.getPath());
    }
  }

  int size() {
    return shown.size();
  }

  /**
   * A look-up counts only if all its folders were known before it, and are the same after it. False
   * if one doesn't exist.
   */
  private boolean pinFolders(String path) throws IOException, InterruptedException {
    return foldersOf(path).stream().allMatch(folder -> shown.namingOf(folder) != null)
        || checkFolders(path);
  }

  /** Refuses if a folder on the way to this path has been replaced. True if they all exist. */
  private boolean checkFolders(String path) throws IOException, InterruptedException {
    for (String each : foldersOf(path)) {
      boolean known = shown.namingOf(each) != null;
      Entry folder = files.find(each);
      if (folder == null || !folder.getFolder()) {
        if (known) {
          throw replaced(each);
        }
        return false;
      }
      show(folder);
      if (!shown.hasOnly(folder)) {
        throw replaced(each);
      }
    }
    return true;
  }

  private Naming latestNaming(String path) {
    return foldersOf(path).stream()
        .map(shown::namingOf)
        .filter(Objects::nonNull)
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

  private static S3Exception replaced(String path) {
    return S3Exception.changed(
        "%s has changed since this bucket first showed it. Read it from the start under a new name, such as s3://%s-%d%s"
            .formatted(path, Views.BUCKET, System.currentTimeMillis() / 1000, path));
  }
}
