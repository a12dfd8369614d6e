package org.deskfarm.peer.seat;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.deskfarm.core.seats.SeatDisk.Condition;
import org.deskfarm.core.seats.SeatDisk.Contents;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.FolderSync;

/**
 * A file of checksummed records. Its header says how much of it has been synced, which tells a tail
 * that a power cut tore from records that were promised and then damaged.
 */
final class LogFile implements AutoCloseable {
  private static final int MAGIC = 0x44465354; // "DFST"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 20;
  private static final int FRAME_BYTES = 8;

  private final Path path;
  private final FileChannel channel;
  private long length;

  private LogFile(Path path, long length) throws IOException {
    this.path = path;
    this.length = length;
    channel = FileChannel.open(path, WRITE);
  }

  /** Writes the records to a new file in {@code folder} that only its owner can read. */
  static LogFile draft(Path folder, List<SeatRecord> records) throws IOException {
    var draft = new LogFile(Files.createTempFile(folder, "draft", ".tmp"), HEADER_BYTES);
    try {
      draft.append(records);
      draft.channel.force(false);
      return draft;
    } catch (IOException e) {
      draft.discard();
      throw e;
    }
  }

  /** Reads the records, and cuts off a torn tail. A damaged file is left as it is. */
  static Contents read(Path path) throws IOException {
    List<SeatRecord> records = new ArrayList<>();
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file), 1 << 16));
      long size = file.size();
      long synced = syncedLength(path, in.readNBytes(HEADER_BYTES));
      long end = HEADER_BYTES;
      while (size - end >= FRAME_BYTES) {
        int bytes = in.readInt();
        int checksum = in.readInt();
        if (bytes <= 0 || bytes > size - end - FRAME_BYTES) {
          break;
        }
        byte[] content = in.readNBytes(bytes);
        if (checksum(content, bytes) != checksum) {
          break;
        }
        records.add(SeatRecord.parseFrom(content));
        end += FRAME_BYTES + bytes;
      }
      if (end < synced) {
        return new Contents(Condition.DAMAGED, records);
      }
      // After a crash without a power cut, whole records may still be only in the system's cache.
      file.truncate(end).force(true);
      return new Contents(Condition.INTACT, records);
    }
  }

  /** Opens a file that {@link #read} found intact, for appending. */
  static LogFile open(Path path) throws IOException {
    return new LogFile(path, Files.size(path));
  }

  /** Adds the records and syncs them. After a failure, it may be called again with the same. */
  void append(List<SeatRecord> records) throws IOException {
    long end = length;
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    for (SeatRecord record : records) {
      byte[] content = record.toByteArray();
      if (buffer.remaining() < FRAME_BYTES + content.length) {
        end += write(buffer.flip(), end);
        buffer = ByteBuffer.allocate(Math.max(1 << 16, FRAME_BYTES + content.length));
      }
      buffer.putInt(content.length).putInt(checksum(content, content.length)).put(content);
    }
    end += write(buffer.flip(), end);
    channel.force(false);
    // The header reaches the disk with the next sync. Until then it claims too little, never more.
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).putLong(end);
    write(header.putInt(checksum(header.array(), header.position())).flip(), 0);
    length = end;
  }

  /** Closes this draft, and puts it in the place of {@code target}, which must not be open. */
  void install(Path target) throws IOException {
    close();
    if (!Files.notExists(path)) {
      Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    }
    // Java's rename isn't written through on Windows, where only a file can be synced.
    try (FileChannel moved = FileChannel.open(target, WRITE)) {
      moved.force(true);
    }
    FolderSync.sync(target.resolveSibling("."));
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
  private static long syncedLength(Path path, byte[] bytes) throws IOException {
    int checked = HEADER_BYTES - Integer.BYTES;
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(checked) != checksum(bytes, checked)
        || header.getInt() != MAGIC) {
      return Long.MAX_VALUE;
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new IOException(path + " is in format " + version + ", from a newer deskfarm");
    }
    return header.getLong();
  }

  private static int checksum(byte[] bytes, int count) {
    var crc = new CRC32C();
    crc.update(bytes, 0, count);
    return (int) crc.getValue();
  }
}
