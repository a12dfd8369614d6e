package org.deskfarm.peer.seat;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a snapshot's parts out of the heap, each into a nameless file that is mapped. The file goes
 * when the part is collected.
 */
final class PartSpool {
  private static final Logger LOG = LoggerFactory.getLogger(PartSpool.class);
  private static final String SUFFIX = ".part";

  private PartSpool() {}

  /** Gives the part itself if the disk has no room for it. */
  static ByteString spool(Path folder, ByteString part) {
    try (var file =
        FileChannel.open(
            Files.createTempFile(folder, "snapshot", SUFFIX), READ, WRITE, DELETE_ON_CLOSE)) {
      part.writeTo(Channels.newOutputStream(file));
      return UnsafeByteOperations.unsafeWrap(
          file.map(FileChannel.MapMode.READ_ONLY, 0, part.size()));
    } catch (IOException e) {
      LOG.debug("A part of a snapshot stays in memory: {}", e.toString());
      return part;
    }
  }

  /** Deletes what a power cut has left. Windows refuses for one that is still in use. */
  static void sweep(Path folder) throws IOException {
    try (var parts = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path part : parts) {
        var _ = part.toFile().delete();
      }
    }
  }
}
