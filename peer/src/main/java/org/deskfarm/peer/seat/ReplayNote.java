package org.deskfarm.peer.seat;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.deskfarm.core.quorum.log.SeatDisk.Stops;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which entry of its log a seat is replaying, and how many processes in a row have ended in it. It
 * need only outlive a process, so it is never synced, and a failure to keep it stops nothing.
 */
final class ReplayNote implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayNote.class);
  private static final int BYTES = 2 * Long.BYTES;

  private @Nullable FileChannel channel;
  private long suspect;
  private long deaths;

  /** The count begins anew if this process ends anywhere else. */
  Stops open(Path file) {
    ByteBuffer note = ByteBuffer.allocate(BYTES);
    try {
      channel = FileChannel.open(file, CREATE, READ, WRITE);
      channel.read(note, 0);
    } catch (IOException e) {
      LOG.debug("Can't read {}", file, e);
    }
    suspect = note.getLong(0);
    deaths = note.getLong(Long.BYTES) + 1;
    write(0);
    return suspect == 0 ? Stops.NONE : new Stops(suspect, deaths);
  }

  void write(long index) {
    try {
      if (channel != null) {
        channel.write(
            ByteBuffer.allocate(BYTES).putLong(index).putLong(index == suspect ? deaths : 0).flip(),
            0);
      }
    } catch (IOException e) {
      LOG.debug("Can't note the entry that is replayed", e);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
