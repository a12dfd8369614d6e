package org.deskfarm.net;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes the names in a folder survive a power cut. */
public final class FolderSync {
  private FolderSync() {}

  /** Does nothing on Windows, where Java can't open a folder and NTFS journals renames in order. */
  public static void sync(Path folder) throws IOException {
    if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel entries = FileChannel.open(folder)) {
        entries.force(true);
      }
    }
  }
}
