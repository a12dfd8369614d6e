package org.deskfarm.net;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;

/** Makes the names in a folder survive a power cut. */
public final class FolderSync {
  private FolderSync() {}

  public static void sync(Path folder) throws IOException {
    if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel entries = FileChannel.open(folder)) {
        entries.force(true);
      }
      return;
    }
    // Java can't open a folder on Windows, and a rename there returns before it is on disk. NTFS
    // has one journal for a volume, so syncing a later change brings the earlier ones with it.
    Path marker = folder.resolve(".sync-" + UUID.randomUUID());
    try (FileChannel file = FileChannel.open(marker, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(1));
      file.force(true);
    }
  }
}
