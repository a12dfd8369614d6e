package org.deskfarm.peer.seat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.seats.SeatDisk.Condition;
import org.deskfarm.format.wire.LogBookmark;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this PC has written its seat's log, noted outside the peer's folder. A folder that was
 * moved is like one that was restored, except that only the first still reaches the bookmark. A PC
 * that has none goes by {@link FileIdentities} alone.
 */
public final class Bookmark {
  private static final Logger LOG = LoggerFactory.getLogger(Bookmark.class);
  private static final int VERSION = 1;
  private static final int FRAME_BYTES = 8;

  private final Path path;
  private final Hardware hardware;
  private final LogBookmark.Builder written = LogBookmark.newBuilder().setVersion(VERSION);

  /** Unlike a channel, it outlasts an interrupt. */
  private @Nullable RandomAccessFile file;

  private LogBookmark found = LogBookmark.getDefaultInstance();
  private boolean inUseElsewhere;
  private boolean copy;

  Bookmark(Path path, Hardware hardware) {
    this.path = path;
    this.hardware = hardware;
  }

  /** It is among the account's caches, which backups tend to leave out. */
  public static Bookmark of(String cluster, String peer) {
    Path caches =
        Stream.of("CACHE_DIRECTORY", "XDG_CACHE_HOME")
            .map(System::getenv)
            .filter(folder -> folder != null && !folder.isEmpty())
            .map(Path::of)
            .findFirst()
            .orElse(Path.of(System.getProperty("user.home"), ".cache"));
    return new Bookmark(
        caches.resolve("deskfarm-bookmarks").resolve(cluster + "-" + peer), Hardware.ofThisPc());
  }

  void open() {
    try {
      Files.createDirectories(path.resolveSibling("."));
      file = new RandomAccessFile(path.toFile(), "rw");
      inUseElsewhere = !lock(file);
      if (inUseElsewhere) {
        release();
      } else {
        found = read(file);
        written.addAllNetworkCards(hardware.networkCards()).setWrittenTo(FileIdentities.of(path));
        copy = FileIdentities.isCopy(path, found.getWrittenTo());
      }
    } catch (IOException e) {
      LOG.info(
          "Can't use {}, so a moved folder will pass for a restored one: {}", path, e.toString());
      release();
    }
  }

  long generation() {
    return found.getGeneration();
  }

  /** What a log is that is whole, given what it shows by itself. */
  Condition judge(LogFile.Found log) {
    int order =
        log.generation() == found.getGeneration()
            ? Long.compare(log.end(), found.getLength())
            : Long.compare(log.generation(), found.getGeneration());
    if (inUseElsewhere || order < 0 || writtenOnAnotherPc()) {
      return Condition.COPIED;
    }
    // It isn't synced with the log, so a power cut may have taken its last changes.
    boolean current = found.getBoot().isEmpty() || found.getBoot().equals(hardware.boot());
    return order == 0 && current && !copy ? Condition.LATEST : log.condition();
  }

  /** Must be called before anybody is told of what has been written. */
  void move(long generation, long length) {
    boolean restful = written.getBoot().isEmpty();
    write(written.setGeneration(generation).setLength(length).setBoot(hardware.boot()), restful);
  }

  /** Makes the bookmark hold across a restart of the PC, until it next moves. */
  void rest() {
    if (!written.getBoot().isEmpty()) {
      write(written.clearBoot(), true);
    }
  }

  void close() {
    rest();
    release();
  }

  private boolean writtenOnAnotherPc() {
    return found.getNetworkCardsCount() > 0
        && !hardware.networkCards().isEmpty()
        && Collections.disjoint(found.getNetworkCardsList(), hardware.networkCards());
  }

  private void write(LogBookmark.Builder bookmark, boolean sync) {
    if (file == null) {
      return;
    }
    ByteString content = bookmark.build().toByteString();
    var frame = ByteBuffer.allocate(FRAME_BYTES + content.size());
    content.copyTo(frame.putInt(content.size()).putInt(Checksummed.checksum(List.of(content))));
    try {
      file.seek(0);
      file.write(frame.array());
      if (sync) {
        file.getFD().sync();
      }
    } catch (IOException e) {
      LOG.warn("Can't write {}, so it is given up: {}", path, e.toString());
      release();
      // One that stays behind would vouch for a backup.
      var _ = path.toFile().delete();
    }
  }

  private void release() {
    try (var _ = file) {
      file = null;
    } catch (IOException e) {
      LOG.warn("Can't close {}: {}", path, e.toString());
    }
  }

  private static boolean lock(RandomAccessFile file) throws IOException {
    try {
      return file.getChannel().tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** One that is new, torn or of another version says nothing. */
  private static LogBookmark read(RandomAccessFile file) throws IOException {
    int length = file.length() < FRAME_BYTES ? 0 : file.readInt();
    if (length > 0 && length <= file.length() - FRAME_BYTES) {
      int checksum = file.readInt();
      byte[] content = new byte[length];
      file.readFully(content);
      if (checksum == Checksummed.checksum(List.of(ByteString.copyFrom(content)))) {
        LogBookmark bookmark = LogBookmark.parseFrom(content);
        return bookmark.getVersion() == VERSION ? bookmark : LogBookmark.getDefaultInstance();
      }
    }
    return LogBookmark.getDefaultInstance();
  }
}
