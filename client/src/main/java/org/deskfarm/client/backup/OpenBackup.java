package org.deskfarm.client.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.net.SealOpener;
import org.jspecify.annotations.Nullable;

/** One moment of a folder, as a restore reads it. It writes nothing there. */
final class OpenBackup {
  final String name;
  final Moment moment;

  private final MomentFiles moments;
  private final ChunkFiles chunks;

  /** {@code wanted} is the moment's name, or null for the latest. */
  OpenBackup(Share share, Path folder, SealOpener opener, @Nullable String wanted)
      throws IOException {
    moments = new MomentFiles(share, folder);
    chunks = new ChunkFiles(share, folder);
    List<String> names;
    try {
      names = moments.list();
    } catch (NoSuchFileException _) {
      names = List.of();
    }
    if (names.isEmpty()) {
      throw new IOException(folder + " holds no finished backup");
    } else if (wanted != null && !names.contains(wanted)) {
      throw new IOException(
          folder + " has no restore point " + wanted + "; its latest is " + names.getLast());
    }
    name = wanted == null ? names.getLast() : wanted;
    moment = moments.open(name, opener);
  }

  /**
   * Null if it is lost: it failed twice, and each time the moment's own file could still be read.
   */
  @Nullable ByteBuffer read(Moment.Needed needed) throws IOException {
    for (int tries = 0; tries < 2; tries++) {
      ByteBuffer bytes = chunks.read(needed.id());
      if (needed.passes(bytes)) {
        return bytes;
      }
      try {
        moments.start(name);
      } catch (IOException e) {
        throw new IOException(
            "nothing has its name yet: %s went out of reach or was pruned. Run the restore again"
                .formatted(moments.pathOf(name)),
            e);
      }
    }
    return null;
  }
}
