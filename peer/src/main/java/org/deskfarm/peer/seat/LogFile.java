package org.deskfarm.peer.seat;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.deskfarm.core.quorum.log.SeatDisk.Condition;
import org.deskfarm.format.wire.FileIdentity;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.FolderSync;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed records. Its header says how much of it has been synced, which tells a tail
 * that a power cut tore from records that were promised and then damaged.
 */
final class LogFile implements AutoCloseable {
  /**
   * What a file holds.
   *
   * @param generation as its first record has it, or 0
   * @param bookmark the one that its first record names, or empty
   * @param end where its last whole record ends
   * @param unsynced the bytes before that which are not known to be on the disk
   * @param unreadable the disk gave an error, which doesn't prove that the rest is gone
   */
  record Found(
      Condition condition,
      List<SeatRecord> records,
      long generation,
      String bookmark,
      long end,
      ByteString unsynced,
      boolean unreadable) {}

  /** Makes a folder's names survive a power cut. */
  interface NameSync {
    void sync(Path folder) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final int MAGIC = 0x44465354; // "DFST"

  /** What 0.3.0 wrote instead while it ran beside 0.2.0. */
  private static final int BARRED_MAGIC = 0x4446534e; // "DFSN"

  private static final int PLAIN_VERSION = 1;
  private static final int SEALED_VERSION = 2;
  private static final int HEADER_BYTES = 20;
  private static final int FRAME_BYTES = 8;

  private final SeatKeys keys;
  private final FileChannel channel;
  private Path path;
  private long length;

  private LogFile(Path path, long length, SeatKeys keys) throws IOException {
    this.keys = keys;
    this.path = path;
    this.length = length;
    channel = FileChannel.open(path, WRITE);
  }

  /** Writes the records to a new file in {@code folder} that only its owner can read. */
  static LogFile draft(Path folder, List<SeatRecord> records) throws IOException {
    return draft(folder, records, 0, "", SeatKeys.NONE);
  }

  static LogFile draft(
      Path folder, List<SeatRecord> records, long generation, String bookmark, SeatKeys keys)
      throws IOException {
    var draft = new LogFile(Files.createTempFile(folder, "draft", ".tmp"), HEADER_BYTES, keys);
    try {
      var marks =
          SeatRecord.newBuilder()
              .setGeneration(generation)
              .setBookmark(bookmark)
              .setWrittenTo(FileIdentities.of(draft.path));
      // A large snapshot's records are made as they are read, and would not fit in memory together.
      draft.append(
          () ->
              IntStream.range(0, records.size())
                  .mapToObj(i -> i == 0 ? marks.mergeFrom(records.get(i)).build() : records.get(i))
                  .iterator());
      draft.channel.force(false);
      return draft;
    } catch (IOException e) {
      draft.discard();
      throw e;
    }
  }

