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
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.format.wire.LogBookmark;
import org.deskfarm.format.wire.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this PC has written its seat's log, noted outside the peer's folder. It can show that a
 * log is a copy, but never that a copy is the latest: the log may have gone on elsewhere. A PC that
 * has none goes by {@link FileIdentities} alone.
 */
public final class Bookmark {
  private static final Logger LOG = LoggerFactory.getLogger(Bookmark.class);
  private static final int VERSION = 1;
  private static final int FRAME_BYTES = 8;

  private static final Path NOWHERE = Path.of("");

  private final Path path;
  private final MachineIdentity hardware;
  private final LogBookmark.Builder written = LogBookmark.newBuilder().setVersion(VERSION);

  /** Unlike a channel, it outlasts an interrupt. */
  private @Nullable RandomAccessFile file;

  private String name;
  private LogBookmark found = LogBookmark.getDefaultInstance();
  private boolean inUseElsewhere;
  private boolean copy;

  /** Until it has been moved, it goes on saying what it said when it was found. */
  private boolean following;

  Bookmark(Path path, MachineIdentity hardware) {
    this.path = path;
    this.hardware = hardware;
    name = path.toAbsolutePath().normalize().toString();
  }

  public static Bookmark of(Path caches, String cluster, String peer) {
    return new Bookmark(folderIn(caches).resolve(cluster + "-" + peer), MachineIdentity.ofThisPc());
  }

  public static Path folderIn(Path caches) {
    return caches.resolve("deskfarm-bookmarks");
  }

  /** For a run that must not tie the log to its cache folder. */
  public static Bookmark none() {
    return new Bookmark(NOWHERE, MachineIdentity.ofThisPc());
  }

  /** Backups tend to leave these out. */
  public static Path accountCaches() {
    return Stream.of("CACHE_DIRECTORY", "XDG_CACHE_HOME")
        .map(System::getenv)
        .filter(folder -> folder != null && !folder.isEmpty())
        .map(Path::of)
        .findFirst()
        .orElse(Path.of(System.getProperty("user.home"), ".cache"));
  }

  void open() {
    if (path.equals(NOWHERE)) {
      return;
    }
    try {
      Files.createDirectories(path.resolveSibling("."));
      file = new RandomAccessFile(path.toFile(), "rw");
      name = path.toRealPath().toString();
      inUseElsewhere = !lock(file);
      if (inUseElsewhere) {
        release();
      } else {
        found = read(file);
        written
            .setBoot(hardware.boot())
            .setReach(found.getReach())
            .addAllNetworkCards(hardware.networkCards())
            .setWrittenTo(FileIdentities.of(path));
        copy = FileIdentities.isCopy(path, found.getWrittenTo());
      }
    } catch (IOException e) {
      LOG.info("Can't use {}, so some restores will go unnoticed: {}", path, e.toString());
      release();
    }
  }

  /** By which a log names it, also after the caches are emptied. Empty if it can't be kept. */
  String name() {
    return file == null ? "" : name;
  }

  long generation() {
    return found.getGeneration();
  }

  /** Whether the log is certainly not the one to vote from, whatever anybody says of it. */
  boolean rulesOut(LogFile.Found log) {
    return inUseElsewhere || compare(log) < 0;
  }

  /**
   * Whether the log has left this PC, is followed by another bookmark, which may know of a later
   * one, or has been written by something that moved no bookmark. That may have been a release that
   * kept none, but a restore leaves the same traces.
   */
  boolean doubts(LogFile.Found log, long changedNanos) {
    // It isn't synced with the log, so a power cut may have taken its last changes.
    boolean exact = !found.getWriting() && (found.getResting() || isOfThisBoot());
    return writtenOnAnotherPc()
        || !(log.bookmark().isEmpty() || log.bookmark().equals(name))
        || log.generation() == 0
        || (exact && (compare(log) > 0 || changedNanos > found.getChangedNanos()));
  }

  /** Only by what an image of a disk doesn't carry. */
  boolean writtenOnThisPc() {
    return !copy && (isOfThisBoot() || sharesANetworkCard());
  }

  /** Keeps its evidence against a copy across a restart of the PC. */
  void hold() {
    if (found.getVersion() == VERSION) {
      write(found.toBuilder().setWriting(false).setResting(true), true);
    }
  }

  /** Must be called before the log is written. */
  void loosen() {
    if (following) {
      boolean rested = written.getResting();
      write(written.setWriting(true).setResting(false), rested);
    }
  }

  /** Must be called before anybody is told of what has been written. */
  void move(Path log, long generation, long length, Position reach) {
    written.setGeneration(generation).setLength(length);
    if (Positions.ORDER.compare(reach, written.getReach()) > 0) {
      written.setReach(reach);
    }
    try {
      written.setChangedNanos(FileIdentities.changedNanos(log)).setWriting(false);
    } catch (IOException _) {
      written.setWriting(true);
    }
    write(written, !following);
    following = true;
  }

  /** Makes the bookmark exact across a restart of the PC. */
  void rest() {
    if (following && !written.getResting()) {
      write(written.setResting(true), true);
    }
  }

  void close() {
    rest();
    release();
  }

  private int compare(LogFile.Found log) {
    int byContents = Positions.ORDER.compare(LogReach.of(log.records()), found.getReach());
    if (log.generation() == 0 && byContents != 0) {
      return byContents;
    }
    return log.generation() == found.getGeneration()
        ? Long.compare(log.end(), found.getLength())
        : Long.compare(log.generation(), found.getGeneration());
  }

  private boolean isOfThisBoot() {
    return found.getBoot().equals(hardware.boot());
  }

  private boolean sharesANetworkCard() {
    return !Collections.disjoint(found.getNetworkCardsList(), hardware.networkCards());
  }

  private boolean writtenOnAnotherPc() {
    return found.getNetworkCardsCount() > 0
        && !hardware.networkCards().isEmpty()
        && !sharesANetworkCard();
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
      // One that stays behind would condemn the log.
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
