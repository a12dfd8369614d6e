package org.deskfarm.peer.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** The file operations that differ between operating systems, or that a test must make fail. */
interface Volume {
  /** Atomically, replacing what is there. */
  void rename(Path from, Path to) throws IOException;

  FileChannel openToRead(Path file) throws IOException;

  long size(Path file) throws IOException;

  void delete(Path file) throws IOException;

  void syncFile(FileChannel file) throws IOException;

  /** Makes the folder's names survive a power cut. */
  void syncFolder(Path folder) throws IOException;

  long freeBytes() throws IOException;

  /** A reading that gets no byte for this long has stalled. */
  default Duration patience() {
    return Duration.ofSeconds(15);
  }
}
