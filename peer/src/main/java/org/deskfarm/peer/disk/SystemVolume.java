package org.deskfarm.peer.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.deskfarm.net.FolderSync;

/** The real disk. */
class SystemVolume implements Volume {
  final Stopwatch waits = new Stopwatch();

  private final FileStore store;

  SystemVolume(Path folder) throws IOException {
    store = Files.getFileStore(folder);
  }

  @Override
  public void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public FileChannel openToRead(Path file) throws IOException {
    return FileChannel.open(file);
  }

  @Override
  public long size(Path file) throws IOException {
    return Files.size(file);
  }

  @Override
  public void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void syncFile(FileChannel file) throws IOException {
    waits.start();
    try {
      file.force(false);
    } finally {
      waits.stop();
    }
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    waits.start();
    try {
      FolderSync.sync(folder);
    } finally {
      waits.stop();
    }
  }

  @Override
  public long freeBytes() throws IOException {
    return store.getUsableSpace();
  }
}
