package org.deskfarm.peer.seat;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.DamagedState;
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

  /** The part stays in the heap if the disk has no room for it. */
  static Checksummed spool(Path folder, ByteString part, SeatKeys keys) {
    try (var file =
        FileChannel.open(
            Files.createTempFile(folder, "snapshot", SUFFIX), READ, WRITE, DELETE_ON_CLOSE)) {
      keys.seal(part).writeTo(Channels.newOutputStream(file));
      ByteBuffer mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
      return new Checksummed(
          part,
          () ->
              keys.open(ByteString.copyFrom(mapped.slice()))
                  .orElseThrow(() -> new DamagedState("a part of the catalogue")));
    } catch (IOException e) {
      LOG.debug("A part of a snapshot stays in memory: {}", e.toString());
      return new Checksummed(part);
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
