package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader from mixing two versions of an output. S3 has no snapshot of a folder, and no
 * sessions, so this remembers which version of each file was listed or read. A read that goes on in
 * another version is refused. One that starts again, by listing the folder or by opening a file
 * anew, first waits until the earlier readers have met their refusals. journal/gateway.md has the
 * alternatives.
 */
final class Versions {
  private static final int FILES_KEPT = 200_000;

  /** A start waits this many times the quiet spell at most, and is then refused. */
  private static final int MOST_SPELLS = 8;

  /** Refusals go on for this many spells, and then the reader is taken to have gone. */
  private static final int REFUSING_SPELLS = 20;

  /** What readers have seen of one folder. */
  private static final class Folder {
    final Map<String, Entry> seen = new HashMap<>();
    final Map<String, Entry> read = new LinkedHashMap<>();
    int requests;
    long usedAt = System.nanoTime();
    @Nullable Long refusedAt;

    boolean differs(Entry file) {
      Entry known = seen.get(file.getPath());
      return known != null && !Files.entityTag(known).equals(Files.entityTag(file));
    }
  }

  /** A request for a file, from its check to its last byte. */
  interface Reading extends AutoCloseable {
    @Override
    void close();
  }

  private final Files files;
  private final long quietNanos;
  private final LinkedHashMap<String, Folder> folders = new LinkedHashMap<>(16, 0.75f, true);
  private int remembered;

  /** A folder that nobody has used for {@code quiet} has no reader. */
  Versions(Files files, Duration quiet) {
    this.files = files;
    quietNanos = quiet.toNanos();
  }

  /** Notes a page of a listing. If it had to wait, it returns false, and the page may be stale. */
  synchronized boolean listed(List<Entry> page, long sinceNanos) throws InterruptedException {
    for (Entry file : page) {
      if (folder(file).differs(file) && !startAgain(file, sinceNanos)) {
        return false;
      }
    }
    page.forEach(this::see);
    return true;
  }

  /**
   * Admits a request for a file. Null if it had to wait, and the file must be looked up again.
   *
   * @param opens it is a request that a reader would start a file with
   * @param body it asks for bytes
   */
  @Nullable Reading admit(Entry file, boolean opens, boolean body, long sinceNanos)
      throws IOException, InterruptedException {
    Entry sibling = siblingToCheck(file);
    Entry siblingNow = sibling == null ? null : files.find(sibling.getPath());
    boolean sameNames = opens && differs(file) && hasSameNames(file);
    synchronized (this) {
      Folder folder = folder(file);
      boolean cameTogether =
          siblingNow != null
              && folder.differs(siblingNow)
              && siblingNow.getCreatedMillis() == file.getCreatedMillis();
      if (folder.differs(file) || cameTogether) {
        boolean anew =
            folder.read.containsKey(file.getPath()) || (folder.read.isEmpty() && sameNames);
        Long refusedAt = folder.refusedAt;
        long now = System.nanoTime();
        if (!(opens && anew)
            && (refusedAt == null || now - refusedAt < REFUSING_SPELLS * quietNanos)) {
          folder.refusedAt = refusedAt == null ? now : refusedAt;
          throw replaced(file);
        } else if (!startAgain(file, sinceNanos)) {
          return null;
        }
      }
      return begin(see(file), file, body);
    }
  }

  private Reading begin(Folder folder, Entry file, boolean body) {
    folder.requests++;
    if (body) {
      folder.read.put(file.getPath(), file);
    }
    return () -> {
      synchronized (this) {
        folder.requests--;
        folder.usedAt = System.nanoTime();
      }
    };
  }

  /** A reader that knows its keys never lists them, so only a file that it has read can tell. */
  private synchronized @Nullable Entry siblingToCheck(Entry file) {
    Folder folder = folder(file);
    return folder.seen.containsKey(file.getPath())
        ? null
        : folder.read.values().stream().reduce((_, later) -> later).orElse(null);
  }

  private synchronized boolean differs(Entry file) {
    return folder(file).differs(file);
  }

  /** Whether a reader of the old listing would miss none of the files that came with this one. */
  private boolean hasSameNames(Entry file) throws IOException, InterruptedException {
    List<Entry> now = files.list(folderOf(file));
    synchronized (this) {
      return now.stream()
          .filter(each -> !each.getFolder() && each.getCreatedMillis() == file.getCreatedMillis())
          .allMatch(each -> folder(file).seen.containsKey(each.getPath()));
    }
  }

  /** Forgets a folder's old version if it is quiet. Otherwise waits a while, and returns false. */
  private boolean startAgain(Entry file, long sinceNanos) throws InterruptedException {
    Folder folder = folder(file);
    long now = System.nanoTime();
    long left = folder.requests > 0 ? quietNanos : folder.usedAt + quietNanos - now;
    if (left <= 0) {
      remembered -= folder.seen.size();
      folders.remove(folderOf(file));
      return true;
    } else if (now - sinceNanos > MOST_SPELLS * quietNanos) {
      throw new S3Exception(
          503, "SlowDown", "An older " + folderOf(file) + " is still being read.");
    }
    TimeUnit.NANOSECONDS.timedWait(this, left);
    return false;
  }

  private Folder see(Entry file) {
    Folder folder = folder(file);
    folder.usedAt = System.nanoTime();
    remembered += folder.seen.put(file.getPath(), file) == null ? 1 : 0;
    while (remembered > FILES_KEPT && folders.size() > 1) {
      remembered -= folders.pollFirstEntry().getValue().seen.size();
    }
    return folder;
  }

  private Folder folder(Entry file) {
    return folders.computeIfAbsent(folderOf(file), _ -> new Folder());
  }

  private static String folderOf(Entry file) {
    return file.getPath().substring(0, file.getPath().lastIndexOf('/') + 1);
  }

  private static S3Exception replaced(Entry file) {
    return S3Exception.changed(
        file.getPath()
            + " was replaced while its folder was being read. List it, and start again.");
  }
}
