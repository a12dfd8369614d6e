package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One backup's right to change the folder. It is a subfolder with a random name, and every change
 * is a rename out of it or into it. So the file system itself refuses the change once a later
 * backup has taken that subfolder away, or while the path leads somewhere else.
 */
final class FolderTurn implements Closeable {
  private static final Pattern NAME = Pattern.compile("turn-[0-9a-f-]{36}");

  private final Share share;
  private final Path folder;
  private final Path own;
  private final Closeable lock;

  private FolderTurn(Share share, Path folder, Closeable lock) {
    this.share = share;
    this.folder = folder;
    this.lock = lock;
    own = folder.resolve("turn-" + UUID.randomUUID());
  }

  /** The lock only spares a running backup. One that has lost it, or was killed, loses its turn. */
  static FolderTurn take(Share share, Path folder) throws IOException {
    Closeable lock = share.tryLock(folder.resolve("lock"));
    if (lock == null) {
      throw new IOException("another backup is writing to " + folder);
    }
    var turn = new FolderTurn(share, folder, lock);
    try {
      share.makeFolder(turn.own);
      List<String> names = share.list(folder);
      if (!names.contains(turn.own.getFileName().toString())) {
        throw turn.lost(null);
      }
      for (String name : names) {
        if (NAME.matcher(name).matches() && !turn.own.endsWith(name)) {
          turn.delete(folder.resolve(name));
        }
      }
      return turn;
    } catch (IOException e) {
      turn.close();
      throw e;
    }
  }

  void requireHeld() throws IOException {
    try {
      share.list(own);
    } catch (IOException e) {
      throw lost(e);
    }
  }

  /** The file gets its name only when it is whole and synced. */
  void write(Path target, ByteString bytes) throws IOException {
    Path draft = own.resolve(target.getFileName() + ".part");
    try {
      share.writeSynced(draft, bytes);
    } catch (IOException e) {
      throw new IOException(
          "the backup is unfinished: %s can't be written (%s). It needs room beside the earlier restore points, even with --prune"
              .formatted(folder, e.getMessage()),
          e);
    }
    if (!UnsafeByteOperations.unsafeWrap(share.read(draft)).equals(bytes)) {
      throw new IOException(draft + " does not read back as it was written");
    }
    share.rename(draft, target);
  }

  void delete(Path path) throws IOException {
    Path taken = own.resolve(path.getFileName());
    share.rename(path, taken);
    share.delete(taken);
  }

  @Override
  public void close() {
    try (lock) {
      share.delete(own);
    } catch (IOException _) {
      // The next backup clears it away.
    }
  }

  private IOException lost(@Nullable IOException cause) {
    return new IOException(
        "the backup is unfinished: %s went out of reach, or another backup has taken it over. Run it again"
            .formatted(folder),
        cause);
  }
}