  /** Reads as far as it can, and writes nothing. */
  static Found read(Path path, SeatKeys keys) {
    var records = new LoadedRecords(path.resolveSibling("."), keys);
    var unsynced = ByteString.newOutput();
    long end = HEADER_BYTES;
    long generation = 0;
    String bookmark = "";
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 16))) {
      long size = Files.size(path);
      byte[] header = in.readNBytes(HEADER_BYTES);
      long synced = syncedLength(path, header);
      FileIdentity identity = FileIdentity.getDefaultInstance();
      while (size - end >= FRAME_BYTES) {
        byte[] frame = in.readNBytes(FRAME_BYTES);
        byte[] content = readContent(in, frame, size - end - FRAME_BYTES);
        if (content == null) {
          break;
        }
        var record =
            unseal(SeatRecord.parseFrom(content), keys)
                .orElseThrow(() -> new IOException("no key opens the next record"))
                .toBuilder();
        identity = records.isEmpty() ? record.getWrittenTo() : identity;
        generation = records.isEmpty() ? record.getGeneration() : generation;
        bookmark = records.isEmpty() ? record.getBookmark() : bookmark;
        records.add(record.clearWrittenTo().clearGeneration().clearBookmark().build());
        if (end >= synced) {
          unsynced.write(frame);
          unsynced.write(content);
        }
        end += FRAME_BYTES + content.length;
      }
      Condition whole = FileIdentities.isCopy(path, identity) ? Condition.COPIED : Condition.INTACT;
      return new Found(
          end < synced ? Condition.DAMAGED : whole,
          records,
          generation,
          bookmark,
          end,
          unsynced.toByteString(),
          false);
    } catch (IOException e) {
      LOG.warn("Can't read {} beyond byte {}: {}", path, end, e.toString());
      return new Found(
          Condition.DAMAGED, records, generation, bookmark, end, ByteString.EMPTY, true);
    }
  }

  /** Null if it is cut short or damaged. */
  private static byte @Nullable [] readContent(DataInputStream in, byte[] frame, long left)
      throws IOException {
    int bytes = ByteBuffer.wrap(frame).getInt();
    if (bytes <= 0 || bytes > left) {
      return null;
    }
    byte[] content = in.readNBytes(bytes);
    return checksum(content, content.length) == ByteBuffer.wrap(frame).getInt(Integer.BYTES)
        ? content
        : null;
  }

  private static Optional<SeatRecord> unseal(SeatRecord stored, SeatKeys keys) throws IOException {
    if (!stored.hasSealed()) {
      return Optional.of(stored);
    }
    Optional<ByteString> opened = keys.open(stored.getSealed()).filter(_ -> keys.any());
    return opened.isEmpty() ? Optional.empty() : Optional.of(SeatRecord.parseFrom(opened.get()));
  }

  private SeatRecord seal(SeatRecord record) {
    return keys.any()
        ? SeatRecord.newBuilder().setSealed(keys.seal(record.toByteString())).build()
        : record;
  }

  /** How a file stands to a peer's keys. */
  enum Fit {
    /** It may be appended to. So it seems, too, if it is missing, empty or damaged. */
    CURRENT,
    /** It can be read, but is in the clear or under an old key. */
    OUTDATED,
    LOCKED
  }

  /** All of a file's records are sealed alike, so the first tells. */
  static Fit fit(Path path, SeatKeys keys) {
    try (var in = new DataInputStream(Files.newInputStream(path))) {
      in.skipNBytes(HEADER_BYTES);
      byte[] frame = new byte[FRAME_BYTES];
      in.readFully(frame);
      byte[] content = readContent(in, frame, Files.size(path) - HEADER_BYTES - FRAME_BYTES);
      return content == null ? Fit.CURRENT : fit(SeatRecord.parseFrom(content), keys);
    } catch (IOException _) {
      // Reading it tells what is wrong.
      return Fit.CURRENT;
    }
  }

  private static Fit fit(SeatRecord stored, SeatKeys keys) throws IOException {
    if (stored.hasSealed() == keys.any() && unseal(stored, keys.current()).isPresent()) {
      return Fit.CURRENT;
    }
    return unseal(stored, keys).isPresent() ? Fit.OUTDATED : Fit.LOCKED;
  }

  /**
   * Cuts off a torn tail, and makes the records that were found durable. Another sync would not:
   * after one has failed, the system keeps the bytes in its cache, but no longer means to write
   * them.
   */
  static void mend(Path path, Found found, SeatKeys keys) throws IOException {
    try (var file = new LogFile(path, found.end(), keys)) {
      file.channel.truncate(found.end());
      ByteString unsynced = found.unsynced();
      file.write(unsynced.asReadOnlyByteBuffer().slice(), found.end() - unsynced.size());
      file.append(List.of());
    }
  }

  /** Gives a file, which must not be open, a name under which nothing will replace it. */
  static void setAside(Path path) throws IOException {
    if (!Files.notExists(path)) {
      Path aside;
      int number = 0;
      do {
        aside = path.resolveSibling(path.getFileName() + ".set-aside-" + ++number);
      } while (Files.exists(aside));
      Files.move(path, aside);
      LOG.warn("{} may hold changes that the coordinator lacks, and is kept as {}", path, aside);
    }
  }

  /** Opens a file that was installed or mended, for appending. */
  static LogFile open(Path path, SeatKeys keys) throws IOException {
    return new LogFile(path, Files.size(path), keys);
  }

  /** Adds the records and syncs them. After a failure, it may be called again with the same. */
  void append(Iterable<SeatRecord> records) throws IOException {
    long end = length;
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    for (SeatRecord record : records) {
      byte[] content = seal(record).toByteArray();
      if (buffer.remaining() < FRAME_BYTES + content.length) {
        end += write(buffer.flip(), end);
        buffer = ByteBuffer.allocate(Math.max(1 << 16, FRAME_BYTES + content.length));
      }
      buffer.putInt(content.length).putInt(checksum(content, content.length)).put(content);
    }
    end += write(buffer.flip(), end);
    channel.force(false);
    // The header reaches the disk with the next sync. Until then it claims too little, never more.
    writeHeader(end);
    length = end;
  }

  private void writeHeader(long synced) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC);
    header.putInt(keys.any() ? SEALED_VERSION : PLAIN_VERSION).putLong(synced);
    write(header.putInt(checksum(header.array(), header.position())).flip(), 0);
  }

  void install(Path target) throws IOException {
    install(target, FolderSync::sync);
  }

  /**
   * Closes this draft, and puts it in the place of {@code target}, which must not be open. After a
   * failure, it may be called again.
   */
  void install(Path target, NameSync names) throws IOException {
    close();
    if (Files.notExists(path)) {
      draftAgainFrom(target);
    }
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    // A rename counts as a change, and a file that changed after its date passes for a copy.
    Files.setLastModifiedTime(target, FileTime.from(Instant.now()));
    // Java's rename isn't written through on Windows, where only a file can be synced.
    try (FileChannel moved = FileChannel.open(target, WRITE)) {
      moved.force(true);
    }
    names.sync(target.resolveSibling("."));
  }

  /** A sync that follows a failed one may succeed and write nothing, so it takes a new rename. */
  private void draftAgainFrom(Path target) throws IOException {
    Found found = read(target, keys);
    if (found.condition() == Condition.DAMAGED) {
      throw new IOException(target + " can't be read back");
    }
    try (LogFile again =
        draft(
            target.resolveSibling("."),
            found.records(),
            found.generation(),
            found.bookmark(),
            keys)) {
      path = again.path;
      length = again.length;
    }
  }

  long length() {
    return length;
  }

  void discard() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int write(ByteBuffer bytes, long position) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, position + bytes.position());
    }
    return bytes.limit();
  }

  /** If the header is damaged, nothing shows that the log is whole. */
  private static long syncedLength(Path path, byte[] bytes) {
    int checked = HEADER_BYTES - Integer.BYTES;
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(checked) != checksum(bytes, checked)
        || !List.of(MAGIC, BARRED_MAGIC).contains(header.getInt())) {
      return Long.MAX_VALUE;
    }
    int version = header.getInt();
    if (version != PLAIN_VERSION && version != SEALED_VERSION) {
      throw new UncheckedIOException(
          new IOException(path + " is in format " + version + ", from a newer deskfarm"));
    }
    return header.getLong();
  }

  private static int checksum(byte[] bytes, int count) {
    var crc = new CRC32C();
    crc.update(bytes, 0, count);
    return (int) crc.getValue();
  }
}
