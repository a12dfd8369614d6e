package org.deskfarm.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The PC's own note that it is in quarantine, which a recovered catalogue may not know. */
final class QuarantineNote {
  private static final Logger log = LoggerFactory.getLogger(QuarantineNote.class);

  /** For a note that can't be read. It is no coordinator's epoch. */
  private static final long UNKNOWN_EPOCH = -1;

  private final Path root;
  private final Path file;
  private final Volume volume;
  private final Executor background;
  private volatile long epoch;

  QuarantineNote(Path root, Volume volume, Executor background) {
    this.root = root;
    this.volume = volume;
    this.background = background;
    file = root.resolve("quarantined");
    try {
      epoch = Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
    } catch (IOException | NumberFormatException _) {
      epoch = UNKNOWN_EPOCH;
    }
  }

  /** Of the leader that last said so, or 0 if the PC is not in quarantine. */
  long epoch() {
    return epoch;
  }

  void set(long told) {
    if (epoch != told) {
      epoch = told;
      background.execute(this::save);
    }
  }

  private synchronized void save() {
    long latest = epoch;
    try {
      if (latest == 0) {
        Files.deleteIfExists(file);
      } else {
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE, TRUNCATE_EXISTING)) {
          channel.write(ByteBuffer.wrap((latest + "\n").getBytes(StandardCharsets.US_ASCII)));
          volume.syncFile(channel);
        }
      }
      volume.syncFolder(root);
    } catch (IOException e) {
      log.warn("Could not update {}: {}", file, e.toString());
    }
  }
}
